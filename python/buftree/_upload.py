"""The DoPut call of one batch."""

import contextlib
import threading
from concurrent.futures import CancelledError

from pyarrow import flight

from buftree._atomic import open_atomic_reader
from buftree._errors import BuftreeError, UnknownOutcomeError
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
from buftree._schema import check_range_indexes_are_unused, list_range_index_names, parse_table_info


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
    index_names = list_range_index_names(reader.schema)
    encoded_names = list_encoded_names(reader.schema)
    if index_names or encoded_names:
        table = parse_table_info(gateway.call_action("describe_table", {"table": command["table"]}))
    for name in encoded_names:
        check_is_not_text_column(name, table.schema)
    descriptor = flight.FlightDescriptor.for_command(encode_json(command))
    with gateway.use_client() as client:
        writer, metadata_reader = client.do_put(descriptor, schema, gateway.stream_options)
    try:
        for message in read_messages(reader, schema):
            if index_names:
                check_range_indexes_are_unused(index_names, list_op_names(message), table)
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
