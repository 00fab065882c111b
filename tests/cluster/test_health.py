"""`status`, the metrics and the page in a real browser agree with what clients experience."""

import contextlib
import dataclasses
import os
import re
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from browser import read_texts, wait_for_text
from local_cluster import MIB, LocalCluster, run_buftree, wait_until
from monitor_client import fetch_metrics, run_monitor
from selenium import webdriver
from small_disks import fill_disk, mount_small_disk

import buftree

_ROWS = pa.table({"id": range(100)})


@dataclasses.dataclass
class Views:
    cluster: LocalCluster
    client: buftree.Client
    browser: webdriver.Chrome
    url: str

    def wait_for_state(self, state: str, problem: str = "") -> None:
        wait_for_text(self.browser, "#health", f"^{state.capitalize()}$")
        wait_for_text(self.browser, "#problems", problem)
        self.wait_for_metric("buftree_health_info", state, 1)
        self.wait_for_output(f"(?s)^cluster .* {state}, .*{problem}")
        # Set the variable to look at the pages.
        if directory := os.environ.get("BUFTREE_SCREENSHOT_DIRECTORY"):
            self.browser.save_screenshot(f"{directory}/{state}.png")

    def wait_for_metric(self, name: str, label: str, expected: float) -> None:
        wait_until(
            lambda: fetch_metrics(self.url).get(name, {}).get(label) == expected,
            lambda: fetch_metrics(self.url).get(name),
        )

    def wait_for_output(self, pattern: str) -> None:
        wait_until(
            lambda: re.search(pattern, self.cluster.run("status").stdout),
            lambda: self.cluster.run("status").stdout,
        )


@contextlib.contextmanager
def _open_views(cluster: LocalCluster, browser: webdriver.Chrome) -> Iterator[Views]:
    with (
        run_monitor(cluster.directory) as url,
        buftree.connect(cluster.directory, retry_timeout=0) as client,
    ):
        client.create_table("numbers", _ROWS.schema, ["id"])
        client.submit("numbers", _ROWS)
        browser.get(url)
        yield Views(cluster, client, browser, url)
        browser.get("about:blank")


def _get_coordinator_pids(cluster: LocalCluster, state: str) -> list[int]:
    return [item["pid"] for item in cluster.get_processes("coordinator") if item["state"] == state]


