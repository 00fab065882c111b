"""Client for buftree. It takes and returns Arrow tables; start with `connect`."""

try:
    import pyarrow.flight  # noqa: F401
except ImportError as error:
    raise ImportError(
        f"buftree needs pyarrow with Arrow Flight: {error}. "
        "With conda-forge's pyarrow, also install the package libarrow-flight."
    ) from error

from buftree._batch_queue import Acknowledgement
from buftree._client import Client, connect
from buftree._errors import (
    AccessDeniedError,
    BuftreeError,
    InvalidInputError,
    RefusedError,
    ResultExpiredError,
    UnknownOutcomeError,
)
from buftree._export import Export
from buftree._owned_batch import Batch
from buftree._pipeline import Pipeline, Submission
from buftree._result_stream import ResultStream
from buftree._schema import TableInfo
from buftree._session import Session

__all__ = [
    "AccessDeniedError",
    "Acknowledgement",
    "Batch",
    "BuftreeError",
    "Client",
    "Export",
    "InvalidInputError",
    "Pipeline",
    "RefusedError",
    "ResultExpiredError",
    "ResultStream",
    "Session",
    "Submission",
    "TableInfo",
    "UnknownOutcomeError",
    "connect",
]
