"""The DoPut call of one batch."""

import contextlib
import threading
from concurrent.futures import CancelledError

import pyarrow as pa
from pyarrow import flight

from buftree._atomic import open_atomic_reader
from buftree._errors import BuftreeError, InvalidInputError, UnknownOutcomeError
from buftree._gateways import Gateway, JsonObject, decode_json, encode_json
from buftree._messages import (
    check_is_not_text_column,
    get_message_schema,
    list_encoded_names,
    list_op_names,
    open_reader,
    read_messages,
)
from buftree._owned_batch import QueuedBatch, get_batch_data
from buftree._schema import list_range_index_names, parse_table_info


def _find_omitted_columns(
    gateway: Gateway, command: JsonObject, schema: pa.Schema
) -> dict[bytes, str]:
    """Returns, by operation, a column that it needs and that is a pandas RangeIndex of `schema`."""
    omitted_columns: dict[bytes, str] = {}
    for name in list_range_index_names(schema):
        table = parse_table_info(gateway.call_action("describe_table", {"table": command["table"]}))
        if name in table.schema.names:
            omitted_columns |= dict.fromkeys([b"insert", b"update"], name)
        if name in (*table.key, *(f"end_{key_name}" for key_name in table.key), "limit"):
            omitted_columns |= dict.fromkeys([b"range", b"delete_range", b"expire"], name)
        elif name not in table.schema.names and name.lower().startswith("end_"):
            # It may be a misnamed bound.
            omitted_columns |= dict.fromkeys([b"range", b"delete_range"], name)
    return omitted_columns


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
    omitted_columns = _find_omitted_columns(gateway, command, reader.schema)
    for name in list_encoded_names(reader.schema):
        table = parse_table_info(gateway.call_action("describe_table", {"table": command["table"]}))
        check_is_not_text_column(name, table.schema)
    descriptor = flight.FlightDescriptor.for_command(encode_json(command))
    with gateway.use_client() as client:
        writer, metadata_reader = client.do_put(descriptor, schema, gateway.stream_options)
    try:
        for message in read_messages(reader, schema):
            # The metadata cannot supply the values: it outlasts a sort or filter of the rows.
            if omitted_columns and (op_names := omitted_columns.keys() & list_op_names(message)):
                omitted_column = omitted_columns[min(op_names)]
                raise InvalidInputError(
                    f"column {omitted_column!r} is a pandas RangeIndex, whose values are not "
                    "in the batch; pass preserve_index=True to from_pandas, "
                    "or preserve_index=False to send nulls, unless it is a range bound"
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
