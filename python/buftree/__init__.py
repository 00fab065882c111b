"""Client for buftree. It takes and returns Arrow tables; start with `connect`."""

try:
    import pyarrow.flight  # noqa: F401
except ImportError as error:
    raise ImportError(
        f"buftree needs pyarrow with Arrow Flight: {error}. "
        "With conda-forge's pyarrow, also install the package libarrow-flight."
    ) from error

from buftree._client import Client, connect
from buftree._committer import Acknowledgement
from buftree._errors import (
    AccessDeniedError,
    BuftreeError,
    InvalidInputError,
    RefusedError,
    ResultExpiredError,
    UnknownOutcomeError,
)
from buftree._export import Export
from buftree._result_stream import ResultStream
from buftree._schema import TableInfo
from buftree._session import Session
from buftree._upload import Batch

__all__ = [
    "AccessDeniedError",
    "Acknowledgement",
    "Batch",
    "BuftreeError",
    "Client",
    "Export",
    "InvalidInputError",
    "RefusedError",
    "ResultExpiredError",
    "ResultStream",
    "Session",
    "TableInfo",
    "UnknownOutcomeError",
    "connect",
]
