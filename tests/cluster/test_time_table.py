"""The recorders of `benchmarks`, and the table that is derived from their files."""

import gzip
import json
import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, MIB, REPOSITORY, TIMEOUT_SECONDS

from benchmarks.recordings import Window, read_lines, read_recording
from benchmarks.sample_machine import find_role, parse_cpu_seconds
from benchmarks.time_table import format_report

_MACHINE_COUNT = 10
_LAST_INDEX = _MACHINE_COUNT - 1
_SAMPLE_TIMES = range(0, 301, 10)


def make_node(index, time):
    """Loads for 50 s, answers after 20 s and exports for 10 s. The last takes twice as long."""
    factor = 2 if index == _LAST_INDEX else 1
    counters = {
        "start_time_milliseconds": 1,
        "stored_bytes": 40 * MIB,
        "queried_bytes": 20 * MIB,
        "applied_bytes": 1000 * min(time, 50 * factor) // factor,
        "answered_round": max(time - 20 * factor, 0),
        "sweep_cycle_microseconds": 15_000_000 * factor,
        "round_busy_microseconds": 600_000 * time,
        "tree_wait_microseconds": 250_000 * time,
        "slice_fetch_count": 10 * time,
        "slice_fetch_microseconds": 300_000 * factor * time,
    }
    if time > 250:
        counters["export_read_bytes"] = 100 * min(time - 250, 10 * factor)
    process = {"role": "node", "id": index, "host": f"db{index}", "state": "up", "pid": 7}
    return process | {"counters": counters}


