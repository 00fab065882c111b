"""Old copies of the coordinators' directories serve no data and repeat no sequence number."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from restored_coordinators import Refusal, clear_directory, open_restore_scenario


@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("node_state", ["old", "empty"])
def test_copy_is_refused_although_no_running_node_has_seen_a_later_entry(
    tmp_path: Path, is_in_place: bool, node_state: str
) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        shutil.copytree(scenario.get_node_directory(1), tmp_path / "node1")
        scenario.commit_on_nodes({0, 1, 3})
        clear_directory(scenario.get_node_directory(1))
        if node_state == "old":
            (tmp_path / "node1").replace(scenario.get_node_directory(1))
        clear_directory(scenario.get_node_directory(3))
        scenario.restore_directories(is_in_place)
        scenario.assert_refusal_on_nodes({1, 2, 3}, Refusal.UNVERIFIED)


def test_copy_from_during_a_drain_halts_and_is_recovered(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.run_command("drain-node", 3)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.launch_servers({0, 1, 3})
        cluster.run_command("drain-node", 3, "--cancel", "--retry-timeout=40s")
        sequence = scenario.wait_for_commit()
        cluster.kill_servers()
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({2}, Refusal.UNVERIFIED)
        scenario.assert_refusal_on_nodes({1, 2}, Refusal.HALTED)
        recovery = json.loads(cluster.run_command("cluster", "recover", "--json"))
        assert scenario.wait_for_commit() >= recovery["next_sequence"] > sequence


@pytest.mark.parametrize("drained_ids", [{3}, {2, 3}])
def test_nothing_is_committed_on_nodes_that_a_copy_would_not_await(
    tmp_path: Path, drained_ids: set[int]
) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        for node_id in drained_ids:
            scenario.cluster.run_command("drain-node", node_id)
        scenario.stop_with_all_nodes_up()
        scenario.launch_servers({2, 3})
        for node_id in drained_ids:
            scenario.cluster.try_command("drain-node", node_id, "--cancel", "--retry-timeout=20s")
        assert scenario.submit_batch(retry_seconds=40) is Refusal.UNVERIFIED


@pytest.mark.parametrize("are_nodes_new", [False, True])
def test_copy_from_before_the_later_nodes_is_refused(tmp_path: Path, are_nodes_new: bool) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        for node_id in (2, 3):
            cluster.run_command("drain-node", node_id)
        scenario.stop_with_all_nodes_up()
        if are_nodes_new:
            scenario.launch_servers({0, 1})
            cluster.wait_for_status(
                lambda status: all(node["state"] == "down" for node in status["processes"][2:4])
            )
            for node_id in (2, 3):
                cluster.run_command("remove-node", node_id)
                clear_directory(scenario.get_node_directory(node_id))
            cluster.kill_servers()
        scenario.copy_directories()

        scenario.launch_servers({0, 1, 2, 3})
        cluster.wait_for_status(
            lambda status: sum(item["role"] == "node" for item in status["processes"]) == 4
        )
        for node_id in () if are_nodes_new else (2, 3):
            cluster.run_command("drain-node", node_id, "--cancel", "--retry-timeout=40s")
        for node_id in (0, 1):
            cluster.run_command("drain-node", node_id, "--retry-timeout=40s")
        cluster.kill_servers()
        scenario.commit_on_nodes({2, 3})

        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({0, 1}, Refusal.HALTED)
        # The refusal outlasts a restart.
        scenario.assert_refusal_on_nodes({0, 1}, Refusal.HALTED)


def test_members_rebuilt_from_a_copy_are_refused_after_a_restart(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.run_command("drain-node", 3)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.commit_on_nodes({0, 1, 3}, drained_ids={3})
        scenario.restore_directories()
        for directory in scenario.directories[1:]:
            clear_directory(directory)
        scenario.launch_servers({2}, survivor_id=0)
        # The file is removed once all members vote.
        while (scenario.directories[0] / "SURVIVOR").exists():
            cluster.sleep_before_retry()
        cluster.kill_servers()
        scenario.assert_refusal_on_nodes({2}, Refusal.UNVERIFIED)
        scenario.assert_refusal_on_nodes({1, 2}, Refusal.HALTED)


def test_copy_from_an_interrupted_start_is_refused_in_place(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        # The copy ends in a term that nodes 1 and 2 have fenced, and that has not served.
        scenario.launch_servers({1, 2})
        assert scenario.submit_batch() is Refusal.UNVERIFIED
        scenario.cluster.kill_servers()
        scenario.copy_directories()
        shutil.copytree(scenario.get_node_directory(1), tmp_path / "node1")
        scenario.commit_on_nodes({0, 1, 3})
        clear_directory(scenario.get_node_directory(1))
        (tmp_path / "node1").replace(scenario.get_node_directory(1))
        scenario.restore_directories(is_in_place=True)
        scenario.assert_refusal_on_nodes({1, 2}, Refusal.UNVERIFIED)


def test_change_of_mode_keeps_the_tolerance_of_one_lost_host(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        subprocess.run(["chmod", "-R", "go-rwx", *scenario.directories], check=True)
        scenario.commit_on_nodes({0, 1, 2})


def test_current_copy_serves_once_its_nodes_have_started(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.restore_directories()
        clear_directory(scenario.get_node_directory(3))
        scenario.launch_servers({0, 1, 2, 3})
        scenario.wait_for_commit()
