"""Open bugs of copied and restored directories."""

from pathlib import Path

import pytest
from restored_coordinators import open_restore_scenario


@pytest.mark.xfail(
    reason="a restored control log awaits no node that became active after the copy",
    raises=AssertionError,
)
@pytest.mark.parametrize("is_from_version_0_2_0", [False, True])
def test_copy_from_before_the_later_nodes_is_refused(
    tmp_path: Path, is_from_version_0_2_0: bool
) -> None:
    later_node_ids = [3] if is_from_version_0_2_0 else [2, 3]
    with open_restore_scenario(tmp_path) as scenario:
        for node_id in later_node_ids:
            scenario.cluster.run_command("drain-node", node_id)
        scenario.stop_with_all_nodes_up()
        scenario.copy_directories()
        if is_from_version_0_2_0:
            for directory in scenario.directories:
                (directory.with_suffix(".copy") / "INODE").unlink()
        scenario.launch_servers({2, 3})
        for node_id in later_node_ids:
            scenario.cluster.run_command("drain-node", node_id, "--cancel", "--retry-timeout=40s")
        scenario.wait_for_commit()
        scenario.cluster.kill_servers()
        scenario.restore_directories()
        scenario.assert_refusal_on_nodes({0, 1})
