"""`buftree status`, the Prometheus metrics, and the status page in a real browser."""

import contextlib
import copy
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from typing import Any
from urllib.error import HTTPError

import pyarrow as pa
import pytest
from browser import read_texts, wait_for_text
from checked_load import run_checked_load
from local_cluster import (
    BINARY,
    NO_TAKEOVER_OPTION,
    REPOSITORY,
    TIMEOUT_SECONDS,
    LocalCluster,
    run_buftree,
    wait_until,
)
from monitor_client import fetch_metrics, fetch_text, run_monitor
from prometheus_client.parser import text_string_to_metric_families
from pyarrow import flight
from selenium import webdriver
from selenium.webdriver.common.by import By

import buftree

MARKUP = '<img src=x onerror="document.title=1">\\\x1b[2J'
_CERTIFICATE_METRIC = "buftree_process_certificate_lifetime_seconds"
_TABLE_COUNTERS = [
    *("shard_count", "operation_count", "unconfirmed_batch_count", "late_batch_count"),
    "result_delay_microseconds",
]


class LargeClusterMock(flight.FlightServerBase):
    """Answers `status` with a real document whose nodes are multiplied to 1,000."""

    def __init__(self, status: dict[str, Any]) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self.address = f"127.0.0.1:{self.port}"
        template = status["processes"][0]
        self._nodes = [
            copy.deepcopy(template) | {"id": index, "host": f"db{index // 4}", "is_slow": False}
            for index in range(1000)
        ]
        self._nodes[700] |= {"state": "down", "host": MARKUP}
        self._nodes[701]["mode"] = "draining"
        self._nodes[702]["is_slow"] = True
        self._nodes[923]["counters"]["waiting_query_count"] = 123_456
        self._status = status | {
            "is_ready": False,
            "shard_count": 8000,
            "underreplicated_shard_count": 16,
            "hot_ranges": [
                {"id": 3, "table": MARKUP, "stripe_count": 8, "state": "striped"}
                | {"nodes": list(range(20)), "traffic_bytes": 7}
            ],
            "busiest_ranges": [
                {"table": MARKUP, "hot_range_id": None, "traffic_percent": 31.5}
                | {"query_percent": 12, "nodes": [923, 40]}
            ],
            "tables": [
                dict.fromkeys(_TABLE_COUNTERS, 0) | {"table": f"t{index}", "stored_bytes": index}
                for index in range(1000)
            ],
            "processes": self._nodes + [p for p in status["processes"] if p["role"] != "node"],
        }

    def do_action(self, context: object, action: flight.Action) -> list[bytes]:
        for node in self._nodes:
            load = node["id"] % 97 / 100
            node["counters"]["read_busy_microseconds"] = int(time.monotonic() * 1e6 * load)
        return [json.dumps(self._status).encode()]


@pytest.fixture
def large_cluster(cluster: LocalCluster) -> Iterator[str]:
    def has_every_process(status: dict[str, Any]) -> bool:
        return status["is_ready"] and all(
            item["counters"] and item["state"] not in ("down", "joining")
            for item in status["processes"]
        )

    with LargeClusterMock(cluster.wait_for_status(has_every_process)) as mock:
        yield mock.address


