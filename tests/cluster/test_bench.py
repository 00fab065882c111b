"""Short runs of `bench flood`, which checks every result itself."""

import json

import pytest
from local_cluster import MIB, LocalCluster, run_buftree, with_and_without_routing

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
    assert report["ops_per_second_per_node"] > 0


def test_flood_starts_its_own_cluster() -> None:
    output = run_buftree("bench", "flood", "--nodes", 2, "--mix", "steady", *_SHORT_RUN_OPTIONS)
    report = json.loads(output.stdout)
    assert report["mismatch_count"] == 0
    assert 0 < report["peak_memory_bytes"] <= 256 * MIB
    assert 0 < report["ack_p99_seconds"] <= report["result_delay_p99_seconds"]
