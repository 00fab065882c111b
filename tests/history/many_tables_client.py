"""A client that keeps many small tables, and overwrites and reads them in random order.

It is the only user of its tables, so it checks each result at once, without the offline checker.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from client_context import ClientContext

_TABLE_COUNT = 100
_ROW_COUNT = 300
_SCHEMA = pa.schema({"key": pa.int64(), "version": pa.int64()})
_WHOLE_TABLE_QUERY = pa.table({"op": ["range"], "key": pa.nulls(1, pa.int64())})


def run_many_tables_client(context: ClientContext, name: str) -> None:
    versions: dict[str, int] = {}  # by table

    def write_table(table: str, version: int) -> None:
        """Opening the session again ensures that no earlier attempt commits later."""
        client.create_table(table, _SCHEMA, ["key"])
        records = pa.table({"key": range(_ROW_COUNT), "version": [version] * _ROW_COUNT})
        client.open_session(f"{name}-{version}").submit(table, records)
        versions[table] = version

    def check_table(table: str) -> None:
        result = client.execute(table, _WHOLE_TABLE_QUERY).select(_SCHEMA.names).to_pydict()
        if result != {"key": list(range(_ROW_COUNT)), "version": [versions[table]] * _ROW_COUNT}:
            context.record_anomaly(f"{table} should have version {versions[table]}: {result}")
        context.record_note("small tables compared")

    with context.connect() as client:
        for version in itertools.count():
            table = f"small{version % _TABLE_COUNT}"
            context.call_until_success(write_table, table, version)
            if version >= _TABLE_COUNT:
                table = context.random.choice(list(versions))
                context.call_until_success(check_table, table)
            if not context.wait_for_results(0.01):
                break
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(context.call_until_success, itertools.repeat(check_table), versions))
