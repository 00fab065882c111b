"""Stores one hour of payments, and flags those far above their merchant's recent average.

    python hourly_fraud_job.py 2024-01-31T09 payments.parquet alerts.parquet

Each alert also counts its card's payments of the day before, and its payment gets a label.
Payments are kept for 90 days.
The cluster is named by BUFTREE_CLUSTER. After any failure, repeat the same command.
"""

import argparse
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import buftree

TABLE = "card_payments"
TIMESTAMP = pa.timestamp("us", "UTC")
SCHEMA = pa.schema(
    {
        "merchant_id": pa.uint64(),
        "ts": TIMESTAMP,
        "txn_id": pa.uint64(),
        "card_id": pa.uint64(),
        "cents": pa.int64(),
    }
)
LABEL = pa.field("label", pa.string())
KEY = ["merchant_id", "ts", "txn_id"]
# The same payments in another order.
INDEX_TABLE = "card_payments_by_card"
INDEX_KEY = ["card_id", "ts", "txn_id"]
HISTORY = timedelta(days=1)
RETENTION = timedelta(days=90)
ALERT_FACTOR = 10
AGGREGATES = {"payment_count": (None, "count"), "total": ("cents", "sum")}


def read_history(
    client: buftree.Client, table: str, id_column: str, payments: pa.Table, hour: datetime
) -> pa.Table:
    """Returns AGGREGATES of the day before `hour`, for each merchant or card of `payments`."""
    ids = pc.unique(payments[id_column])
    columns = {"op": "range", "ts": hour - HISTORY, "end_ts": hour}
    repeated = {name: pa.repeat(value, len(ids)) for name, value in columns.items()}
    queries = pa.table({id_column: ids, **repeated})
    return client.execute(table, queries, aggregates=AGGREGATES).append_column(id_column, ids)


def find_alerts(payments: pa.Table, history: pa.Table) -> pa.Table:
    means = pc.divide(history["total"].cast(pa.float64()), history["payment_count"])
    averages = pa.table({"merchant_id": history["merchant_id"], "cents_mean": means})
    is_suspicious = pc.field("cents") > pc.field("cents_mean") * ALERT_FACTOR
    return payments.join(averages, "merchant_id").filter(is_suspicious)


def add_card_counts(alerts: pa.Table, card_history: pa.Table) -> pa.Table:
    counts = card_history.select(["card_id", "payment_count"])
    alerts = alerts.join(counts.rename_columns({"payment_count": "card_payment_count"}), "card_id")
    return alerts.sort_by([(name, "ascending") for name in KEY])


def label_alerts(client: buftree.Client, alerts: pa.Table) -> None:
    """Assigns only the label, so it cannot undo another job's change or an erasure."""
    updates = alerts.append_column("op", pa.repeat("update", len(alerts)))
    updates = updates.append_column(LABEL, pa.repeat("suspicious", len(alerts)))
    keys = {TABLE: KEY, INDEX_TABLE: INDEX_KEY}
    batches = {table: updates.select(["op", *key, LABEL.name]) for table, key in keys.items()}
    client.submit_atomic(batches, update_columns=[LABEL.name])


def run_job(client: buftree.Client, hour: datetime, input_path: Path, output_path: Path) -> None:
    payments = pq.read_table(input_path, columns=SCHEMA.names).cast(SCHEMA)
    client.create_table(TABLE, SCHEMA.append(LABEL), KEY)
    client.create_table(INDEX_TABLE, SCHEMA.append(LABEL), INDEX_KEY)
    # In a named session, a repeated batch is acknowledged again but not applied again.
    session = client.open_session(f"fraud-job-{hour:%Y-%m-%dT%H}")
    # Both tables change at one sequence number, so the index never differs from the table.
    session.submit_atomic({TABLE: payments, INDEX_TABLE: payments})
    # One row removes the old payments of all merchants, or of all cards.
    expiry = pa.table({"op": ["expire"], "end_ts": [hour - RETENTION]})
    session.submit_atomic({TABLE: expiry, INDEX_TABLE: expiry})
    # All queries are one batch, which the cluster answers in one sweep. Only the sums return.
    history = read_history(client, TABLE, "merchant_id", payments, hour)
    alerts = find_alerts(payments, history)
    alerts = add_card_counts(alerts, read_history(client, INDEX_TABLE, "card_id", alerts, hour))
    label_alerts(client, alerts)
    temporary_path = output_path.with_name(output_path.name + ".tmp")
    pq.write_table(alerts, temporary_path)
    temporary_path.replace(output_path)
    earlier_count = pc.sum(history["payment_count"], min_count=0)
    print(f"{len(payments)} payments, {earlier_count} earlier ones read, {len(alerts)} alerts")


def parse_hour(text: str) -> datetime:
    return datetime.strptime(text, "%Y-%m-%dT%H").replace(tzinfo=UTC)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("hour", type=parse_hour, help="in UTC, such as 2024-01-31T09")
    parser.add_argument("input_path", type=Path, help="Parquet: " + ", ".join(SCHEMA.names))
    parser.add_argument("output_path", type=Path, help="the Parquet file of alerts")
    arguments = parser.parse_args()
    with buftree.connect() as cluster_client:
        run_job(cluster_client, arguments.hour, arguments.input_path, arguments.output_path)
