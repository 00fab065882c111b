"""The RocksDB peer and the scripts of `benchmarks`, at a tiny size."""

import json
import subprocess
import sys

import pytest
from local_cluster import BINARY, MIB, REPOSITORY, TIMEOUT_SECONDS

from benchmarks.caps import PROFILES, create_capped_group
from benchmarks.projection import Deployment, project_report
from benchmarks.runs import get_rocksdb_tuning

_ROCKSDB_FLOOD = BINARY.with_name("rocksdb_flood")
# The memtables are small enough for flushes and compactions to happen.
_SHORT_RUN_OPTIONS = (
    *("--batch-size=5000", "--memtable-memory=4MiB", "--warmup-seconds=0", "--seconds=2"),
    "--column-family-options=arena_block_size=64K",
)
_BUFTREE_OPTIONS = "--rate 20000 --batch-size 5000 --seconds 2 --result-deadline 1s"
_EMPTY_PAGE = "before\n<!-- begin results -->\nold\n<!-- end results -->\nafter\n"


def run_program(*arguments):
    return subprocess.run(
        list(map(str, arguments)),
        cwd=REPOSITORY,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def run_script(name, *arguments):
    return run_program(sys.executable, "-m", f"benchmarks.{name}", *arguments)


def flood_rocksdb(directory, mode, mix, run_seed):
    options = (
        *("--dir", directory, "--mode", mode, "--mix", mix, "--records-per-node", 50_000),
        *("--result-delay-bound", 1, *get_rocksdb_tuning(mode, "ssd", mix), *_SHORT_RUN_OPTIONS),
    )
    load = run_program(_ROCKSDB_FLOOD, "load", "--seed", 1, *options)
    assert load.returncode == 0, load.stderr
    return run_program(_ROCKSDB_FLOOD, "run", "--seed", run_seed, *options)


@pytest.mark.parametrize("mix", ["steady", "growth"])
@pytest.mark.parametrize("mode", ["per-batch", "deferred"])
def test_rocksdb_flood_has_no_mismatch(tmp_path, mode, mix):
    process = flood_rocksdb(tmp_path / "database", mode, mix, run_seed=1)
    assert process.returncode == 0, process.stderr
    report = json.loads(process.stdout)
    assert report["mismatch_count"] == 0
    assert report["checked_row_count"] > report["lookup_count"] / 2 > 0
    assert (report["inexact_lookup_count"] > 0) == (mode == "deferred")


@pytest.mark.parametrize("mode", ["per-batch", "deferred"])
def test_rocksdb_flood_detects_records_of_another_seed(tmp_path, mode):
    process = flood_rocksdb(tmp_path / "database", mode, "growth", run_seed=2)
    assert process.returncode == 1
    assert json.loads(process.stdout)["mismatch_count"] > 0


def test_compare_runs_each_system_under_caps(tmp_path):
    try:
        with create_capped_group(PROFILES["ssd"], 256 * MIB, tmp_path):
            pass
    except OSError as error:
        pytest.skip(f"external caps are not available: {error}")
    process = run_script(
        *("compare", "--dir", tmp_path / "data", "--results", tmp_path / "results"),
        *("--profile", "ssd", "--mix", "growth", "--repeats", 1, "--nodes", 2),
        *("--records-per-node", 50_000, "--result-delay-bound", 2, "--rocksdb", "per-batch"),
        *("--buftree", f"buftree={BINARY} {_BUFTREE_OPTIONS}"),
        *("--rocksdb-binary", _ROCKSDB_FLOOD, f"--rocksdb-options={' '.join(_SHORT_RUN_OPTIONS)}"),
    )
    assert process.returncode == 0, process.stderr
    paths = list((tmp_path / "results").glob("*/*.json"))
    assert {path.parent.name for path in paths} == {"buftree", "rocksdb-per-batch"}
    for path in paths:
        counters = json.loads(path.read_text())["external"]["node0"]
        assert counters["written_bytes"] > 0
        assert (
            0
            < counters["peak_memory_bytes"]
            <= (256 if path.parent.name == "buftree" else 384) * MIB
        )
    assert not list((tmp_path / "data").iterdir())


def write_result(directory, system, rate, **fields):
    report = {
        "profile": "hdd",
        "mix": "steady",
        "result_delay_bound_seconds": 200,
        "node_count": 1,
        "record_count": 1000,
        "mismatch_count": 0,
        "ops_per_second_per_node": rate,
        "result_delay_p99_seconds": 150,
        "is_within_bounds": True,
        "bytes_read_per_operation": 400,
        "bytes_written_per_operation": 200,
    }
    (directory / system).mkdir(exist_ok=True)
    (directory / system / f"{rate}.json").write_text(json.dumps(report | fields))


def test_report_shows_median_range_ratio_and_misses(tmp_path):
    write_result(tmp_path, "buftree", 90_000, node_count=8, record_count=8000)
    write_result(tmp_path, "peer", 20_000)
    write_result(tmp_path, "peer", 30_000)
    write_result(tmp_path, "peer", 70_000, is_within_bounds=False)
    page = tmp_path / "page.md"
    page.write_text(_EMPTY_PAGE)
    process = run_script("report", "--results", tmp_path, "--page", page)
    assert process.returncode == 0, process.stderr
    assert page.read_text() == _EMPTY_PAGE.replace("old\n", process.stdout)
    expected_row = (
        "| peer | 3; 1 over a bound | 30,000 (20,000 to 70,000) | 150 s | 400, 200 "
        "| 3.00 (1.29 to 4.50) |"
    )
    assert expected_row in process.stdout
    assert ">peer<" in (tmp_path / "page.svg").read_text()


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"mismatch_count": 2}, "has 2 mismatches"), ({"record_count": 5}, "one table size")],
)
def test_report_refuses_wrong_or_incomparable_runs(tmp_path, fields, message):
    write_result(tmp_path, "buftree", 1000)
    write_result(tmp_path, "peer", 1000, **fields)
    page = tmp_path / "page.md"
    page.write_text(_EMPTY_PAGE)
    process = run_script("report", "--results", tmp_path, "--page", page)
    assert process.returncode == 2
    assert message in process.stderr
    assert page.read_text() == _EMPTY_PAGE


