"""Connections to the gateways, failover between them, and the retry policy."""

import contextlib
import itertools
import json
import operator
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import pyarrow as pa
from pyarrow import flight

from buftree._credentials import Credentials
from buftree._errors import (
    BuftreeError,
    ClientClosedError,
    ErrorTranslator,
    InvalidInputError,
    RefusedError,
    UnknownOutcomeError,
    parse_gateway_error,
)
from buftree._exit import call_gate
from buftree._fork import fork_detector
from buftree._threads import DaemonPool

JsonObject = dict[str, Any]
_T = TypeVar("_T")

MAX_SEQUENCES_PER_ACTION = 4096

_PING_INTERVAL_MILLISECONDS = 2000
_PING_TIMEOUT_MILLISECONDS = 3000
_UNARY_TIMEOUT_SECONDS = 60
_FAILED_GATEWAY_EXCLUSION_SECONDS = 30.0
_MAX_RELEASE_TRY_COUNT = 4
_MIN_RETRY_COUNT_TIMEOUT_SECONDS = 60.0
_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 1.0

# pyarrow cannot cancel a blocked DoPut, and a stream has no useful deadline. HTTP/2 pings fail
# every call on a connection whose gateway is paused or unreachable.
_CHANNEL_OPTIONS = [
    ("grpc.keepalive_time_ms", _PING_INTERVAL_MILLISECONDS),
    ("grpc.keepalive_timeout_ms", _PING_TIMEOUT_MILLISECONDS),
    ("grpc.http2.ping_timeout_ms", _PING_TIMEOUT_MILLISECONDS),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", _PING_TIMEOUT_MILLISECONDS),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.enable_http_proxy", 0),
]


def encode_json(value: JsonObject) -> bytes:
    """Also accepts NumPy's integers."""
    return json.dumps(value, default=operator.index).encode()


def decode_json(buffer: pa.Buffer | None) -> JsonObject:
    """Parses a message's metadata. Absent metadata is an empty object."""
    value: JsonObject = json.loads(buffer.to_pybytes()) if buffer else {}
    return value


class Gateway:
    """The connection to one gateway. Thread-safe."""

    def __init__(self, address: str, credentials: Credentials | None) -> None:
        fork_detector.check_is_not_forked()
        self.address = address
        self.excluded_until = 0.0
        self._credentials = credentials
        headers = [(b"authorization", b"Bearer " + credentials.token)] if credentials else []
        self.stream_options = flight.FlightCallOptions(headers=headers)
        # gRPC delivers buffers at any address, and Acero and DuckDB need them aligned.
        alignment = pa.ipc.IpcReadOptions(ensure_alignment=pa.ipc.Alignment.DataTypeSpecific)
        self.aligned_stream_options = flight.FlightCallOptions(
            headers=headers, read_options=alignment
        )
        self._unary_options = flight.FlightCallOptions(_UNARY_TIMEOUT_SECONDS, headers=headers)
        try:
            self._client = flight.connect(
                f"grpc+tls://{address}" if credentials else f"grpc://{address}",
                tls_root_certs=credentials.authorities if credentials else None,
                generic_options=_CHANNEL_OPTIONS,
            )
        except pa.ArrowException as error:
            raise InvalidInputError(f"gateway address {address!r} is not HOST:PORT") from error
        fork_detector.record_open(self)
        # Guards the attributes below. Reentrant, because the garbage collector may end a pipeline.
        self._lock = threading.RLock()
        self._user_count = 0
        self._is_closed = False

    @contextlib.contextmanager
    def use_client(self) -> Iterator[flight.FlightClient]:
        """Defers `close`, which would free the transport under a call that is starting."""
        fork_detector.check_is_not_forked()
        with call_gate:
            with self._lock:
                if self._is_closed:
                    raise ClientClosedError("the client is closed")
                self._user_count += 1
            try:
                with self.translate_errors():
                    yield self._client
            finally:
                with self._lock:
                    self._user_count -= 1
                    self._close_if_unused()

    def close(self) -> None:
        if fork_detector.is_forked:
            return
        with self._lock:
            self._is_closed = True
            self._close_if_unused()

    def _close_if_unused(self) -> None:
        if self._is_closed and self._user_count == 0:
            self._client.close()
            fork_detector.record_close(self)

    def _exclude(self) -> None:
        self.excluded_until = time.monotonic() + _FAILED_GATEWAY_EXCLUSION_SECONDS

    def translate_errors(self) -> ErrorTranslator:
        """Raises the Flight errors of the enclosed calls as BuftreeError."""
        return ErrorTranslator(self._raise_translated_error)

    def _raise_translated_error(self, error: Exception) -> None:
        if not isinstance(error, flight.FlightError | pa.ArrowException | OSError):
            return
        if gateway_error := parse_gateway_error(str(error)):
            if gateway_error.reason == "gateway_cut_off":
                self._exclude()
            try:
                raise gateway_error from None
            finally:
                # Its traceback refers to this frame.
                del gateway_error
        self._exclude()
        raise UnknownOutcomeError(f"connection to {self.address} failed: {error}") from error

    def call_action(self, action: str, body: JsonObject) -> JsonObject:
        request = flight.Action(action, encode_json(body))
        with self.use_client() as client:
            (result,) = client.do_action(request, self._unary_options)
        return decode_json(result.body)

    def call_release_action(self, action: str, body: JsonObject) -> None:
        """After `close`, uses a temporary connection: a resource may outlive its client."""
        try:
            self.call_action(action, body)
        except ClientClosedError:
            with contextlib.closing(Gateway(self.address, self._credentials)) as gateway:
                gateway.call_action(action, body)

    def get_flight_info(self, command: JsonObject) -> flight.FlightInfo:
        descriptor = flight.FlightDescriptor.for_command(encode_json(command))
        with self.use_client() as client:
            return client.get_flight_info(descriptor, self._unary_options)

    def read_stream(
        self, ticket: bytes, *, aligns_buffers: bool = False
    ) -> Iterator[flight.FlightStreamChunk]:
        """Yields the messages of a DoGet call, and cancels the call if closed early."""
        options = self.aligned_stream_options if aligns_buffers else self.stream_options
        with self.use_client() as client:
            reader = client.do_get(flight.Ticket(ticket), options)
        with self.translate_errors():
            try:
                while True:
                    with call_gate:
                        try:
                            message = reader.read_chunk()
                        except StopIteration:
                            return
                    yield message
            finally:
                reader.cancel()


