"""Ends the sessions and streams that are still open at exit, while their threads still run.

A generator that is suspended at exit is closed after the daemon threads have stopped, or never.
"""

import atexit
import os
from collections.abc import Callable

# By owner, which removes its entry when it ends.
exit_handlers: dict[object, Callable[[], None]] = {}


def _run_exit_handlers() -> None:
    for handler in exit_handlers.copy().values():
        handler()


# At import, so that the program's own handlers run before this one.
atexit.register(_run_exit_handlers)
os.register_at_fork(after_in_child=exit_handlers.clear)
