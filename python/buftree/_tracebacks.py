"""Keeps the exceptions of a submission out of reference cycles.

An exception that is stored in a future or a variable, and raised again, is in a cycle with its
traceback. That would keep the caller's generators until the garbage collector runs their `finally`
blocks, which could truncate the reader of a later call.
"""

import contextlib
import functools
import inspect
import traceback
from collections.abc import Callable, Iterator
from typing import ParamSpec, TypeVar

_P = ParamSpec("_P")
_T = TypeVar("_T")


class ErrorTranslator:
    """Raises what `raise_replacement` raises for an exception of the enclosed code.

    In Python 3.11, a generator of `contextlib.contextmanager` that does so leaves a cycle.
    """

    def __init__(self, raise_replacement: Callable[[Exception], None]) -> None:
        self._raise_replacement = raise_replacement

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if isinstance(error, Exception):
            self._raise_replacement(error)


def _clear_frames(error: BaseException) -> None:
    """Deletes the variables of this package's finished frames, also in the chained exceptions."""
    pending_errors: list[BaseException | None] = [error]
    visited_ids = set()
    while pending_errors:
        current_error = pending_errors.pop()
        if current_error is None or id(current_error) in visited_ids:
            continue
        visited_ids.add(id(current_error))
        pending_errors += [current_error.__cause__, current_error.__context__]
        for frame, _ in traceback.walk_tb(current_error.__traceback__):
            # Before Python 3.13, `clear` closes a suspended generator.
            may_resume = current_error is not error and frame.f_code.co_flags & inspect.CO_GENERATOR
            if frame.f_globals.get("__package__") == __package__ and not may_resume:
                with contextlib.suppress(RuntimeError):
                    frame.clear()


def clear_frames_on_error(function: Callable[_P, _T]) -> Callable[_P, _T]:
    @functools.wraps(function)
    def call_function(*args: _P.args, **kwargs: _P.kwargs) -> _T:
        try:
            return function(*args, **kwargs)
        except BaseException as error:
            del args, kwargs
            _clear_frames(error)
            raise

    return call_function


def clear_generator_frames_on_error(
    function: Callable[_P, Iterator[_T]],
) -> Callable[_P, Iterator[_T]]:
    def run_generator(generator: Iterator[_T]) -> Iterator[_T]:
        try:
            yield from generator
        except (Exception, KeyboardInterrupt) as error:
            del generator
            _clear_frames(error)
            raise

    # Not a generator function, so that the call itself raises TypeError for wrong arguments.
    @functools.wraps(function)
    def create_generator(*args: _P.args, **kwargs: _P.kwargs) -> Iterator[_T]:
        return run_generator(function(*args, **kwargs))

    return create_generator
