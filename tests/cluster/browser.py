"""A headless Chromium for the tests of the status page."""

import contextlib
import os
import re
import shutil
from collections.abc import Iterator

import pytest
from local_cluster import wait_until
from selenium import webdriver


@contextlib.contextmanager
def open_browser() -> Iterator[webdriver.Chrome]:
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        pytest.skip("chromium and chromedriver are not on PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for name in ("gpu", "quic", "background-networking", "component-update", "sync"):
        options.add_argument(f"--disable-{name}")
    for argument in ("--headless", "--no-first-run", "--window-size=1300,1200"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver


def read_texts(browser: webdriver.Chrome, selector: str) -> list[str]:
    """Reads in one step, because the page replaces its elements."""
    script = "return [...document.querySelectorAll(arguments[0])].map(item => item.innerText)"
    return browser.execute_script(script, selector)


def wait_for_text(browser: webdriver.Chrome, selector: str, pattern: str) -> None:
    wait_until(
        lambda: re.search(pattern, "\n".join(read_texts(browser, selector))),
        lambda: read_texts(browser, "body"),
    )
