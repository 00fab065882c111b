"""Ends the sessions and streams that are still open at exit, while their threads still run.

A generator that is suspended at exit is closed after the daemon threads have stopped, or never.
"""

import atexit
import os
from collections.abc import Callable

# By owner, which removes its entry when it ends.
exit_handlers: dict[object, Callable[[], None]] = {}


class _ExitTrigger:
    def __del__(self) -> None:
        for handler in exit_handlers.copy().values():
            handler()


# atexit releases the arguments after it has called all handlers, and before daemon threads stop.
# A handler would run before those that the program has registered before this import.
atexit.register(lambda _: None, _ExitTrigger())
os.register_at_fork(after_in_child=exit_handlers.clear)
