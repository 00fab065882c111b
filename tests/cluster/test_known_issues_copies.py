"""Open bugs of copied and restored directories."""

import shutil
from pathlib import Path

import pytest
from restored_coordinators import open_restore_scenario


@pytest.mark.xfail(
    reason="a restored control log awaits no node that joined after the copy",
    raises=AssertionError,
)
def test_copy_from_before_the_later_nodes_joined_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        for node_id in (2, 3):
            scenario.cluster.run_command("drain-node", node_id)
        scenario.stop_with_all_nodes_up()
        scenario.launch_servers({0, 1})
        scenario.cluster.wait_for_status(
            lambda status: all(node["state"] == "down" for node in status["processes"][2:4])
        )
        for node_id in (2, 3):
            scenario.cluster.run_command("remove-node", node_id)
            shutil.rmtree(scenario.cluster.directory / f"node{node_id}")
            (scenario.cluster.directory / f"node{node_id}").mkdir()
        scenario.cluster.kill_servers()
        scenario.copy_directories()
        scenario.commit_on_nodes({2, 3})
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({0, 1})


@pytest.mark.xfail(
    reason="a restored control log of 0.2.0 awaits no drained node, and tolerates one missing host",
    raises=AssertionError,
)
def test_copy_of_version_0_2_0_from_during_a_drain_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.cluster.run_command("drain-node", 3)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        for directory in scenario.directories:
            (directory.with_suffix(".copy") / "INODE").unlink()
        scenario.commit_on_nodes({2, 3}, drained_ids={3})
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({0, 1})
