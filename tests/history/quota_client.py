"""A client with the read-only token that opens sessions and export pins, and releases none."""

import itertools
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from client_context import ClientContext
from flight_clients import FLIGHT_ERRORS, connect_flight, encode_json
from pyarrow import flight
from table_format import TABLE

_MAX_PIN_SECONDS = 7 * 24 * 3600
_TIMEOUT_SECONDS = 30


class QuotaClient:
    """Needs a secure cluster. `counts` has the accepted and the refused calls of each kind."""

    def __init__(self, context: ClientContext, name: str) -> None:
        assert context.credentials
        token = (context.credentials.with_name("reader") / "token").read_bytes().strip()
        headers = [(b"authorization", b"Bearer " + token)]
        self.counts: Counter[str] = Counter()
        self._options = flight.FlightCallOptions(timeout=_TIMEOUT_SECONDS, headers=headers)
        self._context = context
        self._name = name
        self._indexes = itertools.count()
        self._lock = threading.Lock()

    def open_sessions(self, count: int, thread_count: int = 1) -> None:
        def open_session(client: flight.FlightClient) -> None:
            body = encode_json(session=f"{self._name}-{next(self._indexes)}".ljust(200, "x"))
            list(client.do_action(("open_session", body), self._options))

        self._repeat_call("sessions", open_session, count, thread_count)

    def open_pins(self, count: int, thread_count: int = 1) -> None:
        def open_pin(client: flight.FlightClient) -> None:
            command = encode_json(type="export", table=TABLE, idle_timeout_seconds=_MAX_PIN_SECONDS)
            client.get_flight_info(flight.FlightDescriptor.for_command(command), self._options)

        self._repeat_call("pins", open_pin, count, thread_count)

    def _repeat_call(
        self, kind: str, call: Callable[[flight.FlightClient], None], count: int, thread_count: int
    ) -> None:
        def call_once(_: int) -> None:
            outcome = "accepted"
            try:
                call(client)
            except FLIGHT_ERRORS as error:
                outcome = "refused" if "refused: " in str(error) else "failed"
            with self._lock:
                self.counts[f"{kind} {outcome}"] += 1

        with connect_flight(self._context) as client, ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(call_once, range(count)))


def run_quota_client(context: ClientContext, name: str) -> None:
    """Does nothing in a cluster without tokens."""
    if not context.credentials:
        return
    client = QuotaClient(context, name)
    while not context.stopping.wait(0.1):
        client.open_sessions(16, thread_count=16)
        client.open_pins(1)
        context.record_note("read-only calls for sessions and pins")