def test_projection_subtracts_the_sweep_from_disk_and_cpu():
    report = {
        "trends": {"disk_bytes_per_record": {"last_third": 64}},
        "replication_factor": 2,
        "bytes_read_per_operation": 400,
        "bytes_written_per_operation": 100,
        "bytes_sent_per_operation": 250,
        "operations_per_cpu_second": 250_000,
    }
    sweep_report = {"bytes_read_per_operation": 4000, "operations_per_cpu_second": 50_000}
    # Each machine sweeps 90 GB in 900 s, which takes 100 MB/s and half a core.
    projection = project_report(report, sweep_report, Deployment(1800e9, 10, 3, 150e6, 1e9, 1000))
    rates = {name: limit / 10 / 3600 for name, limit in projection.limits.items()}
    assert rates == pytest.approx({"disk": 100_000, "CPU": 625_000, "network": 4_000_000})
    assert projection.disk_bytes == pytest.approx(180e9)


def test_projection_without_a_sweep_is_limited_by_disk_requests():
    report = {
        "trends": {"disk_bytes_per_record": {"last_third": 64}},
        "replication_factor": 1,
        "ops_per_second_per_node": 5000,
        "disk_per_node": {"reads_per_second": 2400, "writes_per_second": 100},
        "bytes_read_per_operation": 1900,
        "bytes_written_per_operation": 100,
        "bytes_sent_per_operation": 250,
        "operations_per_cpu_second": 50_000,
    }
    projection = project_report(report, None, Deployment(1800e9, 10, 3, 1e9, 1e9, 2, 40_000))
    rates = {name: limit / 10 / 3600 for name, limit in projection.limits.items()}
    assert rates == pytest.approx(
        {"disk": 500_000, "disk requests": 80_000, "CPU": 150_000, "network": 4_000_000}
    )


def test_scaling_table_has_one_column_per_size(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(_EMPTY_PAGE)
    load = {"connection_count": {"mean": 80}, "cpu_cores": {"max": 0.25}}
    for node_count in (1000, 16):
        write_result(
            tmp_path,
            "buftree",
            30_000 - node_count,
            node_count=node_count,
            offered_ops_per_second=30_000 * node_count,
            operations_per_cpu_second=150_000,
            ack_p99_seconds=0.5,
            round_p50_seconds=0.1,
            round_p99_seconds=0.8,
            bytes_sent_per_operation=275,
            load_by_role={"node": load, "coordinator": load},
            control_log_entries_per_second=10,
            peak_memory_bytes=200 * MIB,
        )
    process = run_script("scaling", *sorted(tmp_path.glob("buftree/*.json")), "--page", page)
    assert process.returncode == 0, process.stderr
    assert process.stdout.startswith("| Nodes | 16 | 1,000 |")
    assert "| Offered per node | 30,000 | 30,000 |" in process.stdout
    assert "| Flood, operations/s per node | 29,984 | 29,000 |" in process.stdout
    assert page.read_text() == _EMPTY_PAGE.replace("old\n", process.stdout)
    assert "Connections per node" in page.with_suffix(".svg").read_text()


def test_scaling_page_shows_the_stored_reports(tmp_path):
    manual = (REPOSITORY / "docs" / "performance.md").read_text()
    reports = list((REPOSITORY / "benchmarks" / "scaling_results").glob("*.json"))
    assert {report.name for report in reports} == {"16.json", "1000.json"}
    assert "<!-- begin results -->" in manual
    page = tmp_path / "performance.md"
    page.write_text(manual)
    process = run_script("scaling", *reports, "--page", page)
    assert process.returncode == 0, process.stderr
    assert page.read_text() == manual
