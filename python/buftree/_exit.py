"""Ends the pipelines, streams and calls that are still open at exit, while their threads run.

A generator that is suspended at exit is closed after the daemon threads have stopped, or never.
And pyarrow can abort if a Flight call returns while the interpreter is being finalized.
"""

import atexit
import contextlib
import os
import threading
import time
from collections.abc import Callable

from buftree._threads import ClientThread

# Bounded, because pyarrow cannot cancel an upload, and an obsolete one may never end.
_CALL_TIMEOUT_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 0.005

# By owner, which removes its entry when it ends. The latest runs first.
exit_handlers: dict[object, Callable[[], None]] = {}


class _CallGate:
    """Encloses each blocking Flight call. Reentrant.

    At exit it suspends daemon threads forever, outside pyarrow, just before the interpreter would
    stop them anywhere. It has no lock, because a stopped thread could hold it.
    """

    def __init__(self) -> None:
        # By thread id, for the threads that are in a call.
        self._depths: dict[int, int] = {}
        self._may_pass: Callable[[threading.Thread], bool] | None = None
        os.register_at_fork(after_in_child=self._depths.clear)

    def __enter__(self) -> None:
        thread_id = threading.get_ident()
        depth = self._depths[thread_id] = self._depths.get(thread_id, 0) + 1
        if depth == 1:
            self.suspend_if_closed()

    def __exit__(self, *exception_info: object) -> None:
        thread_id = threading.get_ident()
        self._depths[thread_id] -= 1
        if self._depths[thread_id] == 0:
            del self._depths[thread_id]

    def suspend_if_closed(self) -> None:
        if self._may_pass and not self._may_pass(threading.current_thread()):
            self._depths.pop(threading.get_ident(), None)
            threading.Event().wait()

    def close(self, may_pass: Callable[[threading.Thread], bool]) -> None:
        self._may_pass = may_pass

    def wait_for_calls(self) -> None:
        deadline = time.monotonic() + _CALL_TIMEOUT_SECONDS
        while self._depths and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)


call_gate = _CallGate()


class _ExitTrigger:
    def __del__(self) -> None:
        exit_thread = threading.current_thread()
        call_gate.close(lambda thread: thread is exit_thread or isinstance(thread, ClientThread))
        # It runs every callback, in reverse order, even if one raises.
        with contextlib.ExitStack() as stack:
            stack.callback(call_gate.wait_for_calls)
            stack.callback(call_gate.close, lambda thread: thread is exit_thread)
            for handler in exit_handlers.copy().values():
                stack.callback(handler)


# atexit releases the arguments after it has called all handlers, and before daemon threads stop.
# A handler would run before those that the program has registered before this import.
atexit.register(lambda _: None, _ExitTrigger())
os.register_at_fork(after_in_child=exit_handlers.clear)
