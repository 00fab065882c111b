"""Reads an iterable of batches, and hands what an abandoned reader took to the next reader."""

import dataclasses
import threading
import types
import weakref
from collections.abc import Iterable, Iterator

from buftree._upload import Batch


@dataclasses.dataclass
class _ReadState:
    """What the successive readers of one iterator share."""

    # Held during `next`, which cannot be cancelled.
    lock: threading.RLock = dataclasses.field(default_factory=threading.RLock)
    # What `next` returned or raised, if no reader has yielded or raised it. At most one.
    outcomes: list[Batch | Exception] = dataclasses.field(default_factory=list)


# Most other iterators allow no weak reference, so their batches would never be freed.
_generator_states: weakref.WeakKeyDictionary[object, _ReadState] = weakref.WeakKeyDictionary()


def read_batches(batches: Iterable[Batch], abandonment: threading.Event) -> Iterator[Batch]:
    """Ends once `abandonment` is set. A generator's batch that arrives later stays first in it."""
    iterator = iter(batches)
    state = _ReadState()
    if isinstance(iterator, types.GeneratorType):
        state = _generator_states.setdefault(iterator, state)
    while True:
        with state.lock:
            if not state.outcomes and not abandonment.is_set():
                state.outcomes.append(_take_outcome(iterator))
            if abandonment.is_set():
                if state.outcomes and isinstance(state.outcomes[0], Exception):
                    # Its frames refer to the iterator, which is a weak key.
                    state.outcomes[0].__traceback__ = None
                return
            outcome = state.outcomes.pop()
        if isinstance(outcome, StopIteration):
            return
        if isinstance(outcome, Exception):
            raise outcome
        yield outcome


def _take_outcome(iterator: Iterator[Batch]) -> Batch | Exception:
    try:
        return next(iterator)
    except Exception as error:
        return error