class RetryPolicy:
    """Allows retries for `timeout` seconds after the first failure.

    Within _MIN_RETRY_COUNT_TIMEOUT_SECONDS of it, it allows at least `min_count`.
    """

    def __init__(self, timeout: float, min_count: int) -> None:
        self._timeout = timeout
        self._min_count = min_count
        self._failure_count = 0
        self._first_failure_time = 0.0

    def record_progress(self) -> None:
        self._failure_count = 0

    def wait_or_raise(self, error: BuftreeError) -> None:
        """Sleeps until the next retry, or raises `error` if there is none."""
        if self._failure_count == 0:
            self._first_failure_time = time.monotonic()
        self._failure_count += 1
        elapsed_seconds = time.monotonic() - self._first_failure_time
        is_exhausted = elapsed_seconds >= self._timeout and (
            self._failure_count > self._min_count
            or elapsed_seconds >= _MIN_RETRY_COUNT_TIMEOUT_SECONDS
        )
        if is_exhausted or isinstance(error, InvalidInputError | ClientClosedError):
            try:
                raise error
            finally:
                # Its traceback refers to this frame.
                del error
        time.sleep(min(_MIN_BACKOFF_SECONDS * self._failure_count**2, _MAX_BACKOFF_SECONDS))


class GatewayPool:
    """Distributes calls over the gateways whose connection has not failed recently. Thread-safe."""

    def __init__(
        self,
        addresses: Sequence[str],
        retry_timeout: float,
        credentials: Credentials | None,
        check_addresses: Callable[[], None] | None = None,
    ) -> None:
        """`check_addresses` precedes each try of a call until one has succeeded, and may raise."""
        self._check_addresses = check_addresses
        self._gateways = [Gateway(address, credentials) for address in addresses]
        self.retry_timeout = retry_timeout
        # A retry of a batch makes one call of each kind, so a shared counter would skip gateways.
        self._call_counter = itertools.count()
        self._upload_counter = itertools.count()
        self.is_closed = False
        self.upload_threads = DaemonPool("buftree-upload")

    def select_gateway(self, *, is_upload: bool = False) -> Gateway:
        now = time.monotonic()
        candidates = [gateway for gateway in self._gateways if gateway.excluded_until <= now]
        if not candidates:
            gateway = min(self._gateways, key=lambda gateway: gateway.excluded_until)
            gateway.excluded_until = 0.0
            return gateway
        counter = self._upload_counter if is_upload else self._call_counter
        return candidates[next(counter) % len(candidates)]

    def create_retry_policy(self) -> RetryPolicy:
        return RetryPolicy(self.retry_timeout, min_count=len(self._gateways))

    def call_with_retries(self, call: Callable[[Gateway], _T]) -> _T:
        """The final error is no refusal if an earlier try may have been applied."""
        retry_policy = self.create_retry_policy()
        may_be_applied = False
        while True:
            if check_addresses := self._check_addresses:
                check_addresses()
            try:
                result = call(self.select_gateway())
            except BuftreeError as error:
                may_be_applied |= isinstance(error, UnknownOutcomeError)
                if may_be_applied and isinstance(error, RefusedError):
                    error = UnknownOutcomeError(str(error))
                retry_policy.wait_or_raise(error)
                continue
            if check_addresses:
                # Another cluster may have taken the addresses since. A read precedes each change.
                check_addresses()
                self._check_addresses = None
            return result

    def call_action(self, action: str, **body: object) -> JsonObject:
        return self.call_with_retries(lambda gateway: gateway.call_action(action, body))

    def release_resource(self, action: str, **body: object) -> None:
        """Tries several gateways and ignores errors, for a resource that also expires by itself."""
        for _ in range(min(len(self._gateways), _MAX_RELEASE_TRY_COUNT)):
            with contextlib.suppress(BuftreeError):
                self.select_gateway().call_release_action(action, body)
                return

    def release_results(self, action: str, sequences: Iterable[int]) -> None:
        """Calls `action`, which is "confirm" or "cancel", in requests of bounded size."""
        remaining = iter(sequences)
        while request_sequences := list(itertools.islice(remaining, MAX_SEQUENCES_PER_ACTION)):
            self.call_action(action, sequences=request_sequences)

    def confirm_returned_results(self, sequences: Iterable[int]) -> None:
        """Ignores a final error, because the caller has the results, and they also expire."""
        with contextlib.suppress(BuftreeError):
            self.release_results("confirm", sequences)

    def close(self) -> None:
        self.is_closed = True
        for gateway in self._gateways:
            gateway.close()
