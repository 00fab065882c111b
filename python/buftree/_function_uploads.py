"""Orders an upload after the obsolete ones whose batch function may use the same cursor or file."""

import dataclasses
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

from buftree._errors import RefusedError
from buftree._gateways import GatewayPool, JsonObject
from buftree._upload import wrap_source_errors


@dataclasses.dataclass(frozen=True)
class UploadInfo:
    gateway_addresses: frozenset[str]
    table: str
    session: str
    # None for a reader.
    function: object
    cancellation: threading.Event

    def must_precede(self, other: "UploadInfo") -> bool:
        if self.cancellation.is_set():
            return self.table == other.table or self.function is other.function
        # Such as a pipeline that was not closed, and that the repeated call has fenced.
        is_same_cluster = not self.gateway_addresses.isdisjoint(other.gateway_addresses)
        return is_same_cluster and (self.table, self.session) == (other.table, other.session)


_start_lock = threading.Lock()
# Of all clients, because a repeated call may connect again.
_function_uploads: dict[Future[JsonObject], UploadInfo] = {}


def start_ordered_upload(
    gateways: GatewayPool, info: UploadInfo, send_batch: Callable[[], JsonObject]
) -> Future[JsonObject]:
    """Calls `send_batch` in a daemon thread, once the uploads that must precede it have ended."""

    def run_upload() -> JsonObject:
        timeout_seconds = min(gateways.retry_timeout, threading.TIMEOUT_MAX)
        with wrap_source_errors():
            if wait(predecessors, timeout_seconds).not_done:
                raise RefusedError(
                    "a batch function of an earlier call is still running after retry_timeout "
                    f"({timeout_seconds} s), and could take rows from this batch"
                )
        return send_batch()

    with _start_lock:
        running_uploads = _function_uploads.copy()
        predecessors = [
            future for future, earlier in running_uploads.items() if earlier.must_precede(info)
        ]
        upload = gateways.upload_threads.start_call(run_upload)
        if info.function is not None:
            _function_uploads[upload] = info
            upload.add_done_callback(lambda future: _function_uploads.pop(future, None))
    return upload
