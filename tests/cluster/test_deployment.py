"""`buftree deploy`. Each machine of a running cluster is one loopback address."""

import configparser
import json
import random
import shlex
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from checked_load import run_checked_load
from control_loss import check_recovered_table, lose_etcd_under_load
from local_cluster import (
    BINARY,
    REPOSITORY,
    LocalCluster,
    ProcessHandle,
    run_buftree,
    wait_for_exits,
    wait_until,
)
from monitor_client import fetch_metrics

import buftree

EXAMPLE_PATH = REPOSITORY / "examples/cluster.toml"
EXAMPLE = EXAMPLE_PATH.read_text()


class Deployment:
    """Three machines with two nodes each, and TLS."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.path = directory / "cluster.toml"
        self.subnet = f"127.{random.randrange(2, 255)}.{random.randrange(256)}"
        self.reader_credentials = directory / "secrets/clients/reader"
        self.path.write_text(f"""
            version = 1
            directory = "{directory}/{{machine}}"
            credentials = "{directory}/secrets/hosts/{{machine}}"
            [coordinators]
            machines = "{self.subnet}.[1-3]"
            memory = "128MiB"
            min-move-bytes = "32KiB"
            [monitors]
            machines = "{self.subnet}.1"
            client-credentials = "{self.reader_credentials}"
            [[gateways]]
            machines = "{self.subnet}.[1-2]"
            memory = "128MiB"
            [[nodes]]
            machines = "{self.subnet}.[1-3]"
            directories = "{directory}/{{machine}}/disk[0-1]"
            memory = "128MiB"
        """)

    def run(self, command: str, *arguments: object, expected_exit_code: int = 0) -> str:
        process = run_buftree(
            "deploy", command, self.path, *arguments, expected_exit_code=expected_exit_code
        )
        return process.stderr if expected_exit_code else process.stdout

    def append_text(self, text: str) -> None:
        self.path.write_text(self.path.read_text() + text)

    def start_machine(self, machine: str) -> str:
        run_buftree("credentials", "--dir", self.directory / "secrets", "--host", machine)
        return self.run("start", "--machine", machine)

    def create_cluster(self) -> list[str]:
        """Returns the machines."""
        machines = self.run("machines").split()
        for machine in machines:
            self.start_machine(machine)
        run_buftree("cluster", "init", "--file", self.path, "--machine", machines[0])
        return machines

    def run_client(self, *arguments: object) -> str:
        credentials = self.directory / "secrets/clients/writer"
        cluster = self.run("gateways").strip()
        return run_buftree(*arguments, "--credentials", credentials, cluster=cluster).stdout

    def connect(self, **options: Any) -> buftree.Client:
        credentials = self.directory / "secrets/clients/writer"
        return buftree.connect(self.run("gateways").strip(), credentials=credentials, **options)

    def get_processes(self) -> dict[str, dict[str, object]]:
        status = json.loads(self.run_client("status", "--wait", "--json"))
        return {f"{process['role']}{process['id']}": process for process in status["processes"]}


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    deployment = Deployment(tmp_path)
    yield deployment
    for line in deployment.run("show").splitlines()[1:]:
        deployment.run("stop", "--machine", line.split()[0])


def test_start_creates_no_cluster_and_names_the_command(deployment: Deployment) -> None:
    outputs = [deployment.start_machine(machine) for machine in deployment.run("machines").split()]
    assert "buftree cluster init" in deployment.run_client("status", "--retry-timeout=4m")
    command = shlex.split(outputs[0].partition("run once: buftree ")[2])
    assert command[:2] == ["cluster", "init"]
    run_buftree(*command)
    wait_until(lambda: len(deployment.get_processes()) == 11, deployment.get_processes)
    assert "nothing was changed" in run_buftree(*command, expected_exit_code=2).stderr
    assert "cluster init" not in deployment.run("start", "--machine", command[-1])


def test_life_cycle_under_load(deployment: Deployment) -> None:
    machines = deployment.create_cluster()
    wait_until(lambda: len(deployment.get_processes()) == 11, deployment.get_processes)
    assert "is running" in deployment.run("start", "--machine", machines[0])
    processes = deployment.get_processes()
    assert processes["node3"]["host"] == machines[1]
    assert processes["node3"]["data_directory"].endswith(f"/{machines[1]}/disk1/node3")
    metrics = fetch_metrics(f"https://{machines[0]}:9815", deployment.reader_credentials)
    assert metrics["buftree_up"] == {"": 1}

    with deployment.connect() as client, run_checked_load(client):
        script = '"$0" deploy stop "$1" --machine "$2" && "$0" deploy start "$1" --machine "$2"'
        command = ["sh", "-c", script, BINARY, deployment.path, "{machine}"]
        deployment.run("restart", "--credentials", deployment.reader_credentials, "--", *command)
        for name, process in deployment.get_processes().items():
            assert process["pid"] != processes[name]["pid"]

        new_machine = f"{deployment.subnet}.4"
        deployment.append_text(f'[[nodes]]\nmachines = "{new_machine}"\nfirst-id = 6\n')
        deployment.append_text('memory = "128MiB"\n')
        deployment.start_machine(new_machine)
        wait_until(
            lambda: (
                deployment.get_processes().get("node6", {}).get("counters", {}).get("stored_bytes")
            ),
            deployment.get_processes,
        )

        deployment.run_client("drain-node", "--host", new_machine)
        deployment.append_text("removed-ids = [6]\n")
        deployment.run("stop", "--machine", new_machine)
        deployment.run_client("remove-node", "--host", new_machine)
        assert deployment.get_processes().keys() == processes.keys()
        assert deployment.run("machines").split() == machines

    # Neither a failed command nor one without effect lets the restart go on.
    options = ["--credentials", deployment.reader_credentials, "--from", machines[1]]
    error = deployment.run("restart", *options, "--", "false", "{machine}", expected_exit_code=1)
    assert f"stopped at {machines[1]} (1 of 2): `false {machines[1]}` failed" in error
    error = deployment.run(
        "restart", *options, "--timeout=2s", "--", "true", "{machine}", expected_exit_code=3
    )
    assert "(1 of 2)" in error


def test_recovery_after_the_loss_of_every_etcd_directory(deployment: Deployment) -> None:
    machines = deployment.create_cluster()
    wait_until(lambda: len(deployment.get_processes()) == 11, deployment.get_processes)
    assert "intact" in deployment.run("recover", "--machine", machines[0], expected_exit_code=2)
    processes = [
        ProcessHandle(int(str(process["pid"]))) for process in deployment.get_processes().values()
    ]

    def lose_etcd() -> None:
        for machine in machines:
            directory = LocalCluster(deployment.directory / machine)
            directory.kill_processes(directory.find_pids("coordinator"))
        for path in deployment.directory.glob("*/coordinator[0-2]"):
            shutil.rmtree(path)

    with deployment.connect(retry_timeout=5) as client:
        sequences = lose_etcd_under_load(client, lose_etcd)
    for machine in machines:
        deployment.run("start", "--machine", machine)
    recovery = json.loads(deployment.run("recover", "--machine", machines[0], "--json"))

    # As a service manager would, start the nodes and gateways again once they have exited.
    wait_for_exits(processes)
    for machine in machines:
        deployment.run("start", "--machine", machine)
    deployment.run_client("status", "--wait")
    with deployment.connect(retry_timeout=10) as client:
        check_recovered_table(client, recovery, sequences)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("[[gateways]]", "[[gateways]]\nport = 7300"),
        ("version = 1", 'version = 1\nlisten = "127.0.0.1"'),
        ("disk[0-1]", "volume[0-1]"),
        ('/{machine}"', '/{machine}/moved"'),
        ('/{machine}"', '/{machine}/moved"\nlisten = "127.0.0.1"'),
        ('.[1-2]"', '.2"'),
    ],
)
def test_stop_finds_processes_after_an_edit(deployment: Deployment, old: str, new: str) -> None:
    machine = f"{deployment.subnet}.1"
    deployment.start_machine(machine)
    processes = LocalCluster(deployment.directory)
    assert len(processes.find_pids()) == 5
    deployment.path.write_text(deployment.path.read_text().replace(old, new, 1))
    deployment.run("stop", "--machine", machine)
    remaining_pids = processes.find_pids()
    processes.kill_processes(remaining_pids)
    assert remaining_pids == []


def test_stop_leaves_another_cluster_with_the_same_addresses(deployment: Deployment) -> None:
    machine = f"{deployment.subnet}.1"
    deployment.start_machine(machine)
    processes = LocalCluster(deployment.directory)
    pids = sorted(processes.find_pids())
    assert len(pids) == 5
    other_path = deployment.directory / "other.toml"
    text = deployment.path.read_text()
    other_path.write_text(
        text.replace(f"{deployment.directory}/", f"{deployment.directory}/other/")
    )
    run_buftree("deploy", "stop", other_path, "--machine", machine)
    assert sorted(processes.find_pids()) == pids


def test_stop_leaves_a_gateway_that_it_did_not_start(deployment: Deployment) -> None:
    machine = f"{deployment.subnet}.1"
    deployment.start_machine(machine)
    processes = LocalCluster(deployment.directory)
    command_lines = (Path(f"/proc/{pid}/cmdline").read_text() for pid in processes.find_pids())
    (command_line,) = (line for line in command_lines if "\0gateway\0" in line)
    deployment.run("stop", "--machine", machine)
    with subprocess.Popen(command_line.split("\0")[:-1], stderr=subprocess.DEVNULL) as gateway:
        try:
            wait_until(lambda: gateway.pid in processes.find_pids(), gateway.poll)
            deployment.run("stop", "--machine", machine)
            assert gateway.poll() is None
        finally:
            gateway.kill()


def test_stop_finds_a_gateway_through_a_symbolic_link_after_a_log_rotation(
    deployment: Deployment,
) -> None:
    machine = f"{deployment.subnet}.1"
    deployment.start_machine(machine)
    (log_path,) = deployment.directory.rglob("gateway*.log")
    log_path.rename(log_path.with_suffix(".old"))
    processes = LocalCluster(deployment.directory)
    link_path = deployment.path.with_name("link.toml")
    link_path.symlink_to(deployment.path)
    run_buftree("deploy", "stop", link_path, "--machine", machine)
    assert processes.find_pids() == []


def test_start_reports_why_a_process_exits(deployment: Deployment) -> None:
    error = deployment.run("start", "--machine", f"{deployment.subnet}.3", expected_exit_code=1)
    assert "coordinator2 exited while starting" in error
    assert "secrets/hosts" in error


def test_renumbered_nodes_are_not_started(deployment: Deployment) -> None:
    machine = f"{deployment.subnet}.2"
    (deployment.directory / machine / "disk0/node4").mkdir(parents=True)
    for command in (["start"], ["systemd", "--output", deployment.directory / "units"]):
        error = deployment.run(*command, "--machine", machine, expected_exit_code=2)
        assert "disk0/node4 exists, but the cluster file does not put node4 there" in error


def _write_units(directory: Path, text: str, machine: str) -> dict[str, configparser.ConfigParser]:
    (directory / "cluster.toml").write_text(text)
    options = ["--machine", machine, "--output", directory / "units"]
    run_buftree("deploy", "systemd", directory / "cluster.toml", *options)
    units = {}
    for path in (directory / "units").glob("buftree*"):
        units[path.name] = configparser.ConfigParser(strict=False, interpolation=None)
        units[path.name].read(path)
    return units


def test_example_has_1000_nodes(tmp_path: Path) -> None:
    lines = run_buftree("deploy", "show", EXAMPLE_PATH).stdout.splitlines()
    assert len(lines) == 251
    assert lines[-1].split()[2:] == [
        "50",
        "GiB",
        "node996",
        "node997",
        "node998",
        "node999",
        "gateway249",
    ]

    units = _write_units(tmp_path, 'listen = "0.0.0.0"\n' + EXAMPLE, "db100")
    assert len(units) == 7
    service = units["buftree-node402.service"]["Service"]
    assert service["MemoryMax"] == "15616M"
    assert service["ReadWritePaths"] == '"-/mnt/disk2/buftree/node402"'
    assert shlex.split(service["ExecStart"]) == [
        *(f":{BINARY}", "node", "--dir=/mnt/disk2/buftree/node402", "--listen=0.0.0.0:7102"),
        *("--advertise=db100:7102", "--id=402", "--host=db100", f"--memory={12 << 30}"),
        *("--coordinators=db000:7000,db100:7000,db200:7000", "--credentials=/etc/buftree/db100"),
    ]
    assert "--group-size=25" in units["buftree-coordinator1.service"]["Service"]["ExecStart"]


def test_units_follow_the_file(tmp_path: Path) -> None:
    (tmp_path / "units").mkdir()
    (tmp_path / "units/buftree-backup.service").write_text("[Unit]\n")
    racks = '[failure-domains]\na = "db[000-099]"\nb = "db[100-199]"\nc = "db[200-249]"\n'
    assert "buftree-node5.service" in _write_units(tmp_path, EXAMPLE, "db001")
    text = EXAMPLE.replace("[[nodes]]", "[[nodes]]\nremoved-ids = [5]\ndisk-iops = 200") + racks
    units = _write_units(tmp_path, text, "db001")
    assert "buftree-node5.service" not in units
    assert "buftree-backup.service" in units
    arguments = shlex.split(units["buftree-node6.service"]["Service"]["ExecStart"])
    assert {"--id=6", "--host=a", "--disk-iops=200"} <= set(arguments)


def test_service_outlasts_credentials_that_are_mounted_late(tmp_path: Path) -> None:
    _write_units(tmp_path, EXAMPLE, "db001")
    unit = (tmp_path / "units/buftree-node5.service").read_text()
    assert 'RequiresMountsFor="/etc/buftree/db001"\n' in unit
    assert "RestartPreventExitStatus=2\n" in unit

    (tmp_path / "mount_point").mkdir()
    for role in ("coordinator", "node", "gateway"):
        for name in ("missing", "mount_point"):
            options = ["--id=0", "--coordinators=127.0.0.1:1", f"--credentials={tmp_path / name}"]
            process = run_buftree(role, *options, "--dir", tmp_path / role, expected_exit_code=1)
            assert f"{name}/ca.pem" in process.stderr


def test_service_outlasts_credentials_that_are_being_copied(tmp_path: Path) -> None:
    secrets = tmp_path / "secrets"
    run_buftree("credentials", "--dir", secrets)
    host, client = secrets / "hosts/localhost", secrets / "clients/reader"
    gateway = ["gateway", "--id=0", "--coordinators=127.0.0.1:1", f"--credentials={host}"]
    gateway += ["--dir", str(tmp_path / "gateway")]
    monitor = ["monitor", "--cluster=127.0.0.1:1", "--listen=127.0.0.1:0"]
    for arguments, paths in (
        (gateway, [host / name for name in ("ca.pem", "cert.pem", "key.pem", "tokens.json")]),
        ([*monitor, f"--credentials={client}"], [client / "ca.pem", client / "token"]),
    ):
        for path in paths:
            contents = path.read_bytes()
            path.write_bytes(b"")
            assert f"{path} is empty" in run_buftree(*arguments, expected_exit_code=1).stderr
            path.write_bytes(b"not a credential\n")
            run_buftree(*arguments, expected_exit_code=2)
            path.write_bytes(contents)

    run_buftree(*monitor, f"--credentials={tmp_path / 'missing'}", expected_exit_code=1)
    for directory in (secrets, host):
        run_buftree(*monitor, f"--credentials={directory}", expected_exit_code=2)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units_and_keeps_paths_as_text(tmp_path: Path) -> None:
    directory = '/mnt/a b%n$HOME;"\\'
    _write_units(tmp_path, f"directory = '{directory}'\n" + EXAMPLE, "db000")
    command = ["systemd-analyze", "verify", "--man=no", *(tmp_path / "units").iterdir()]
    process = subprocess.run(command, capture_output=True, text=True)
    assert (process.returncode, process.stderr) == (0, "")

    # At this level, systemd prints the units as it has parsed them.
    dump = subprocess.check_output(
        ["env", "SYSTEMD_LOG_LEVEL=debug", *command], text=True, stderr=subprocess.DEVNULL
    )
    assert f"ReadWritePaths: -{directory}/coordinator0\n" in dump
    assert f"RequiresMountsFor: {directory}/coordinator0 " in dump
    assert r'"--dir=/mnt/a b%n\$HOME;\"\\/coordinator0"' in dump


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("version = 1", "version = 2", ":2: version must be an integer from 1 to 1"),
        ("version = 1", "version = 1\nnode = 4", ":3: node is not a known key"),
        ("version = 1", "version = 1\nuser = 'a b'", "user has 'a b'"),
        ("version = 1", "version = ", "cluster.toml:2: "),
        ("version = 1", "version = 1\ninsecure = true", "exclude each other"),
        ('credentials = "/etc/buftree/{machine}"', "", "credentials or insecure = true"),
        ("/mnt/disk[0-3]", "disk", "'disk/buftree', which is not absolute"),
        ("/mnt/disk[0-3]", "/mnt/\\nExecStart=", "without control characters"),
        ("[0-3]", "[3-0]", "starts no range"),
        ("[0-3]", "[0-3", "starts no range"),
        ("[0-3]", "[0-4294967295]", "more than 10000 names"),
        ("[0-3]", "[0-99]", "gives 25000 nodes"),
        ('"db100"', '"db100; reboot"', "a name consists of"),
        ('"db100", ', "", "exactly 3 coordinators"),
        ('"db100"', '"db000"', "port 7000, which belongs to coordinator0"),
        ('"12GiB"', '"12 gigs"', "memory is not valid"),
        ('memory = "12GiB"', "", ":9: memory is required"),
        ("[[nodes]]", "[[nodes]]\nport = 7198", "belongs to node2"),
        ("[[nodes]]", "[[nodes]]\nport = 65534", "port 65536, which does not exist"),
        ("[[nodes]]", "[[nodes]]\ndisk_iops = 200", ":10: disk_iops is not valid here"),
        ("[[nodes]]", "[[nodes]]\nremoved-ids = [1000]", "this table defines 0 to 999"),
        ("[monitors]", "[[nodes]]\nmemory = '1GiB'", "earlier tables define 1000 nodes"),
        ("[coordinators]", "[failure-domains]\na = 'db000'\n[coordinators]", "db100, which"),
        (
            "[coordinators]",
            "[failure-domains]\na = 'db[000-249]'\n[coordinators]",
            "coordinators must be in at least 3 failure domains, but are in 1",
        ),
    ],
)
def test_invalid_file(tmp_path: Path, old: str, new: str, expected_message: str) -> None:
    path = tmp_path / "cluster.toml"
    path.write_text(EXAMPLE.replace(old, new, 1))
    assert expected_message in run_buftree("deploy", "show", path, expected_exit_code=2).stderr
