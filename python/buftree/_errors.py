"""One exception class per error class of the protocol."""

import re
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from buftree._owned_batch import Batch


class BuftreeError(Exception):
    """The base class of every error, and the class of errors that have no more specific one."""

    # The gateway's reason code, if the error has one.
    reason: str | None = None
    # Set if the batch is saved under this sequence number, and only its result is missing.
    sequence: int | None = None
    # Set if a commit has failed: the number of the call's batches that were saved before it.
    acknowledged_count: int | None = None
    # The failed batch and all later ones that the call has taken. They can be submitted again.
    # For `submit_atomic` it is one dict, by table name.
    unacknowledged_batches: tuple["Batch | dict[str, Batch]", ...] = ()

    def __reduce__(self) -> tuple[Any, ...]:
        """Omits `unacknowledged_batches`, which may be open files."""
        state = vars(self).copy()
        state.pop("unacknowledged_batches", None)
        return type(self), self.args, state


class InvalidInputError(BuftreeError):
    """The input is invalid. Nothing was applied."""


class AccessDeniedError(InvalidInputError):
    """The token is missing, unknown or read-only. Nothing was applied."""


class RefusedError(BuftreeError):
    """Nothing was applied. The same request may succeed later."""


class UnknownOutcomeError(BuftreeError):
    """The request may have been applied. Repeating a batch in the same session is safe."""


class ResultExpiredError(BuftreeError):
    """A result was confirmed elsewhere, cancelled, released or expired before it was complete."""


class NoResultError(ResultExpiredError, InvalidInputError):
    """A request names a batch whose result has ended, or which has no queries."""


class ClientClosedError(BuftreeError):
    """The client was closed, so no retry can succeed."""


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


def create_result_error(sequence: int, error: BaseException) -> BuftreeError:
    """Returns the error for a saved batch whose result could not be read because of `error`."""
    error_class = (
        ResultExpiredError if isinstance(error, ResultExpiredError) else UnknownOutcomeError
    )
    result_error = error_class(
        f"the batch is saved as sequence {sequence}, but its result could not be read: {error}"
    )
    result_error.sequence = sequence
    return result_error


_ERROR_CLASSES: dict[str, type[BuftreeError]] = {
    "invalid": InvalidInputError,
    "denied": AccessDeniedError,
    "refused": RefusedError,
    "unknown": UnknownOutcomeError,
    "failed": BuftreeError,
}

# Flight may put its own text before and after the gateway's message. The detail is the reason code,
# for which ArrowInvalid and OSError have no attribute.
_GATEWAY_MESSAGE = re.compile(
    r"(?:Unknown error: |(?:Flight|gRPC) [\w ]+, with message: )?"
    r"(invalid|denied|refused|unknown|failed): (.*?)"
    r"(?:\. Detail: (?:([a-z_]+)|\w+)|\. gRPC client debug context: .*|\. Client context: .*)*",
    re.DOTALL,
)


def parse_gateway_error(message: str) -> BuftreeError | None:
    """Returns the error that a gateway reported, or None if `message` is from the connection."""
    match = _GATEWAY_MESSAGE.fullmatch(message)
    if match is None:
        return None
    prefix, text, reason = match.groups()
    error = (NoResultError if reason == "no_results" else _ERROR_CLASSES[prefix])(text)
    error.reason = reason
    return error
