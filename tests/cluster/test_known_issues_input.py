"""Open bugs of the file readers."""

import pytest
from local_cluster import run_buftree


@pytest.mark.xfail(reason="a shifted CSV row is accepted if the header ends with a delimiter")
def test_shifted_row_is_refused_below_a_header_with_a_trailing_delimiter(tmp_path):
    path = tmp_path / "input.csv"
    path.write_text("id,merchant,country,note,\n1,A,DE,n\n2,Smith, Jones,DE,\n3,B,FR,m\n")
    run_buftree("sort", path, "--key", "id", "--output", tmp_path / "sorted", expected_exit_code=2)
