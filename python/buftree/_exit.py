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

from buftree._errors import ClientClosedError
from buftree._threads import ClientThread

# Bounded, because pyarrow cannot cancel an upload, and an obsolete one may never end.
_CALL_TIMEOUT_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 0.005
# For Arrow to release the reader of a scan that the exit has failed. No event signals that.
_READER_RELEASE_SECONDS = 0.1

# By owner, which removes its entry when it ends. The latest runs first.
exit_handlers: dict[object, Callable[[], None]] = {}


def _is_native(thread: threading.Thread) -> bool:
    """Returns whether `thread` was started outside Python."""
    return isinstance(thread, threading._DummyThread)


class _CallGate:
    """Encloses each blocking Flight call. Reentrant.

    At exit it suspends daemon threads forever, outside pyarrow, just before the interpreter would
    stop them anywhere. It has no lock, because a stopped thread could hold it.
    """

    def __init__(self) -> None:
        # For the threads that are in a call.
        self._depths: dict[threading.Thread, int] = {}
        self._may_pass: Callable[[threading.Thread], bool] = lambda _: True
        self._has_native_caller = False
        os.register_at_fork(after_in_child=self._depths.clear)

    def __enter__(self) -> None:
        thread = threading.current_thread()
        if _is_native(thread):
            self._has_native_caller = True
        depth = self._depths[thread] = self._depths.get(thread, 0) + 1
        if depth == 1 and not self._may_pass(thread):
            del self._depths[thread]
            self.suspend_if_closed()

    def __exit__(self, *exception_info: object) -> None:
        thread = threading.current_thread()
        self._depths[thread] -= 1
        if self._depths[thread] == 0:
            del self._depths[thread]

    def suspend_if_closed(self) -> None:
        thread = threading.current_thread()
        if self._may_pass(thread):
            return
        # Its owner, such as Arrow's thread pool, may join it at exit.
        if _is_native(thread):
            raise ClientClosedError("the client is closed, because Python is exiting")
        self._depths.pop(thread, None)
        threading.Event().wait()

    def close(self, may_pass: Callable[[threading.Thread], bool]) -> None:
        """Waits until the threads that may no longer pass have left their calls."""
        self._may_pass = may_pass
        deadline = time.monotonic() + _CALL_TIMEOUT_SECONDS
        while not all(map(may_pass, self._depths.copy())) and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
        if self._has_native_caller:
            time.sleep(_READER_RELEASE_SECONDS)


call_gate = _CallGate()


class _ExitTrigger:
    def __del__(self) -> None:
        exit_thread = threading.current_thread()
        call_gate.close(lambda thread: thread is exit_thread or isinstance(thread, ClientThread))
        # It runs every callback, in reverse order, even if one raises.
        with contextlib.ExitStack() as stack:
            stack.callback(call_gate.close, lambda thread: thread is exit_thread)
            for handler in exit_handlers.copy().values():
                stack.callback(handler)


# atexit releases the arguments after it has called all handlers, and before daemon threads stop.
# A handler would run before those that the program has registered before this import.
atexit.register(lambda _: None, _ExitTrigger())
os.register_at_fork(after_in_child=exit_handlers.clear)
