"""Short runs of `bench flood`, which checks every result itself."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import (
    BINARY,
    MIB,
    LocalCluster,
    run_buftree,
    wait_until,
    with_and_without_routing,
)

_SHORT_RUN_OPTIONS = (
    *("--profile", "none", "--records-per-node", 50_000, "--seconds", 3),
    *("--rate", 30_000, "--batch-size", 5000, "--check-export", "--json"),
)


@with_and_without_routing
@pytest.mark.parametrize("mix", [pytest.param("steady", marks=pytest.mark.sanitizer), "growth"])
def test_flood_has_no_mismatch(
    private_cluster: LocalCluster, routing_options: tuple[str, ...], mix: str
) -> None:
    private_cluster.start(4, *routing_options)
    output = private_cluster.run(
        *("bench", "flood", "--cluster", private_cluster.directory, "--nodes", 4, "--mix", mix),
        *_SHORT_RUN_OPTIONS,
    )
    report = json.loads(output.stdout)
    assert report["mismatch_count"] == 0
    assert report["measured_batch_count"] > 0
    assert report["checked_row_count"] > 0
    # The rate counts only what completes within the 3 s of `--seconds`.
    max_delay_seconds = max(report["ack_max_seconds"], report["result_delay_max_seconds"])
    assert report["ops_per_second_per_node"] > 0 or max_delay_seconds > 2
    assert report["ops_per_second_per_node"] == report["ops_per_second"] / 4


def test_flood_has_no_mismatch_with_a_network_thread_and_sorting_workers() -> None:
    command = ("bench", "flood", "--nodes", 2, "--secure", "--node-argument=--threads=8")
    report = json.loads(run_buftree(*command, *_SHORT_RUN_OPTIONS).stdout)
    assert report["mismatch_count"] == 0
    assert report["checked_row_count"] > 0


def test_flood_starts_its_own_cluster() -> None:
    output = run_buftree("bench", "flood", "--nodes", 2, "--mix", "steady", *_SHORT_RUN_OPTIONS)
    report = json.loads(output.stdout)
    assert report["mismatch_count"] == 0
    assert 0 < report["peak_memory_bytes"] <= 256 * MIB
    assert 0 < report["ack_p99_seconds"] <= report["result_delay_p99_seconds"]
    assert 0 < report["round_p50_seconds"] <= report["round_max_seconds"]
    assert report["load_by_role"]["node"]["connection_count"]["mean"] > 0


def test_processes_share_a_flood_and_later_runs_reuse_its_table(private_cluster):
    private_cluster.start(4)
    command = ("bench", "flood", "--cluster", private_cluster.directory, "--table", "kept")
    command += ("--clients", 4, "--warmup-seconds", 0, "--drain-seconds", 0, *_SHORT_RUN_OPTIONS)

    def run_processes(count, hot_mode):
        def run_process(index):
            share = ("--process-count", count, "--process-index", index)
            return run_buftree(*command, *share, "--hot", hot_mode).stdout

        with ThreadPoolExecutor(count) as executor:
            report = json.loads("".join(executor.map(run_process, range(count))))
        assert report["mismatch_count"] == 0
        assert report["checked_operation_count"] >= 80_000
        assert abs(report["exported_row_count"] - 200_000) < 1000
        return report

    assert run_processes(3, "key")["load_seconds"] > 0
    assert run_processes(2, "reads")["load_seconds"] == 0

    sequence = private_cluster.get_status()["sequence"]
    arguments = [str(argument) for argument in (BINARY, *command, "--hot", "moving")]
    arguments[arguments.index("--seconds") + 1] = "1000"
    with subprocess.Popen(arguments) as interrupted:
        try:
            wait_until(lambda: private_cluster.get_status()["sequence"] > sequence + 15, list)
        finally:
            interrupted.kill()
    assert run_processes(1, "moving")["load_seconds"] == 0

    output = run_buftree(*command, "--mix", "growth", expected_exit_code=2)
    assert "needs --mix steady --clients 4" in output.stderr


@pytest.mark.parametrize("table", ["flood", "other"])
def test_small_batches_are_measured_and_checked(table: str) -> None:
    command = ("bench", "flood", "--nodes", 2, "--small-batches", table)
    report = json.loads(run_buftree(*command, *_SHORT_RUN_OPTIONS).stdout)
    assert report["mismatch_count"] == 0
    small_batches = report["small_batches"]
    assert small_batches["count"] > 0
    assert (
        0 < small_batches["result_delay_p50_seconds"] <= small_batches["result_delay_max_seconds"]
    )


def test_overload_is_followed_by_a_recovery() -> None:
    command = ("bench", "flood", "--nodes", 2, "--overload", "--result-delay-bound", "2s")
    report = json.loads(run_buftree(*command, *_SHORT_RUN_OPTIONS).stdout)
    assert report["mismatch_count"] == 0
    assert report["overload"]["offered_ops_per_second"] == 45_000
    assert report["overload"]["recovered_result_delay_p99_seconds"] > 0
