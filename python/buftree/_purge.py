"""Polls a purge until it is complete."""

import time

from buftree._errors import RefusedError
from buftree._gateways import GatewayPool

DEFAULT_BLOCKED_TIMEOUT_SECONDS = 10.0
_POLL_INTERVAL_SECONDS = 0.5


def purge_table(gateways: GatewayPool, table: str, blocked_timeout: float) -> None:
    unblocked_time = time.monotonic()
    reply = gateways.call_action("purge_table", table=table)
    while not reply["is_complete"]:
        if not reply["blockers"]:
            unblocked_time = time.monotonic()
        elif time.monotonic() - unblocked_time >= blocked_timeout:
            raise RefusedError(f"the purge is blocked by {'; '.join(reply['blockers'])}")
        time.sleep(_POLL_INTERVAL_SECONDS)
        reply = gateways.call_action("purge_table", purge=reply["purge"])