@pytest.mark.sanitizer
def test_metrics_follow_the_cluster(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(3, NO_TAKEOVER_OPTION)
    with buftree.connect(cluster.directory) as client:
        client.create_table("numbers", pa.schema({"id": pa.int64()}), ["id"])
        client.submit_many("numbers", [pa.table({"id": [index]}) for index in range(5)])
    cluster.wait_for_status(lambda status: status["round_counts_by_microseconds"])
    cluster.get_node_counters("memory_bytes")
    cluster.run("status", "--wait")

    with run_monitor(cluster.directory) as url:
        metrics = fetch_metrics(url)
        assert metrics["buftree_batches_total"] == metrics["buftree_operations_total"] == {"": 5}
        assert metrics["buftree_table_operations_total"] == {"numbers": 5}
        assert metrics["buftree_process_memory_budget_bytes"]["node2"] == 256 << 20
        assert sum(metrics["buftree_coordinator_active"].values()) == 1
        assert sum(metrics["buftree_coordinator_etcd_voter"].values()) == 3
        round_count = metrics["buftree_round_duration_seconds_count"][""]
        assert metrics["buftree_round_duration_seconds_bucket"]["+Inf"] == round_count > 0
        documented_text = (REPOSITORY / "docs/monitoring.md").read_text()
        undefined_names = set(re.findall(r"buftree_\w+", documented_text)) - set(metrics)
        assert undefined_names == {_CERTIFICATE_METRIC}

        cluster.kill_processes([cluster.get_processes("node")[1]["pid"]])
        # The metric is also 0 while a silent node is "joining".
        cluster.wait_for_status(lambda status: status["processes"][1]["state"] == "down")
        wait_until(lambda: fetch_metrics(url)["buftree_process_up"]["node1"] == 0, lambda: url)
        assert fetch_metrics(url)["buftree_healthy"] == {"": 0}
        assert re.search("^problem +down: node1$", cluster.run("status").stdout, re.MULTILINE)
        error = cluster.run("status", "--wait", "--timeout=0", expected_exit_code=3).stderr
        assert "down: node1" in error

        cluster.stop()
        wait_until(lambda: fetch_metrics(url) == {"buftree_up": {"": 0}}, lambda: url)


def test_waiting_shows_its_reason_on_a_terminal(large_cluster: str) -> None:
    terminal, device = os.openpty()
    command = ["status", "--wait", "--cluster", large_cluster]
    with (
        open(terminal, "rb", buffering=0) as output,
        subprocess.Popen(
            [BINARY, *command, f"--timeout={TIMEOUT_SECONDS}s"], stderr=device
        ) as process,
    ):
        # A read then fails once the process has exited.
        os.close(device)
        try:
            text = b""
            while b"Waiting: down: node700" not in text:
                text += output.read(4096)
        finally:
            process.kill()
    run_buftree(*command, "--timeout=3s", expected_exit_code=3)


def test_plain_monitor_serves_only_loopback_names(cluster: LocalCluster) -> None:
    process = cluster.run("monitor", "--listen=0.0.0.0:0", expected_exit_code=2)
    assert "not a loopback address" in process.stderr
    with run_monitor(cluster.directory) as url:
        assert json.loads(fetch_text(url + "/status.json", Host="localhost:80"))["processes"]
        with pytest.raises(HTTPError, match="403"):
            fetch_text(url + "/status.json", Host="buftree.invalid")
        address = url.removeprefix("http://")
        assert (
            "cannot listen"
            in cluster.run("monitor", "--listen", address, expected_exit_code=1).stderr
        )


def test_secure_monitor_needs_a_token(
    secure_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    credentials = secure_cluster.directory / "credentials"
    reader = credentials / "clients/reader"
    options = ["--host-credentials", credentials / "hosts/localhost", "--credentials", reader]
    with run_monitor(secure_cluster.directory, *options) as url:
        assert fetch_metrics(url, reader)["buftree_up"] == {"": 1}
        secure_cluster.get_node_counters("certificate_lifetime_seconds")
        wait_until(
            lambda: (
                fetch_metrics(url, reader).get(_CERTIFICATE_METRIC, {}).get("node0", 0)
                > 300 * 86_400
            ),
            lambda: url,
        )
        for path in ("/", "/metrics", "/status.json"):
            for authorization in ("", "Bearer wrong"):
                with pytest.raises(HTTPError, match="401"):
                    fetch_text(url + path, reader, Authorization=authorization)
        token = (reader / "token").read_text().strip()
        browser.get(url.replace("//", f"//user:{token}@"))
        wait_for_text(browser, "#summary", "4 nodes")
        browser.get("about:blank")


def test_idle_monitor_refuses_the_tokens_of_an_unreadable_list(secure_cluster, tmp_path) -> None:
    credentials = secure_cluster.directory / "credentials"
    reader = credentials / "clients/reader"
    host_directory = shutil.copytree(credentials / "hosts/localhost", tmp_path / "host")
    options = ["--host-credentials", host_directory, "--credentials", reader]
    with run_monitor(secure_cluster.directory, *options) as url:
        assert "buftree_up" in fetch_metrics(url, reader)
        (host_directory / "tokens.json").write_text("{")
        # The previous list is valid for 5 s, during which the monitor must get no request.
        time.sleep(6)
        with pytest.raises(HTTPError, match="401"):
            fetch_metrics(url, reader)


def test_idle_monitor_keeps_reading_its_token_list(secure_cluster, tmp_path) -> None:
    credentials = secure_cluster.directory / "credentials"
    host_directory = shutil.copytree(credentials / "hosts/localhost", tmp_path / "host")
    path = host_directory / "tokens.json"
    descriptors = []

    def open_fifo() -> bool:
        # This fails until the monitor opens the FIFO for reading.
        with contextlib.suppress(OSError):
            descriptors.append(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
        return bool(descriptors)

    with run_monitor(secure_cluster.directory, "--host-credentials", host_directory):
        path.unlink()
        os.mkfifo(path)
        wait_until(open_fifo, lambda: "the monitor reads the list only for a request")
        path.unlink()
        os.close(descriptors[0])


def test_page_follows_load_a_failure_and_its_repair(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    cluster = private_cluster
    cluster.start(3, "--repair-delay=1h")
    with run_monitor(cluster.directory) as url:
        browser.get_log("browser")
        browser.get(url)
        with buftree.connect(cluster.directory) as client, run_checked_load(client):
            wait_for_text(browser, "#health", "Healthy")
            wait_for_text(browser, "#rounds .figure", r"[1-9][\d.]*/s")
            wait_for_text(browser, "#rounds dl", r"\d ms")
            wait_for_text(browser, "#backlog dl", r"Commits wait above\s+\d+ MiB")
            wait_for_text(browser, "#nodes tbody", r"node2\thost2\tup\t\d+%\t\d+ MiB\t.*iB/s")
            assert len(read_texts(browser, "#services tbody tr")) == 5

            cluster.kill_processes([cluster.get_processes("node")[2]["pid"]])
            wait_for_text(browser, "#problems", "down: node2")
            wait_for_text(browser, "#repair .figure", r"^\d\d?% replicated")
            assert read_texts(browser, "#health") == ["Degraded"]
            assert read_texts(browser, "#nodes tbody tr")[0].startswith("node2\thost2\tdown\t")
            wait_for_text(browser, "#repair dl", r"Waiting for\s+--repair-delay")
            cluster.run("drain-node", 2)
            wait_for_text(browser, "#repair .figure", "All copies exist")
        assert browser.get_log("browser") == []

        cluster.stop()
        wait_for_text(browser, "#health", "No status")
        cluster.start(3)
        wait_for_text(browser, "#problems", "the last spare host is draining")
        cluster.run("drain-node", 2, "--cancel")
        wait_for_text(browser, "#health", "Healthy")
        browser.get("about:blank")


def test_page_shows_a_hot_range_without_its_keys(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    cluster, card_number, row_count = private_cluster, "4000056655665556", 400_000
    cluster.start(4)
    with buftree.connect(cluster.directory) as client, run_monitor(cluster.directory) as url:
        schema = pa.schema({"card": pa.string(), "ts": pa.int64()})
        client.create_table("cards", schema, schema.names)
        cards = [card_number if index % 2 else f"{index:016}" for index in range(row_count)]
        client.submit("cards", pa.table([cards, range(row_count)], schema))
        browser.get(url)
        wait_for_text(browser, "#hot-ranges tbody", "cards\tstriped")
        wait_for_text(browser, "#busiest-ranges tbody", "cards")
        assert fetch_metrics(url)["buftree_hot_ranges"][""] > 0
        assert "in table cards" in cluster.run("status").stdout
        assert card_number[:8] not in fetch_text(url + "/status.json")
        browser.get("about:blank")


def test_page_of_1000_nodes(large_cluster: str, browser: webdriver.Chrome) -> None:
    def read_node_names() -> list[str]:
        return read_texts(browser, "#nodes td:first-child")

    with run_monitor(large_cluster) as url:
        browser.get(url)
        wait_for_text(browser, "#summary", "1,000 nodes")
        assert len(read_texts(browser, "#load-map span")) == 1000
        assert read_node_names()[:4] == ["node700", "node701", "node702", "node0"]
        assert len(read_node_names()) == 32
        busiest_texts = read_texts(browser, "#busiest-ranges td")
        assert busiest_texts == [MARKUP, "31.5%", "12%", "none", "923, 40"]
        wait_for_text(browser, "#hot-ranges td", "cold")
        node_list = ", ".join(map(str, range(20)))
        assert read_texts(browser, "#hot-ranges td") == [
            "3",
            MARKUP,
            "striped, cold",
            "8",
            "0 B/s",
            node_list,
        ]
        assert read_texts(browser, "#nodes td")[1] == MARKUP
        assert not browser.find_elements(By.TAG_NAME, "img")

        browser.find_element(By.XPATH, "//button[.='Queries']").click()
        assert read_node_names()[3] == "node923"
        browser.find_element(By.XPATH, "//button[.='Queries']").click()
        assert read_node_names()[3] == "node0"
        browser.find_element(By.ID, "filter").send_keys("db249")
        assert read_node_names() == ["node996", "node997", "node998", "node999"]
        browser.get("about:blank")


def test_page_shows_every_table_and_keeps_a_selection(
    large_cluster: str, browser: webdriver.Chrome
) -> None:
    with run_monitor(large_cluster) as url:
        browser.get(url)
        wait_for_text(browser, "#tables .note", "The first 32 of 1,000")
        browser.find_element(By.CSS_SELECTOR, "#tables .row-toggle").click()
        assert len(read_texts(browser, "#tables tbody tr")) == 1000

        cell = browser.find_element(By.XPATH, "//*[@id='services']//td[contains(., '127.0.0.1:')]")
        browser.execute_script("getSelection().selectAllChildren(arguments[0])", cell)
        browser.execute_script("performance.clearResourceTimings()")
        count_polls = "return performance.getEntriesByType('resource').length"
        wait_until(lambda: browser.execute_script(count_polls) >= 2, lambda: "no poll")
        assert browser.execute_script("return getSelection().toString()") == cell.text
    wait_for_text(browser, "#problems", r"buftree monitor at \S+ does not answer")
    browser.get("about:blank")


def test_long_table_name_leaves_other_columns_visible_on_a_phone(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("w" * 40, pa.schema({"id": pa.int64()}), ["id"])
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        with run_monitor(private_cluster.directory) as url:
            browser.get(url)
            wait_for_text(browser, "#tables td", "w" * 40)
            assert browser.find_element(By.CSS_SELECTOR, "#tables td").size["width"] < 390 / 2
            browser.get("about:blank")
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_monitor_follows_a_cluster_that_was_created_again(private_cluster: LocalCluster) -> None:
    def count_nodes() -> int:
        with contextlib.suppress(HTTPError):
            processes = json.loads(fetch_text(url + "/status.json")).get("processes", [])
            return sum(process["role"] == "node" for process in processes)
        return 0

    private_cluster.start(2)
    with run_monitor(private_cluster.directory) as url:
        wait_until(lambda: count_nodes() == 2, count_nodes)
        private_cluster.stop()
        shutil.rmtree(private_cluster.directory)
        private_cluster.start(3)
        wait_until(lambda: count_nodes() == 3, count_nodes)


def test_metrics_of_1000_nodes(large_cluster: str) -> None:
    with run_monitor(large_cluster) as url:
        families = text_string_to_metric_families(fetch_text(url + "/metrics"))
        samples = next(family for family in families if family.name == "buftree_process_up").samples
        assert len(samples) == 1005
        assert [sample.labels["host"] for sample in samples if sample.value == 0] == [MARKUP]


def test_status_of_1000_nodes_fits_one_screen(large_cluster: str) -> None:
    text = run_buftree("status", cluster=large_cluster).stdout
    assert len(text.splitlines()) <= 40
    assert "\x1b" not in text
    for expected in (
        "down: node700",
        "draining: node701",
        "slow disk: node702",
        "123456 (node923)",
    ):
        assert expected in text
    assert len(run_buftree("status", "--all", cluster=large_cluster).stdout.splitlines()) > 1005
