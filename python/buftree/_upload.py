"""The DoPut call of one batch."""

import contextlib
import threading
from concurrent.futures import CancelledError

import pyarrow as pa
from pyarrow import flight

from buftree._atomic import open_atomic_reader
from buftree._errors import BuftreeError, InvalidInputError, UnknownOutcomeError
from buftree._gateways import Gateway, JsonObject, decode_json, encode_json
from buftree._messages import get_message_schema, open_reader, read_messages
from buftree._owned_batch import QueuedBatch, get_batch_data
from buftree._schema import find_range_index_name, parse_table_info


def _find_omitted_column(
    gateway: Gateway, command: JsonObject, schema: pa.Schema
) -> tuple[str | None, set[bytes]]:
    """Returns the name of the pandas RangeIndex of `schema`, and the operations that need it."""
    if (name := find_range_index_name(schema)) is None:
        return None, set()
    table_info = parse_table_info(
        gateway.call_action("describe_table", {"table": command["table"]})
    )
    op_names = {b"insert", b"update"} if name in table_info.schema.names else set()
    if name in (*table_info.key, *(f"end_{key_name}" for key_name in table_info.key), "limit"):
        op_names |= {b"range", b"delete_range", b"expire"}
    return name, op_names


def _list_op_names(message: pa.RecordBatch) -> set[bytes]:
    """Returns them in lower case. The cluster accepts any case, and text or bytes."""
    if (op_index := message.schema.get_field_index("op")) < 0:
        return {b"insert"} if message.num_rows else set()
    names = message.column(op_index).unique().to_pylist()
    return {(name if isinstance(name, bytes) else str(name).encode()).lower() for name in names}


def upload_batch(
    gateway: Gateway, command: JsonObject, batch: QueuedBatch, cancellation: threading.Event
) -> JsonObject:
    """Sends one batch and returns its acknowledgement.

    Setting `cancellation` before the rows have ended prevents the commit marker.
    """

    def check_is_not_cancelled() -> None:
        if cancellation.is_set():
            raise CancelledError

    check_is_not_cancelled()
    if isinstance(batch, dict):
        reader = open_atomic_reader(batch)
    else:
        reader = open_reader(get_batch_data(batch))
    schema = get_message_schema(reader)
    omitted_column, invalid_op_names = _find_omitted_column(gateway, command, reader.schema)
    descriptor = flight.FlightDescriptor.for_command(encode_json(command))
    with gateway.use_client() as client:
        writer, metadata_reader = client.do_put(descriptor, schema, gateway.stream_options)
    try:
        for message in read_messages(reader, schema):
            # The metadata cannot supply the values: it outlasts a sort or filter of the rows.
            if invalid_op_names and invalid_op_names & _list_op_names(message):
                raise InvalidInputError(
                    f"column {omitted_column!r} is a pandas RangeIndex, whose values are not "
                    "in the batch; pass preserve_index=True to from_pandas, "
                    "or preserve_index=False to send nulls"
                )
            check_is_not_cancelled()
            with gateway.translate_errors():
                writer.write_batch(message)
        check_is_not_cancelled()
        with gateway.translate_errors():
            writer.write_metadata(encode_json({"commit": True}))
            writer.done_writing()
            while (metadata := metadata_reader.read()) is not None:
                if "sequence" in (reply := decode_json(metadata)):
                    return reply
            writer.close()
        raise UnknownOutcomeError(f"{gateway.address} ended the call without an acknowledgement")
    finally:
        # The destructor would otherwise close the writer, and block while it holds the GIL.
        with contextlib.suppress(BuftreeError), gateway.translate_errors():
            writer.close()
