"""Open bugs of CSV input."""

import subprocess
from pathlib import Path

import pytest
from bounded_cluster import convert_errors_to_assertions
from local_cluster import BINARY


@pytest.mark.xfail(
    reason="a valid quoted value whose lines end with commas is refused as stray quotes",
    raises=AssertionError,
)
def test_quoted_lines_that_end_with_commas_are_read(tmp_path: Path) -> None:
    path = tmp_path / "addresses.csv"
    with convert_errors_to_assertions():
        path.write_text(
            'id,address\n1,"Flat 1,\n2 High Street,\nHeadingley,\nLeeds, LS1"\n2,none\n'
        )
        command = [BINARY, "sort", path, "--key", "id", "--output", tmp_path / "output"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=50)
    assert process.returncode == 0, process.stderr
