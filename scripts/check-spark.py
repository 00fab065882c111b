#!/usr/bin/env python3
"""Checks that Spark reads every value of `buftree sort`'s output as pyarrow does.

Needs pyspark, pyarrow and Java, which the project's environment lacks:
  micromamba create -p /tmp/spark -c conda-forge pyspark=3.5.5 openjdk=17 python=3.11
  micromamba run -p /tmp/spark scripts/check-spark.py build/release/buftree
"""

import random
import subprocess
import sys
import tempfile
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

# Several pages, and several of Spark's batches in each.
ROW_COUNT = 100_000


def generate_rows() -> pa.Table:
    """Has plain, dictionary and delta pages, with no nulls, some nulls and only nulls."""
    generator = random.Random(1)
    rows = range(ROW_COUNT)
    numbers = [generator.getrandbits(8 + row // 64 % 56) for row in rows]
    small = [generator.getrandbits(8 + row // 64 % 24) for row in rows]
    arrays = {
        "int16": pa.array([row % 30_000 for row in rows], pa.int16()),
        "int32": pa.array([number * (-1) ** number for number in small], pa.int32()),
        "uint32": pa.array([2 * number for number in small], pa.uint32()),
        "int64": pa.array([number * (-1) ** number for number in numbers], pa.int64()),
        "uint64": pa.array([2 * number for number in numbers], pa.uint64()),
        "float64": pa.array([number / 3 for number in numbers]),
        "bool": pa.array([number % 2 == 0 for number in numbers]),
        "date": pa.array(rows, pa.date32()),
        "decimal9": pa.array([Decimal(row) / 100 for row in rows], pa.decimal128(9, 2)),
        "decimal18": pa.array([Decimal(number) / 100 for number in small], pa.decimal128(18, 2)),
        "decimal38": pa.array([Decimal(number) for number in numbers], pa.decimal128(38, 2)),
        "string": pa.array([str(number) for number in numbers]),
        "category": pa.array([str(number % 9) for number in numbers]),
        "binary": pa.array([str(number).encode() for number in numbers]),
        "list": pa.array([[str(number)] * (number % 3) for number in numbers]),
    }
    indices = pa.array([row if row > 40_000 and row % 3 else None for row in rows])
    with_nulls = {f"{name}_with_nulls": array.take(indices) for name, array in arrays.items()}
    return pa.table({"id": rows} | arrays | with_nulls)


def count_wrong_values(spark: SparkSession, binary: str, rows: pa.Table) -> dict[str, int]:
    """Returns a count for each column that has any."""
    with tempfile.TemporaryDirectory() as directory:
        input_path, output = Path(directory, "input.parquet"), Path(directory, "output")
        pq.write_table(rows, input_path)
        subprocess.run([binary, "sort", input_path, "--key=id", "--output", output], check=True)
        actual_rows = sorted(spark.read.parquet(str(output)).collect(), key=lambda row: row.id)
    counts = {
        name: sum(
            actual[index] != expected
            for actual, expected in zip(actual_rows, rows[name].to_pylist(), strict=True)
        )
        for index, name in enumerate(rows.column_names)
    }
    return {name: count for name, count in counts.items() if count > 0}


def main() -> None:
    builder = SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false")
    spark = builder.config("spark.driver.host", "127.0.0.1").getOrCreate()
    rows = generate_rows()
    flat_rows = rows.drop_columns(["list", "list_with_nulls"])
    counts = [count_wrong_values(spark, sys.argv[1], table) for table in (flat_rows, rows)]
    print(f"Spark {spark.version}, wrong values of {ROW_COUNT}, without and with lists: {counts}")
    sys.exit(any(counts))


if __name__ == "__main__":
    main()
