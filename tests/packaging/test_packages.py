"""Installs what scripts/make-packages has written outside the checkout, and runs a job with it."""

import subprocess
import sys
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, LocalCluster
from user_jobs import check_fraud_job, check_quick_start, run_command

DIST = REPOSITORY / "dist"


@pytest.fixture
def cluster_directory(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path / "job-cluster"
    LocalCluster(tmp_path / "job-cluster").destroy()


@pytest.fixture(scope="module")
def bundled_binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("bundle") / "with space"
    with tarfile.open(DIST / "buftree.tar.gz") as archive:
        archive.extractall(directory, filter="data")
    return directory / "buftree/bin/buftree"


def _check_installation(binary: Path, python: Path, cluster_directory: Path) -> None:
    directory = cluster_directory.parent
    assert "/.env/" not in run_command("ldd", binary, cwd=directory)
    code = "import buftree, importlib.metadata as m; print(m.version('buftree'), buftree.__file__)"
    version, module_path = run_command(python, "-c", code, cwd=directory).split()
    assert run_command(binary, "--version", cwd=directory) == f"buftree {version}\n"
    assert Path(module_path).is_relative_to(directory)

    run_command(binary, "cluster", "start", "--dir", cluster_directory, "--nodes=2", cwd=directory)
    check_fraud_job([python], cluster_directory, directory)

    # The package's type annotations reach its users.
    (directory / "typed.py").write_text("import buftree\nreveal_type(buftree.connect().submit)\n")
    mypy = [sys.executable, "-m", "mypy", "--python-executable", python]
    assert "Acknowledgement" in run_command(*mypy, "typed.py", cwd=directory)


def test_bundle_runs_the_quick_start(bundled_binary: Path, tmp_path: Path) -> None:
    check_quick_start(bundled_binary, Path(sys.executable), tmp_path)


def test_conda_packages(cluster_directory: Path, tmp_path: Path) -> None:
    prefix = tmp_path / "prefix"
    channels = ["--override-channels", "-c", (DIST / "channel").as_uri(), "-c", "conda-forge"]
    options = ["-qy", "-p", prefix, *channels]
    # The client must not depend on libraries that only the server's package installs.
    subprocess.run(["micromamba", "create", *options, "buftree-python"], check=True)
    run_command(prefix / "bin/python", "-c", "import buftree", cwd=tmp_path)
    subprocess.run(["micromamba", "install", *options, "buftree"], check=True)
    _check_installation(prefix / "bin/buftree", prefix / "bin/python", cluster_directory)


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_python_package(
    source: str, bundled_binary: Path, cluster_directory: Path, tmp_path: Path
) -> None:
    # pyarrow and setuptools come from the environment, so that no package index is needed.
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "venv", cwd=tmp_path)
    python = tmp_path / "venv/bin/python"
    git_url = f"git+{REPOSITORY.as_uri()}#subdirectory=python"
    requirement = git_url if source == "git" else next(DIST.glob("*.whl"))
    options = ["--no-index", "--no-build-isolation"]
    run_command(python, "-m", "pip", "install", *options, requirement, cwd=tmp_path)
    _check_installation(bundled_binary, python, cluster_directory)
