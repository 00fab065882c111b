"""A sequence number that the cluster keeps for an export, and the key ranges to read."""

import dataclasses
import json
from collections.abc import Iterator
from typing import Self

import pyarrow as pa

from buftree._errors import BuftreeError, InvalidInputError
from buftree._gateways import GatewayPool, JsonObject, encode_json


@dataclasses.dataclass(frozen=True)
class ExportPin:
    gateways: GatewayPool
    id: str
    sequence: int
    # One for each key range, in key order.
    tickets: list[str]
    # The fields `columns` and `range` of the export command.
    selection: JsonObject
    # See TableInfo.id.
    table_id: str | None
    # For check_lineage.
    lineage: str = ""
    # An estimate for each ticket, by which the writers of a plan divide it.
    range_bytes: tuple[int, ...] = ()

    @classmethod
    def begin(
        cls,
        gateways: GatewayPool,
        table: str,
        sequence: int | None,
        selection: JsonObject,
        idle_timeout: int | None = None,
    ) -> tuple[Self, pa.Schema]:
        command: JsonObject = {"type": "export", "table": table, "sequence": sequence} | selection
        if idle_timeout is not None:
            command["idle_timeout_seconds"] = idle_timeout
        info = gateways.call_with_retries(lambda gateway: gateway.get_flight_info(command))
        metadata = json.loads(info.app_metadata)
        tickets = [endpoint.ticket.ticket.decode() for endpoint in info.endpoints]
        return cls(
            gateways,
            metadata["export"],
            metadata["sequence"],
            tickets,
            selection,
            metadata["table_id"],
            metadata["lineage"],
            tuple(json.loads(endpoint.app_metadata)["stored_bytes"] for endpoint in info.endpoints),
        ), info.schema

    def is_of_table(self, description: JsonObject) -> bool:
        """`description` is a reply to describe_table."""
        return not self.table_id or self.table_id == description["table_id"]

    def is_live(self) -> bool:
        """False if the pin has ended, or if its id belongs to another snapshot than its tickets."""
        ticket = json.loads(self.tickets[0])
        try:
            list(self.read_rows(json.dumps(ticket | {"upper": ticket["lower"]})))
        except InvalidInputError:
            return False
        return True

    def resume(self, table: str) -> Self:
        """Returns this pin, or a new one of the same version of `table` if it has expired."""
        # Another cluster may have a pin with the same id, and a table with the same keys.
        if not self.is_of_table(self.gateways.call_action("describe_table", table=table)):
            raise InvalidInputError(
                f"table {table!r} was dropped and created again, or is in another cluster"
            )
        if self.is_live():
            return self
        pin, _ = self.begin(self.gateways, table, self.sequence, self.selection)
        # Each table that is created has keys of its own.
        if json.loads(pin.tickets[0])["lower"] != json.loads(self.tickets[0])["lower"]:
            pin.end()
            raise InvalidInputError(f"table {table!r} was dropped and created again")
        return pin

    def read_rows(self, ticket: str) -> Iterator[tuple[pa.RecordBatch, str]]:
        """Yields non-empty record batches, each with the ticket for the rows after it."""
        next_ticket = encode_json(json.loads(ticket) | {"export": self.id})
        retry_policy = self.gateways.create_retry_policy()
        while True:
            try:
                gateway = self.gateways.select_gateway()
                for message in gateway.read_stream(next_ticket, aligns_buffers=True):
                    # A filter can leave no rows in a message that advances the ticket.
                    if message.app_metadata and message.app_metadata.to_pybytes() != next_ticket:
                        next_ticket = message.app_metadata.to_pybytes()
                        retry_policy.record_progress()
                    if message.data is not None and message.data.num_rows > 0:
                        retry_policy.record_progress()
                        yield message.data, next_ticket.decode()
                return
            except BuftreeError as error:
                retry_policy.wait_or_raise(error)

    def end(self) -> None:
        self.gateways.release_resource("end_export", export=self.id)