def test_tables_versions_and_rates(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    private_cluster.start(3)
    version = run_buftree("--version").stdout.split()[1]
    with _open_views(private_cluster, browser) as views:
        rows = pa.table({"id": range(2000), "blob": [os.urandom(2048) for _ in range(2000)]})
        views.client.create_table("blobs", rows.schema, ["id"])
        views.client.submit("blobs", rows)
        wait_for_text(browser, "#tables tbody", r"blobs\t[34]\.\d MiB\t")
        wait_until(
            lambda: (
                views.client.submit("numbers", _ROWS)
                and re.search(
                    r"numbers\t.*\t[1-9][\d,.]*/s", read_texts(browser, "#tables tbody")[0]
                )
            ),
            lambda: read_texts(browser, "#tables"),
        )
        wait_for_text(browser, "#operations .figure", r"^[1-9][\d,.]*/s")
        views.wait_for_state("healthy")
        wait_for_text(browser, "#nodes tbody", f"\t{version}$")
        views.wait_for_output(rf"versions +{version} \(8 processes\)\n")
        views.wait_for_output(r"\nblobs +[34]\.\d MiB +\d+ +2000 ")

        views.client.drop_table("blobs")
        assert [item["table"] for item in views.client.get_status()["tables"]] == ["numbers"]


def test_too_few_hosts(private_cluster: LocalCluster, browser: webdriver.Chrome) -> None:
    cluster = private_cluster
    cluster.start(2)
    with _open_views(cluster, browser) as views:
        cluster.kill_processes([cluster.get_processes("node")[1]["pid"]])
        views.wait_for_state("unavailable", "every batch is refused: it needs 2 hosts, and has 1")
        views.wait_for_metric("buftree_accepting_batches", "", 0)
        cluster.start(2)
        views.wait_for_state("no spare host")
        views.wait_for_metric("buftree_accepting_batches", "", 1)


def test_one_copy(private_cluster: LocalCluster, browser: webdriver.Chrome) -> None:
    private_cluster.start(1, "--replication-factor=1")
    with _open_views(private_cluster, browser) as views:
        views.wait_for_state("not replicated", "the replication factor is 1")
        private_cluster.run("status", "--wait")


def test_full_disk(
    private_cluster: LocalCluster, browser: webdriver.Chrome, tmp_path: Path
) -> None:
    cluster = private_cluster
    cluster.directory.mkdir(mode=0o700)
    with mount_small_disk(cluster.directory / "node1", tmp_path / "disk.img", 256):
        cluster.start(2, "--memory=64MiB")
        with _open_views(cluster, browser) as views:
            ballast_path = cluster.directory / "node1/ballast"
            fill_disk(ballast_path)
            os.truncate(ballast_path, ballast_path.stat().st_size - 4 * MIB)
            views.wait_for_state("inserts refused", r"node1 has [\d.]+ \w+ free")
            with pytest.raises(buftree.RefusedError, match="disk space"):
                views.client.submit("numbers", _ROWS)
            ballast_path.unlink()
            views.wait_for_state("no spare host")
        cluster.stop()


def test_late_results_stay_late_after_a_takeover(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    cluster = private_cluster
    # With 3 nodes, the first to be paused could be replaced, and the state would be "degraded".
    options = ("--result-deadline=1s", "--node-timeout=1h", "--takeover-timeout=10s")
    cluster.start(2, *options)
    with (
        _open_views(cluster, browser) as views,
        views.client.open_result_stream("numbers") as stream,
    ):
        sequence = views.client.submit("numbers", pa.table({"op": ["range"]})).sequence
        views.wait_for_metric("buftree_result_deadline_seconds", "", 1)
        # A node that is paused before it has reported its segments as complete lacks them.
        views.wait_for_state("no spare host")
        first, second = cluster.get_processes("node")
        with cluster.pause_process(first["pid"]), cluster.pause_process(second["pid"]):
            result = stream.subscribe(sequence)
            views.wait_for_state("results late", "late results: 1, of numbers; .* deadline is 1 s")
            views.wait_for_metric("buftree_table_late_batches", "numbers", 1)
            earlier = cluster.get_status()
            cluster.kill_processes(_get_coordinator_pids(cluster, "active"))
            wait_for_text(browser, "#summary", f"term (?!{earlier['term']}$)")
            later = cluster.get_status()
            assert later["result_delay_microseconds"] >= earlier["result_delay_microseconds"] > 1e6
        assert len(result.result()) == len(_ROWS)
        views.wait_for_metric("buftree_result_delay_seconds", "", 0)


def test_a_takeover_and_then_no_coordinator(
    private_cluster: LocalCluster, browser: webdriver.Chrome
) -> None:
    cluster = private_cluster
    cluster.start(2)
    with _open_views(cluster, browser) as views:
        views.wait_for_state("no spare host")
        cluster.kill_processes(_get_coordinator_pids(cluster, "active"))
        views.wait_for_state("degraded", "down: coordinator")
        cluster.kill_processes(cluster.find_pids("coordinator"))
        wait_for_text(browser, "#health", "No status")
        wait_for_text(browser, "#age", r"The figures below are \d+ s old")
        # The monitor's own timeout ends the request, and not that of the gateways.
        wait_for_text(browser, "#problems", r"has not answered for \d+ s")
        assert fetch_metrics(views.url) == {"buftree_up": {"": 0}}
        cluster.start(2)
        views.wait_for_state("no spare host")
        wait_for_text(browser, "#age", "^$")
