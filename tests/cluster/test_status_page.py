"""How the status page draws given fields of a status document."""

from collections.abc import Iterator

import pytest
from browser import read_texts, wait_for_text
from local_cluster import LocalCluster
from monitor_client import run_monitor
from selenium import webdriver
from selenium.webdriver.common.by import By


@pytest.fixture
def page(cluster: LocalCluster, browser: webdriver.Chrome) -> Iterator[webdriver.Chrome]:
    with run_monitor(cluster.directory) as url:
        browser.get(url)
        wait_for_text(browser, "#summary", "nodes on")
        yield browser
        browser.get("about:blank")


def _override_status(page: webdriver.Chrome, skipped_seconds: int = 0, **fields: object) -> None:
    """Every later poll gets `fields`, and a clock that is `skipped_seconds` ahead."""
    script = """
        const [skippedSeconds, fields] = arguments;
        const fetchOriginal = window.fetch;
        window.fetch = async (...parameters) => {
          const status = { ...(await (await fetchOriginal(...parameters)).json()), ...fields };
          status.monitor_seconds += skippedSeconds;
          return new Response(JSON.stringify(status));
        };
    """
    page.execute_script(script, skipped_seconds, fields)


def _describe_range(table: str, traffic_percent: float) -> dict[str, object]:
    return {"table": table, "traffic_percent": traffic_percent, "query_percent": 0, "nodes": [0]}


def test_busiest_ranges_are_sorted_by_their_numbers(page: webdriver.Chrome) -> None:
    ranges = [_describe_range("overridden", percent) for percent in (5, 31, 5.5)]
    _override_status(page, busiest_ranges=ranges)
    wait_for_text(page, "#busiest-ranges td", "overridden")
    page.find_element(By.XPATH, "//*[@id='busiest-ranges']//button[.='Traffic']").click()
    assert read_texts(page, "#busiest-ranges td:nth-child(2)") == ["31%", "5.5%", "5%"]


def test_long_name_of_a_busy_table_leaves_other_columns_visible(page: webdriver.Chrome) -> None:
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        _override_status(page, busiest_ranges=[_describe_range("w" * 40, 100)])
        wait_for_text(page, "#busiest-ranges td", "w" * 40)
        assert page.find_element(By.CSS_SELECTOR, "#busiest-ranges td").size["width"] < 390 / 2
    finally:
        page.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_operations_during_a_gap_in_polling_are_no_current_rate(page: webdriver.Chrome) -> None:
    _override_status(page, skipped_seconds=60, operation_count=10**12)
    wait_for_text(page, "#operations dl", "1,000,000,000,000")
    assert read_texts(page, "#operations .figure") in (["\N{EN DASH}"], ["0/s"])


def test_repair_of_unreachable_shards_waits_for_the_lost_nodes(
    cluster: LocalCluster, page: webdriver.Chrome
) -> None:
    processes = cluster.get_processes()
    processes[0]["state"] = "down"
    _override_status(
        page,
        processes=processes,
        underreplicated_shard_count=1,
        unreachable_shard_count=1,
        backfilling_shard_count=0,
    )
    wait_for_text(page, "#repair dl", "Waiting for")
    assert read_texts(page, "#repair dd")[-1] == "the lost nodes"
