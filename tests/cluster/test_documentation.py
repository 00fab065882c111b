"""What the help texts, the README and the examples tell a new user."""

import re
import shlex
import sys
from pathlib import Path

from local_cluster import BINARY, REPOSITORY, LocalCluster, run_buftree
from user_jobs import check_documented_script, check_fraud_job, check_quick_start


def _read_help_texts(*command: str) -> dict[tuple[str, ...], str]:
    """Returns the texts of the commands that have no subcommands."""
    text = run_buftree(*command, "--help").stdout
    names = re.findall(r"^  ([a-z][\w-]*)", text.partition("SUBCOMMANDS:")[2], re.MULTILINE)
    if not names:
        return {command: text}
    return {key: value for name in names for key, value in _read_help_texts(*command, name).items()}


def test_every_command_has_an_example_with_its_own_options() -> None:
    texts = _read_help_texts()
    assert {("submit",), ("deploy", "restart"), ("bench", "flood")} <= texts.keys()
    for command, text in texts.items():
        description, _, examples = text.partition("EXAMPLES:")
        prefix = " ".join(["buftree", *command])
        lines = [line for line in examples.replace("\\\n", "").splitlines() if prefix in line]
        assert lines, f"`{prefix} --help` has no example"
        for line in lines:
            for word in shlex.split(line.partition(prefix)[2].partition(" -- ")[0]):
                if word.startswith("--"):
                    assert re.search(rf" {word.partition('=')[0]}\b", description), line


def test_links_lead_to_files_and_headings() -> None:
    for path in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/**/*.md")]:
        for name, anchor in re.findall(r"\]\(([^:)#]*)#?([^:)]*)\)", path.read_text()):
            target = path.parent / name if name else path
            assert target.exists(), f"{path.name} links to {name}"
            if anchor:
                headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
                anchors = [re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings]
                assert anchor in anchors, f"{path.name} links to {name}#{anchor}"


def test_quick_start(tmp_path: Path) -> None:
    check_quick_start(BINARY, Path(sys.executable), tmp_path)


def test_tutorial(tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/tutorial.md").read_text()
    script = "".join(re.findall(r"```sh\n([^`]*)", page))
    (expected,) = re.findall(r"```text\n([^`]*)", page)
    check_documented_script(script, expected, BINARY, Path(sys.executable), tmp_path)


def test_hourly_fraud_job(cluster: LocalCluster, tmp_path: Path) -> None:
    python = ["env", f"PYTHONPATH={REPOSITORY / 'python'}", sys.executable]
    check_fraud_job(python, cluster.directory, tmp_path)
