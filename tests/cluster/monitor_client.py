"""Starts `buftree monitor`, and reads its HTTP resources."""

import contextlib
import re
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from local_cluster import BINARY, TIMEOUT_SECONDS
from prometheus_client.parser import text_string_to_metric_families

_KEY_LABELS = ["process", "table", "state", "le"]


@contextlib.contextmanager
def run_monitor(cluster: object, *options: object) -> Iterator[str]:
    """Returns the URL."""
    command = [BINARY, "monitor", "--listen=127.0.0.1:0", "--cluster", cluster, *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            line = process.stderr.readline()
            match = re.search(r"serving (\S+)/", line)
            assert match, line
            yield match[1]
            assert process.poll() is None, process.stderr.read()
        finally:
            process.terminate()


def fetch_text(url: str, credentials: Path | None = None, **headers: str) -> str:
    context = None
    if credentials:
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        headers.setdefault("Authorization", "Bearer " + (credentials / "token").read_text().strip())
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(
        urllib.request.Request(url, headers=headers), timeout=TIMEOUT_SECONDS
    ) as reply:
        return reply.read().decode()


def fetch_metrics(url: str, credentials: Path | None = None) -> dict[str, dict[str, float]]:
    """Returns the values by sample name, and then by the first of _KEY_LABELS."""
    metrics: dict[str, dict[str, float]] = {}
    for family in text_string_to_metric_families(fetch_text(url + "/metrics", credentials)):
        for sample in family.samples:
            label = next((sample.labels[name] for name in _KEY_LABELS if name in sample.labels), "")
            metrics.setdefault(sample.name, {})[label] = sample.value
    return metrics
