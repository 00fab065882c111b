"""Faults against the processes and directories of a local cluster.

Each fault starts and ends with every process up. Kills and pauses also hit a cluster that is still
repairing, but a fault that destroys data first waits for full replication.
"""

import functools
import random
import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from cluster_under_test import ClusterUnderTest, Process
from coordinator_faults import DAMAGE_KINDS, interrupt_rejoins
from disk_faults import (
    BLOCKED_REQUEST_MESSAGE,
    copy_directory,
    destroy_sectors,
    flip_bits,
    hang_disk,
    hide_directories,
    restore_directory,
)
from local_cluster import TIMEOUT_SECONDS, wait_until

NO_DISK_CAPS = ("--disk-bandwidth=0", "--disk-iops=0")

# The cluster must go on saving and answering batches without one of these.
_TOLERATED_TARGETS = ("node", "gateway", "active-coordinator", "etcd", "host")
_TARGETS = (*_TOLERATED_TARGETS, "subset", "everything")
_MAX_FAULT_SECONDS = 5
_MAX_ACTIVITY_WAIT_SECONDS = 15
_MAX_SLOW_DISK_SECONDS = 25
_MAX_BACKFILL_KILL_COUNT = 3


class FaultInjector:
    def __init__(
        self,
        cluster: ClusterUnderTest,
        seed: int,
        requires_activity: bool = True,
        disk_caps: Sequence[str] = NO_DISK_CAPS,
    ) -> None:
        """Without `requires_activity`, a fault waits only briefly for its activity.

        `disk_caps` are the cluster's options, which the end of a slow disk restores.
        """
        self._disk_caps = disk_caps
        self._requires_activity = requires_activity
        self._cluster = cluster
        self._random = random.Random(seed)
        # `status` does not show damage that is not yet found, so these hosts stay the only ones
        # to lose data until they are wiped.
        self._damaged_hosts: list[str] = []
        self._was_fully_replicated = True
        self._activity: str | None = None
        self.faults: dict[str, Callable[[], None]] = {
            **{f"kill-{name}": functools.partial(self._kill, name) for name in _TARGETS},
            **{f"pause-{name}": functools.partial(self._pause, name) for name in _TARGETS},
            "wipe-hosts": self._wipe_hosts,
            "wipe-host-during-outage": functools.partial(self._wipe_hosts, is_outage=True),
            "roll-back-hosts": self._roll_back_hosts,
            "roll-back-host-during-outage": functools.partial(
                self._roll_back_hosts, is_outage=True
            ),
            "flip-bits": functools.partial(self._damage_files, flip_bits),
            "read-errors": functools.partial(self._damage_files, destroy_sectors),
            "hang-disk": functools.partial(self._hang_disk, cluster.wait_for_commits),
            "hang-disk-until-results": functools.partial(
                self._hang_disk, cluster.wait_for_progress
            ),
            "missing-mount": self._omit_mount,
            "missing-mount-after-host-loss": functools.partial(
                self._omit_mount, has_host_loss=True
            ),
            "interrupt-backfill": self._interrupt_backfill,
            **{
                f"rejoin-{kind}": functools.partial(interrupt_rejoins, cluster, self._random, kind)
                for kind in DAMAGE_KINDS
            },
            "slow-disk": self._slow_disk,
            "rolling-restart": self._restart_hosts,
        }

    def inject_fault(self, name: str, activity: str | None = None) -> None:
        """With `activity`, which is in EXTRA_LOADS, the fault starts while that is in progress."""
        self._activity = activity
        self._cluster.context.record_note(f"faults {name}")
        self._log(name, [])
        if not name.startswith(("kill", "pause")):
            self._cluster.wait_for_repair()
        self._was_fully_replicated = self._cluster.is_fully_replicated()
        self.faults[name]()
        self._cluster.wait_until_down([])
        self._cluster.wait_for_progress()

    def _log(self, action: str, processes: list[Process]) -> None:
        print(time.strftime("%T"), action, *processes, flush=True)

    def _wait_for_activity(self) -> None:
        if self._activity:
            timeout = TIMEOUT_SECONDS if self._requires_activity else _MAX_ACTIVITY_WAIT_SECONDS
            has_started = self._cluster.wait_for_activity(self._activity, timeout)
            assert has_started or not self._requires_activity, f"no {self._activity} has started"
        if self._activity in ("burst", "export"):
            time.sleep(self._random.uniform(0, 1))
        for activity in sorted(self._cluster.context.activities):
            self._cluster.context.record_note(f"faults during {activity}")
            self._log(f"  during {activity}", [])

    def _select_processes(self, target: str) -> list[Process]:
        processes = self._cluster.list_processes()
        match target:
            case "everything":
                return processes
            case "subset":
                return self._random.sample(processes, self._random.randint(2, 6))
            case "host":
                host = self._random.choice(processes).host
                return [process for process in processes if process.host == host]
            case "active-coordinator":
                return [process for process in processes if process.state == "active"]
        return [self._random.choice([process for process in processes if process.role == target])]

    def _hold_fault(self, target: str) -> None:
        """Some faults end before a timeout detects them."""
        seconds = self._random.uniform(0, _MAX_FAULT_SECONDS)
        time.sleep(seconds)
        if target in _TOLERATED_TARGETS and self._was_fully_replicated and seconds > 1:
            self._cluster.wait_for_progress()

    def _kill(self, target: str) -> None:
        processes = self._select_processes(target)
        self._wait_for_activity()
        self._log("  SIGKILL", processes)
        self._cluster.kill_processes(processes)
        self._hold_fault(target)
        self._cluster.restart_processes()

    def _pause(self, target: str) -> None:
        processes = self._select_processes(target)
        self._wait_for_activity()
        self._log("  SIGSTOP", processes)
        with self._cluster.pause_processes(processes):
            self._hold_fault(target)

    def _slow_disk(self) -> None:
        (node,) = self._select_processes("node")
        self._wait_for_activity()
        self._log("  slows:", [node])
        node = self._cluster.restart_with_slow_disk(node)
        time.sleep(self._random.uniform(0, _MAX_SLOW_DISK_SECONDS))
        if any(process.get("is_slow") for process in self._cluster.get_status()["processes"]):
            self._cluster.context.record_note("slow disks detected")
        self._cluster.kill_processes([node])
        self._cluster.restart_processes(*self._disk_caps)

    def _hang_disk(self, wait_for_service: Callable[[], None]) -> None:
        """The node still sends heartbeats. Its blocked requests complete, or it is killed."""
        cluster = self._cluster
        (node,) = self._select_processes("node")
        self._wait_for_activity()
        self._log("  hangs:", [node])
        count_blocked_requests = functools.partial(
            cluster.count_log_messages, node, BLOCKED_REQUEST_MESSAGE
        )
        initial_count = count_blocked_requests()
        with hang_disk(node.directory):
            wait_until(lambda: count_blocked_requests() > initial_count, cluster.get_status)
            time.sleep(self._random.uniform(0, _MAX_FAULT_SECONDS))
            wait_for_service()
            if self._random.random() < 0.5:
                cluster.kill_processes([node])
        cluster.restart_processes()

    def _restart_hosts(self) -> None:
        self._wait_for_activity()
        self._cluster.run_rolling_restart()

    def _select_data_loss(self) -> tuple[list[Process], list[Path]]:
        """Selects replication_factor - 1 hosts, and their directories with one coordinator's."""
        processes = self._cluster.list_processes()
        if not self._damaged_hosts:
            hosts = sorted({process.host for process in processes})
            count = self._cluster.get_status()["replication_factor"] - 1
            self._damaged_hosts = self._random.sample(hosts, count)
        processes = [process for process in processes if process.host in self._damaged_hosts]
        nodes = [process.directory for process in processes if process.role == "node"]
        coordinators = [process.directory for process in processes if process.role == "coordinator"]
        return processes, nodes + coordinators[:1]

    def _kill_hosts(self, processes: list[Process], is_outage: bool) -> None:
        killed_processes = self._cluster.list_processes() if is_outage else processes
        self._wait_for_activity()
        self._log("  loses data:", processes)
        self._cluster.kill_processes(killed_processes)

    def _wipe_hosts(self, is_outage: bool = False) -> None:
        processes, directories = self._select_data_loss()
        self._kill_hosts(processes, is_outage)
        for directory in directories:
            shutil.rmtree(directory)
        self._damaged_hosts = []
        self._hold_fault("subset")
        self._cluster.restart_processes()

    def _roll_back_hosts(self, is_outage: bool = False) -> None:
        had_damage = bool(self._damaged_hosts)
        processes, directories = self._select_data_loss()
        with self._cluster.pause_processes(processes):
            for directory in directories:
                copy_directory(directory, directory.with_suffix(".old"))
        self._hold_fault("host")
        self._cluster.wait_for_repair()
        self._kill_hosts(self._select_data_loss()[0], is_outage)
        for directory in directories:
            restore_directory(directory.with_suffix(".old"), directory)
        if not had_damage:
            self._damaged_hosts = []
        self._cluster.restart_processes()

    def _interrupt_backfill(self) -> None:
        """Wipes nodes, and kills them again and again while they are refilled."""
        nodes = [process for process in self._select_data_loss()[0] if process.role == "node"]
        self._wait_for_activity()
        self._log("  loses data, and is killed:", nodes)
        self._cluster.kill_directory_owners(nodes)
        for node in nodes:
            shutil.rmtree(node.directory)
        self._damaged_hosts = []
        for _ in range(self._random.randint(1, _MAX_BACKFILL_KILL_COUNT)):
            self._run_briefly(nodes)
        self._cluster.restart_processes()

    def _run_briefly(self, nodes: list[Process]) -> None:
        self._cluster.launch_processes(nodes)
        time.sleep(self._random.uniform(1, _MAX_FAULT_SECONDS))
        self._cluster.kill_directory_owners(nodes)

    def _omit_mount(self, has_host_loss: bool = False) -> None:
        """Starts a host's nodes on empty directories, and then on their own ones again.

        With `has_host_loss`, those directories hold the last copies of some data.
        """
        had_damage = bool(self._damaged_hosts)
        processes, directories = self._select_data_loss()
        nodes = [process for process in processes if process.role == "node"]
        if has_host_loss:
            all_nodes = self._cluster.list_processes("node")
            others = [node for node in all_nodes if node.host not in self._damaged_hosts]
            host = self._random.choice(others).host
            nodes = [node for node in others if node.host == host]
            self._kill_hosts(processes, is_outage=False)
            for directory in directories:
                shutil.rmtree(directory)
            time.sleep(self._random.uniform(0, _MAX_FAULT_SECONDS))
        else:
            self._wait_for_activity()
        self._log("  starts without its mount:", nodes)
        self._cluster.kill_directory_owners(nodes)
        with hide_directories([node.directory for node in nodes]):
            self._run_briefly(nodes)
        if has_host_loss or not had_damage:
            self._damaged_hosts = []
        self._cluster.restart_processes()

    def _damage_files(self, damage_directory: Callable[[Path, random.Random], None]) -> None:
        """Damages running nodes, and then restarts them, so that recovery reads damage too."""
        nodes = [process for process in self._select_data_loss()[0] if process.role == "node"]
        self._wait_for_activity()
        self._log("  damages:", nodes)
        for node in nodes:
            damage_directory(node.directory, self._random)
        self._hold_fault("host")
        self._cluster.kill_processes(nodes)
        self._cluster.restart_processes()
