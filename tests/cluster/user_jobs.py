"""The README's commands and the example job, which the package tests run too."""

import os
import random
import re
import shutil
import subprocess
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, LocalCluster

import buftree


def run_command(*arguments: object, cwd: Path, **variables: object) -> str:
    """Runs without the variables that could lead to this checkout or its environment."""
    environment = {"PATH": os.defpath, "HOME": cwd, **variables}
    process = subprocess.run(
        list(map(str, arguments)),
        cwd=cwd,
        env={name: str(value) for name, value in environment.items()},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert process.returncode == 0, f"{arguments}:\n{process.stdout}\n{process.stderr}"
    return process.stdout


def check_quick_start(binary: Path, python: Path, directory: Path) -> None:
    readme = (REPOSITORY / "README.md").read_text()
    script, expected = re.search(
        r"```sh\n([^`]*cluster start[^`]*)```\s+```text\n([^`]*)", readme
    ).groups()
    check_documented_script(script, expected, binary, python, directory)


def check_documented_script(
    script: str, expected: str, binary: Path, python: Path, directory: Path
) -> None:
    script = script.replace("/tmp/", f"{directory}/").replace("./run", '"$BINARY"')
    script = script.replace(".env/bin/python", '"$PYTHON"')
    shutil.copytree(REPOSITORY / "examples", directory / "examples")
    try:
        output = run_command(
            "sh", "-ec", script, cwd=directory, BINARY=binary, PYTHON=python, TZ="UTC"
        )
    finally:
        LocalCluster(directory / "cluster").destroy()
    # The manual omits the table's borders and types.
    header, _, *rows = [line for line in output.splitlines() if line.startswith("│")]
    assert [header, *rows] == expected.splitlines()


def check_fraud_job(python: Sequence[object], cluster: Path, directory: Path) -> None:
    script = shutil.copy(REPOSITORY / "examples/hourly_fraud_job.py", directory)
    generator = random.Random(1)
    stored = []
    labelled_ids: set[object] = set()
    # The job of hour 25 sees hours 1 and 2, but not hour 0. One job is repeated. The last one
    # expires hours 0 and 1.
    for hour_index, is_repeated in [
        (0, False),
        (1, True),
        (2, False),
        (25, False),
        (90 * 24 + 2, False),
    ]:
        hour = datetime(2024, 1, 31, tzinfo=UTC) + timedelta(hours=hour_index)
        payments = [
            {
                "merchant_id": generator.randrange(30),
                "ts": hour + timedelta(minutes=generator.randrange(60)),
                "txn_id": len(stored) + index,
                "card_id": index % 37,
                "cents": generator.randrange(100, 50_000 if index % 40 == 0 else 1000),
            }
            for index in range(2000)
        ]
        expected = set()
        history = [row for row in stored if row["ts"] >= hour - timedelta(days=1)]
        for merchant_id in {row["merchant_id"] for row in history}:
            cents = [row["cents"] for row in history if row["merchant_id"] == merchant_id]
            limit = 10 * sum(cents) / len(cents)
            own_payments = [row for row in payments if row["merchant_id"] == merchant_id]
            expected |= {row["txn_id"] for row in own_payments if row["cents"] > limit}
        assert expected or hour_index in (0, 90 * 24 + 2)

        pq.write_table(pa.Table.from_pylist(payments), directory / "hour.parquet")
        for _ in range(1 + is_repeated):
            arguments = [script, f"{hour:%Y-%m-%dT%H}", "hour.parquet", "alerts.parquet"]
            output = run_command(*python, *arguments, cwd=directory, BUFTREE_CLUSTER=cluster)
            assert f" {len(history)} earlier" in output
            alerts = pq.read_table(directory / "alerts.parquet")
            assert sorted(alerts["txn_id"].to_pylist()) == sorted(expected)
            for alert in alerts.to_pylist():
                count = sum(row["card_id"] == alert["card_id"] for row in history)
                assert alert["card_payment_count"] == count
        stored += payments
        labelled_ids |= expected
    for table in ("card_payments", "card_payments_by_card"):
        with buftree.connect(cluster) as client, client.open_export(table) as export:
            records = export.open_reader().read_all().sort_by("txn_id").to_pylist()
        assert records == [
            row | {"label": "suspicious" if row["txn_id"] in labelled_ids else None}
            for row in stored[2 * 2000 :]
        ]
