"""Fixtures. Each xdist worker has its own clusters, and each test its own tables."""

import contextlib
import uuid
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest
from selenium import webdriver

import buftree

pytest.register_assert_rewrite("local_cluster", "model", "bulk_data", "control_loss")

from browser import open_browser  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402

_CLUSTERS = pytest.StashKey[list[LocalCluster]]()
_ROUTING_OPTIONS = {"direct": (), "routed": ("--group-size", "2")}


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        for cluster in item.stash.get(_CLUSTERS, []):
            report.sections.append((f"logs of {cluster.directory}", cluster.format_log_tails()))
    return report


@contextlib.contextmanager
def _create_cluster(parent_directory: Path) -> Iterator[LocalCluster]:
    cluster = LocalCluster(parent_directory / "cluster")
    try:
        yield cluster
    finally:
        cluster.destroy()
        cluster.remove_data_directories()


def _monitor_cluster(
    request: pytest.FixtureRequest, cluster: LocalCluster
) -> Iterator[LocalCluster]:
    request.node.stash.setdefault(_CLUSTERS, []).append(cluster)
    yield cluster
    cluster.assert_healthy()


def _run_shared_cluster(
    factory: pytest.TempPathFactory, routing: str, *options: str
) -> Iterator[LocalCluster]:
    with _create_cluster(factory.mktemp(routing)) as cluster:
        try:
            cluster.start(4, *_ROUTING_OPTIONS[routing], *options)
        except Exception as error:
            error.add_note(cluster.format_log_tails())
            raise
        yield cluster
    cluster.assert_healthy()


@pytest.fixture(scope="session")
def shared_direct_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    yield from _run_shared_cluster(tmp_path_factory, "direct")


@pytest.fixture(scope="session")
def shared_routed_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    yield from _run_shared_cluster(tmp_path_factory, "routed")


@pytest.fixture(scope="session")
def shared_secure_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    yield from _run_shared_cluster(tmp_path_factory, "routed", "--secure")


@pytest.fixture
def secure_cluster(
    request: pytest.FixtureRequest, shared_secure_cluster: LocalCluster
) -> Iterator[LocalCluster]:
    """A running cluster with TLS and tokens that other tests use too."""
    yield from _monitor_cluster(request, shared_secure_cluster)


@pytest.fixture
def routing() -> str:
    """A test overrides this with `@with_and_without_routing`."""
    return "direct"


@pytest.fixture
def routing_options(routing: str) -> tuple[str, ...]:
    return _ROUTING_OPTIONS[routing]


@pytest.fixture
def cluster(request: pytest.FixtureRequest, routing: str) -> Iterator[LocalCluster]:
    """A running cluster that other tests use too."""
    yield from _monitor_cluster(request, request.getfixturevalue(f"shared_{routing}_cluster"))


@pytest.fixture
def private_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[LocalCluster]:
    """A cluster for this test alone, which starts it."""
    with _create_cluster(tmp_path_factory.mktemp("private")) as cluster:
        yield from _monitor_cluster(request, cluster)


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[buftree.Client]:
    with buftree.connect(cluster.directory) as client:
        yield client


@pytest.fixture
def table() -> str:
    """An unused name for a table or a session."""
    return f"table_{uuid.uuid4().hex}"


@pytest.fixture(scope="module")
def browser() -> Iterator[webdriver.Chrome]:
    with open_browser() as driver:
        yield driver
