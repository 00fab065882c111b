"""Old copies of the coordinators' directories must not issue a sequence number again."""

import shutil
import subprocess
from pathlib import Path

from restored_coordinators import open_restore_scenario


def test_copy_from_before_the_upgrade_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        # Version 0.2.0 did not write it.
        for directory in scenario.directories:
            (directory.with_suffix(".copy") / "INODE").unlink()
        scenario.commit_on_nodes({0, 3})
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({1, 2})


def test_upgrade_serves_without_one_host_and_its_copy_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        # Version 0.2.0 did not write it.
        for directory in scenario.directories:
            (directory / "INODE").unlink()
        scenario.copy_directories()
        node_directory = scenario.cluster.directory / "node1"
        shutil.copytree(node_directory, tmp_path / "node1")
        scenario.commit_on_nodes({0, 1, 3})
        shutil.rmtree(node_directory)
        (tmp_path / "node1").rename(node_directory)
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({1, 2})


def test_copy_from_before_a_node_became_active_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.run_command("drain-node", 3)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.commit_on_nodes({0, 3}, drained_ids={3})
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({1, 2})
        scenario.launch_servers({0, 1, 2})
        cluster.wait_for_status(lambda status: status["is_halted"])


def test_copy_from_before_the_later_nodes_is_refused(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        for node_id in (2, 3):
            scenario.cluster.run_command("drain-node", node_id)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.commit_on_nodes({2, 3}, drained_ids={2, 3})
        scenario.restore_directories()
        scenario.launch_servers({0, 1})
        assert scenario.submit_batch() is None, "a sequence number was issued twice"
        scenario.cluster.kill_servers()
        # The evidence of the restore outlasts a restart.
        scenario.assert_refusal_on_nodes({0, 1})


def test_members_rebuilt_from_a_copy_are_refused_after_a_restart(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.run_command("drain-node", 3)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        scenario.commit_on_nodes({0, 3}, drained_ids={3})
        scenario.restore_directories()
        for directory in scenario.directories[1:]:
            shutil.rmtree(directory)
            directory.mkdir()
        scenario.launch_servers({1, 2}, survivor_id=0)
        # The file is removed once all members vote.
        while (scenario.directories[0] / "SURVIVOR").exists():
            cluster.sleep_before_retry()
        cluster.kill_servers()
        scenario.assert_refusal_on_nodes({1, 2})


def test_copy_from_an_interrupted_start_is_refused_in_place(tmp_path: Path) -> None:
    with open_restore_scenario(tmp_path) as scenario:
        scenario.stop_with_all_nodes_up()
        # A start of etcd removes the last change time until the member is verified.
        for directory in scenario.directories:
            record = (directory / "INODE").read_text()
            (directory / "INODE").write_text(record[: record.rindex(" ") + 1])
        scenario.copy_directories()
        scenario.commit_on_nodes({0, 3})
        scenario.restore_directories(is_in_place=True)
        scenario.assert_refusal_on_nodes({1, 2})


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
        node_directory = scenario.cluster.directory / "node3"
        shutil.rmtree(node_directory)
        node_directory.mkdir()
        scenario.launch_servers({0, 1, 2, 3})
        scenario.wait_for_commit()
