"""Detects a fork while gRPC runs. The child lacks gRPC's threads, so its calls would block."""

import contextlib
import gc
import os
import time
import weakref
from pathlib import Path

from buftree._errors import InvalidInputError

_GRPC_THREAD_NAMES = ("event_engine", "lifeguard", "grpc_")
_SHUTDOWN_TIMEOUT_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.01


def _has_grpc_threads() -> bool:
    for path in Path("/proc/self/task").glob("*"):
        with contextlib.suppress(OSError):
            if (path / "comm").read_text(errors="replace").startswith(_GRPC_THREAD_NAMES):
                return True
    return False


class _ForkDetector:
    def __init__(self) -> None:
        self.is_forked = False
        self._open_connections: weakref.WeakSet[object] = weakref.WeakSet()
        self._may_run_grpc = False
        self._has_waited = False
        os.register_at_fork(before=self._wait_for_shutdown, after_in_child=self._record_fork)

    def record_open(self, connection: object) -> None:
        self._open_connections.add(connection)
        self._may_run_grpc, self._has_waited = True, False

    def record_close(self, connection: object) -> None:
        self._open_connections.discard(connection)

    def check_is_not_forked(self) -> None:
        if self.is_forked:
            raise InvalidInputError(
                "this process was forked while a client was open or gRPC was running, which gRPC "
                'does not support; use the start method "spawn" or "forkserver"'
            )

    def _wait_for_shutdown(self) -> None:
        """gRPC stops in the background, once no client, reader or writer is referenced."""
        if self._open_connections or not self._may_run_grpc:
            return
        if not self._has_waited:
            self._has_waited = True
            gc.collect()
            deadline = time.monotonic() + _SHUTDOWN_TIMEOUT_SECONDS
            while _has_grpc_threads() and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_SECONDS)
        self._may_run_grpc = _has_grpc_threads()

    def _record_fork(self) -> None:
        self.is_forked = self.is_forked or self._may_run_grpc


fork_detector = _ForkDetector()