def make_status(time):
    return {
        **dict.fromkeys(["unix_time", "sequence", "planned_sequence", "planned_round"], time),
        "closed_round": time,
        "term": 1,
        "operation_count": 1_000_000 * time,
        "commit_wait_reason": "backlog" if time < 20 else "none",
        "round_counts_by_microseconds": {"800000": time},
        "round_counts_by_applied_percent": {
            "50": {"100000": time},
            "90": {"200000": time},
            "100": {"250000": time // 10, "630000": time - time // 10},
        },
        "round_counts_by_last_node": {"3": time},
        "processes": [make_node(index, time) for index in range(_MACHINE_COUNT)],
    }


def make_machine_sample(index, time):
    stolen = 0.8 * time if index == _LAST_INDEX else 0
    return {
        "machine": f"db{index}",
        "unix_time": time,
        "cpu_seconds": {"user": time, "kernel": time / 5, "idle": 0.8 * time - stolen}
        | {"stolen": stolen},
        "processes": {"node:7": [time / 2, time / 10, stolen]},
    }


def make_timings(index):
    """One batch per second, whose results take 25 s, or 45 s for the last client."""
    delay = 45 if index == _LAST_INDEX else 25
    return {
        "process_index": index,
        "batch_size": 1000,
        "phases": {"load": [0, 90], "drain": [90, 100], "measure": [150, 200]}
        | {"export": [250, 290]},
        "steps": [{"rate": 10_000, "window": [100, 200]}],
        "load_batches": [[0, 2], [30, 40 + index]],
        "flood_batches": [[time - 0.5, time, time + delay] for time in range(100, 205)],
        "export_endpoints": [[250, 261 + index]],
    }


def write_lines(path, documents):
    path.write_bytes(gzip.compress("".join(f"{json.dumps(d)}\n" for d in documents).encode()))


@pytest.fixture
def recorded_directory(tmp_path):
    for index in range(_MACHINE_COUNT):
        directory = tmp_path / f"db{index}"
        directory.mkdir()
        samples = [make_machine_sample(index, time) for time in _SAMPLE_TIMES]
        write_lines(directory / "machine.jsonl.gz", samples)
        write_lines(directory / "plain.timings.json.gz", [make_timings(index)])
    # Earlier copies of the same files.
    (tmp_path / "plain.timings.json.gz").touch()
    write_lines(tmp_path / "status.jsonl.gz", map(make_status, _SAMPLE_TIMES[:5]))
    write_lines(tmp_path / "db0" / "status.jsonl.gz", map(make_status, _SAMPLE_TIMES))
    return tmp_path


def test_the_table_has_the_times_shares_and_causes_of_a_known_run(recorded_directory):
    lines = format_report(read_recording([recorded_directory], "plain"), MIB).splitlines()
    for expected in (
        "| 1,000 | 9,281 | 1,000 | 1,000 | 0.5 | 0.5 | 25.5 | 45.5 | - | 150 200 |",
        "| Load: acknowledged | 40 | 44 | 48 | 49 | 2 | 19 |",
        "| Load: applied | 40 | 49.5 | 49.5 | 99 | - | - |",
        "| Superstep 2: a node's fetch | - | 0.03 | 0.03 | 0.06 | - | - |",
        "| Superstep 3: a round's wait for the tree | - | 0.25 | 0.25 | 0.25 | - | - |",
        "| Round: applied | 0.0182 | 0.1 | 0.2 | 0.63 | 0.8 | 0.8 |",
        "| Sweep: answered | 20 | 20 | 20 | 40 | 15 | 30 |",
        "| Results: delivered | 20 | 25 | 25 | 45 | 25.5 | 45.5 |",
        "| Export: read | 20 | 9.9 | 9.9 | 19.8 | - | - |",
        "| Export: received | 20 | 15 | 19 | 20 | 15 | 20 |",
        "| Machine: stolen | 0 / 0 / 40 | 0 / 0 / 40 | 0 / 0 / 40 |",
        "| Node: waiting for a core | 0 / 0 / 80 | 0 / 0 / 80 | 0 / 0 / 80 |",
        "| Rounds: waiting for the next round | 40 / 40 / 40 | 40 / 40 / 40 | 40 / 40 / 40 |",
        "| Rounds: fetching and inserting | 35 / 35 / 35 | 35 / 35 / 35 | 35 / 35 / 35 |",
        "| Commits: waiting for `backlog` | 40 | - | - |",
        "| Load: applied | db9 | a slower machine | 40% | 80% | 25% | 1.00 | - |",
        "| Round: applied | db3 | none of its own | 0% | 0% | 25% | - | - |",
        "| Export: read | db9 | a slower machine, more work | 40% | 80% | 25% | 2.00 | - |",
    ):
        assert expected in lines


def test_counters_are_summed_across_a_restart(tmp_path):
    statuses = [make_status(time) for time in (10, 20, 30)]
    statuses[2]["processes"][0]["counters"] |= {"start_time_milliseconds": 2, "applied_bytes": 5}
    write_lines(tmp_path / "status.jsonl.gz", statuses)
    node = read_recording([tmp_path], "plain").nodes[0]
    assert node.series["applied_bytes"].get_increase(Window(10, 30)) == 10_005
    assert node.fault_times == [30]


def test_a_file_that_is_being_written_yields_its_complete_lines(tmp_path):
    with gzip.open(tmp_path / "machine.jsonl.gz", "wt") as file:
        print('{"unix_time": 1}\n{"unix_', end="", file=file, flush=True)
        assert list(read_lines(tmp_path / "machine.jsonl.gz")) == [{"unix_time": 1}]


def test_the_sampler_selects_its_cores_and_processes():
    stat_text = "cpu 9 9 9 9 9 9 9 9\ncpu0 1 1 1 1 1 1 1 1\ncpu1 100 200 50 400 100 25 25 700\n"
    assert parse_cpu_seconds(stat_text, {1}) == {"user": 3, "kernel": 1, "idle": 5, "stolen": 7}
    for command, expected in (
        ("buftree node --dir=/data/node0", "node"),
        ("/bin/etcd --data-dir=/data/etcd", "etcd"),
        ("buftree gateway --host=db1", "gateway"),
        ("buftree node --dir=/data2/node0 --host=db10", None),
        ("ls /data", None),
    ):
        assert find_role(command.replace(" ", "\0"), Path("/data"), "db1") == expected


def test_the_standard_run_records_what_the_table_needs(tmp_path):
    options = (
        *("--nodes=4", "--group-size=2", "--records-per-node=20000", "--batch-size=1000"),
        *("--result-delay-bound=2s", "--drain-seconds=0", "--step-rates=2000", "--step-seconds=1"),
        *("--rate=4000", "--warmup-seconds=0", "--seconds=3", "--check-export"),
    )
    subprocess.run(
        [REPOSITORY / "benchmarks/standard-run", tmp_path / "data", tmp_path / "output", *options],
        env=os.environ | {"BUFTREE_BINARY": str(BINARY), "SAMPLE_SECONDS": "0.2"},
        check=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert not list((tmp_path / "data").iterdir())
    recording = read_recording([tmp_path / "output"], "standard")
    timings = recording.clients["local"]
    assert [step["rate"] for step in timings["steps"]] == [2000, 4000]
    report = json.loads((tmp_path / "output/standard.json").read_text())
    assert 1000 * len(timings["flood_batches"]) == report["checked_operation_count"]
    roles = {role for role, _, _ in recording.machines["local"].processes}
    assert roles == {"node", "gateway", "coordinator", "etcd", "bench"}
    for name in ("slice_fetch_count", "relay_fetch_microseconds"):
        assert any(node.series[name].values[-1] > 0 for node in recording.nodes.values())
    assert any(status["round_counts_by_last_node"] for status in recording.statuses)
    assert "| Export: received |" in format_report(recording, 32 * MIB)
