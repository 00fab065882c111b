"""CSV and JSON Lines as users save them give the right values, or an error that names the cause."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.flight as flight
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree
from plain_flight import PlainClient

import buftree

SCHEMA = pa.schema([("id", pa.int64()), ("amount", pa.decimal128(12, 3)), ("note", pa.string())])


def _write_files(directory, contents):
    paths = []
    for index, content in enumerate([contents] if isinstance(contents, str | bytes) else contents):
        paths.append(directory / f"input{index}")
        paths[-1].write_bytes(content.encode() if isinstance(content, str) else content)
    return paths


def _read_parts(directory):
    parts = sorted(directory.glob("*.parquet"))
    return pa.concat_tables(map(pq.read_table, parts)).to_pydict()


def _format_json_lines(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


class Sorter:
    def __init__(self, directory):
        self.directory = directory
        self.output_directory = directory / "sorted"

    def run(self, contents, *options, key="id", expected_exit_code=0):
        """Returns standard error."""
        paths = _write_files(self.directory, contents)
        options = ("--key", key, "--output", self.output_directory, "--overwrite", *options)
        return run_buftree("sort", *paths, *options, expected_exit_code=expected_exit_code).stderr

    def read(self, contents, *options, key="id"):
        assert "warning" not in self.run(contents, *options, key=key)
        return _read_parts(self.output_directory)

    def get_error(self, contents, *options, key="id"):
        return self.run(contents, *options, key=key, expected_exit_code=2)


class Submitter:
    def __init__(self, directory, cluster, table):
        self.directory = directory
        self.cluster = cluster
        self.table = table

    def read(self, contents, *options):
        self.cluster.run("submit", self.table, *_write_files(self.directory, contents), *options)
        self.cluster.run("export", self.table, "--output", self.directory / "export", "--overwrite")
        return _read_parts(self.directory / "export")

    def get_error(self, contents, *options):
        paths = _write_files(self.directory, contents)
        return self.cluster.run("submit", self.table, *paths, *options, expected_exit_code=2).stderr


@pytest.fixture
def sorter(tmp_path):
    return Sorter(tmp_path)


@pytest.fixture
def submitter(tmp_path, cluster, client, table):
    client.create_table(table, SCHEMA, ["id"])
    return Submitter(tmp_path, cluster, table)


@pytest.fixture(params=["sorter", "submitter"])
def command(request):
    return request.getfixturevalue(request.param)


def _infer_schema(directory, content, expected_exit_code=0):
    (path,) = _write_files(directory, content)
    arguments = ("create-table", "inferred", "--from", path, "--key", "id", "--dry-run")
    return run_buftree(*arguments, expected_exit_code=expected_exit_code)


def test_nul_bytes_lose_no_row(command):
    notes = [f"terminal {'x' * (30 + index % 17)}" for index in range(40_000)]
    for index in range(5000, len(notes), 997):
        notes[index] += "\x01" + "0\0"
    rows = "".join(f'{index},"{note}"\n' for index, note in enumerate(notes))
    assert command.read("id,note\n" + rows)["note"] == notes


@pytest.mark.parametrize(
    "contents",
    [
        "id;amount\n1;-7.000\n2;15\n",
        "id,amount,note\n1,-7.000,28.03.2025\n",
        'id,amount,note\n1,-7.000,"0,25"\n',
        "id,amount\n1,7.000 \u20ac\n",
        ["id,amount\n1,-7.000\n", 'id,amount\n2,"0,25"\n'],
        ["id;amount\n1;-7.000\n", "id,amount\n2,0.25\n"],
    ],
)
def test_a_point_that_may_separate_thousands_is_refused(command, contents):
    assert "is ambiguous; pass --decimal-separator" in command.get_error(contents)
    if isinstance(contents, str):
        amounts = command.read(contents, "--decimal-separator", "comma")["amount"]
        assert abs(amounts[0]) == 7000


@pytest.mark.parametrize("notes", [("3.5", "cable"), ("01.2024", "10.2024")])
def test_a_label_with_a_point_does_not_decide_the_separator(command, notes):
    assert "is ambiguous" in command.get_error(
        "id;note;amount\n1;{};1.200\n2;{};950\n".format(*notes)
    )


def test_only_a_column_that_is_read_as_numbers_decides_the_separator(sorter, submitter):
    content = "id;note;amount\n1;3.5;1.200\n2;NaN;950\n"
    assert sorter.read(content)["amount"] == [Decimal("1.2"), 950]
    assert "is ambiguous" in sorter.get_error(content, "--text-column", "note")
    assert "is ambiguous" in submitter.get_error(content)
    assert "is ambiguous" in submitter.get_error(content, "--ignore-column", "note")
    assert submitter.read("id;amount\n01.0;1.200\n2;950\n")["amount"] == [Decimal("1.2"), 950]


def test_a_point_in_a_column_with_text_contradicts_the_comma_of_another_file(sorter):
    contents = ["id;rate;amount\n1;3.5;1.200\n2;-;7.000\n", "id;rate;amount\n3;2;0,5\n"]
    assert "is ambiguous" in sorter.get_error(contents)


def test_create_table_refuses_a_point_that_may_separate_thousands(tmp_path):
    assert "--decimal-separator" in _infer_schema(tmp_path, "id;amount\n1;7.000\n", 2).stderr


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        ("id;amount\n1;7.000\n2;0,25\n", ["7000", "0.25"]),
        ("id;amount\n1;7.000\n2;0.25\n", ["7", "0.25"]),
        ('id,amount\n1,"7,000"\n2,0.25\n', ["7000", "0.25"]),
        ("id,amount\n1,7.125\n2,3\n", ["7.125", "3"]),
        (["id;amount\n1;7.000\n", "id;amount\n2;0,25\n"], ["7000", "0.25"]),
        (["id;amount\n1;0,25\n", "id;Amount\n2;7.000\n"], ["0.25", "7000"]),
        (["id;amount\n1;0,25\n", "id,amount\n2,7.125\n3,0.5\n"], ["0.25", "7.125", "0.5"]),
    ],
)
def test_other_values_of_the_column_decide_the_separator(command, contents, expected):
    assert command.read(contents)["amount"] == list(map(Decimal, expected))


def test_json_numbers_have_no_locale(submitter, sorter):
    rows = _format_json_lines({"id": 1, "amount": "0,5"}, {"id": 2, "amount": 4.375})
    assert submitter.read(rows)["amount"] == [Decimal("0.5"), Decimal("4.375")]
    for command in (submitter, sorter):
        amounts = command.read('{"id": 1, "amount": 4.375}', "--decimal-separator", "comma")
        assert amounts["amount"][0] == Decimal("4.375")
    assert sorter.read('{"id": 1e2}\n{"id": 9}')["id"] == [9, 100]


@pytest.mark.parametrize("op", ["none", "", " ", "N/A", None])
def test_an_op_that_resembles_null_is_invalid_in_every_client(
    tmp_path, submitter, cluster, client, table, op
):
    stored = submitter.read("id,amount,note\n1,5,kept\n")
    rows = _format_json_lines({"id": 2}, {"op": "lookup", "id": 3}, {"op": op, "id": 1})
    assert "row 2, column 'op'" in submitter.get_error(rows)
    assert "row 2, column 'op'" in _infer_schema(tmp_path, rows, 2).stderr
    assert "row 0, column 'op'" in submitter.get_error(f"op,id\n{op or ''},1\n")
    batch = pa.table({"op": pa.array([op], pa.string()), "id": [1]})
    with pytest.raises(buftree.InvalidInputError, match="row 0, column 'op'"):
        client.submit(table, batch)
    with pytest.raises((pa.ArrowInvalid, flight.FlightError), match="row 0, column 'op'"):
        PlainClient(cluster.get_gateway_addresses()[0]).submit(batch, table=table)
    assert submitter.read("id\n") == stored


def test_python_and_flight_convert_strings_as_submit_does_or_refuse_them(
    submitter, cluster, client, table
):
    def make_batch(key, amount):
        return pa.table({"id": [str(key)], "amount": [amount], "note": [""]})

    plain_client = PlainClient(cluster.get_gateway_addresses()[0])
    client.submit(table, make_batch(1, "4.375"))
    plain_client.submit(make_batch(2, "4.375"), table=table)
    for amount in ("4,375", "0,5", "1.234,5", "$4", "(4)", "4-", "", "n/a", "#DIV/0!", "4\0"):
        with pytest.raises(buftree.InvalidInputError, match="column 'amount'"):
            client.submit(table, make_batch(4, amount))
        with pytest.raises((pa.ArrowInvalid, flight.FlightError), match="column 'amount'"):
            plain_client.submit(make_batch(4, amount), table=table)
    rows = submitter.read('id,amount,note\n3,4.375,""\n')
    assert rows == {"id": [1, 2, 3], "amount": [Decimal("4.375")] * 3, "note": [""] * 3}


@pytest.mark.parametrize(
    ("earlier", "later"),
    [
        ("Tue, 4 Mar 2025 09:05:00 -0500", "Fri, 7 Mar 2025 08:00:00 +0100"),
        ("March 4th, 2025 at 9:05 p.m.", "April 1st, 2025 at 8:00 a.m."),
        ("Mar 4, 2025, 9:05\u202fAM", "Mar 4, 2025, 1:05\u202fPM"),
    ],
)
def test_written_times_sort_in_time_order(sorter, earlier, later):
    assert sorter.read(f'id,n\n"{later}",2\n"{earlier}",1\n')["n"] == [1, 2]


@pytest.mark.parametrize(
    ("earlier", "later", "cause"),
    [
        ("Mar 4, 2025 9:05:00 AM EST", "Apr 1, 2025 8:00:00 AM EDT", "name of a time zone"),
        ("4. M\u00e4rz 2025", "1. April 2025", "not a supported date"),
        ("04-Mar-25", "01-Apr-25", "not a supported date"),
        ("9:05", "10:15", "not a supported date"),
        ("11:05 AM", "01:15 PM", "not a supported date"),
    ],
)
def test_a_key_of_unsupported_times_is_refused(tmp_path, sorter, earlier, later, cause):
    for content in (
        f'id,n\n"{later}",2\n"{earlier}",1\n',
        _format_json_lines({"id": later, "n": 2}, {"id": earlier, "n": 1}),
    ):
        assert cause in sorter.get_error(content)
        assert cause in _infer_schema(tmp_path, content, 2).stderr
        assert sorter.read(content, "--text-column", "id")["id"] == [later, earlier]


@pytest.mark.parametrize("time", ["2024-01-31 09:30.5", "31.01.2024 09:30,5"])
def test_a_fraction_of_a_minute_is_not_read_as_seconds(sorter, time):
    assert "not a supported date" in sorter.get_error(f'id\n"{time}"\n')


def test_rows_above_the_header_are_not_titles(command):
    for rows in (
        "1,2.5\n2,-3\n",
        "1,2024-01-01\n",
        "1,Ann\n\n",
        "1;Ann\n",
        "1\n2\n",
        "A17,shop\n\n",
        "A17;shop\n",
        "#17,shop\n",
        "Ann,shop\nBob,cafe\n",
        "31.01.2024,12:00\n\n",
    ):
        assert "rows above the header" in command.get_error(rows + "id,note,amount\n3,a,4\n"), rows


def test_titles_are_skipped(command):
    for titles in (
        "Report 2024\n",
        "Payments, January 2024\n",
        "# Exported: 2024-01-31,12:00\n",
        "Page,1\nExported,31.01.2024\n\n",
        "Payments,,\n,,\n",
    ):
        assert command.read(titles + "id,note,amount\n3,a,4\n")["id"] == [3], titles


def test_titles_with_another_delimiter_are_skipped(command):
    for title in (
        "Saldo: 1.234,56 EUR",
        "Saldo;1.234,56\n",
        "Total: 1,234 rows",
        "Q1, 2024",
        "FY2024 | Payments",
        "#v2,exported",
        "#v2;exported",
    ):
        assert command.read(f"{title}\nid;note;amount\n3;a;4\n")["id"] == [3], title


def test_two_line_values_with_commas_are_not_stray_quotes(command):
    for note in "Paid 1,200 EUR\nrest 3,400 EUR", "1,5 kg\n2,5 kg", "red,green\nblue,black":
        assert command.read(f'id,note,amount\n1,"{note}",4\n')["note"] == [note]


def test_empty_lines_of_a_single_column_are_skipped(command):
    for text in "id\n1\n2\n\n\n", "id\r\r\n1\r\r\n2\r\r\n", "id\n1\n\n2\n \n":
        assert command.read(text)["id"] == [1, 2], text


def test_an_ignored_column_does_not_decide_the_separator(command):
    text = "id;amount;version\n1;1.200;3.5\n2;15.000;4.1\n"
    assert "is ambiguous" in command.get_error(text, "--ignore-column=version")


def test_rows_with_decimal_commas_above_the_header_are_not_titles(command):
    assert "rows above the header" in command.get_error("1;2,5\n2;3,5\nid;note;amount\n3;a;4\n")


def test_rows_of_quoted_blanks_are_kept(sorter):
    rows = sorter.read('"id","note"\n"b","x"\n" "," "\n,\n"",""\n')
    assert rows == {"id": ["", " ", "b", None], "note": ["", " ", "x", None]}


@pytest.mark.parametrize("keys", [["", "01", "a"], ["1", "2", "3"]])
def test_csv_output_is_read_back_exactly(tmp_path, sorter, cluster, client, table, keys):
    rows = pa.table({"id": keys, "note": ["", 'a\0",\r\n', " "]})
    sorter.run(_format_json_lines(*rows.to_pylist()), "--format", "csv")
    (part,) = sorter.output_directory.glob("*.csv")
    content = part.read_bytes()
    client.create_table(table, rows.schema, ["id"])
    assert Submitter(tmp_path, cluster, table).read(content) == rows.to_pydict()
    assert sorter.read(content)["note"] == rows["note"].to_pylist()


@pytest.mark.parametrize("other_name", ["_note", "Note"])
@pytest.mark.parametrize("layout", ["csv", "json", "two files"])
def test_an_option_names_only_its_exact_column(command, other_name, layout):
    contents = {
        "csv": f"id,{other_name},note\n1,x,a\n2,y,b\n",
        # The change of type puts the rows into different blocks.
        "json": _format_json_lines(
            {"id": 1, "note": "a", "amount": "n/a"},
            {"id": 2, "note": "b", "amount": 5, other_name: "y"},
        ),
        "two files": ["id,note\n1,a\n", f"id,note,{other_name}\n2,b,y\n"],
    }[layout]
    rows = command.read(contents, "--ignore-column", other_name)
    assert rows["note"] == ["a", "b"]
    assert other_name not in rows


def test_rename_and_text_column_prefer_the_exact_name(sorter):
    content = "id,a_b,ab\n1,2,3\n"
    assert sorter.read(content, "--rename", "a_b=c") == {"id": [1], "c": [2], "ab": [3]}
    assert sorter.read(content, "--text-column", "ab") == {"id": [1], "a_b": [2], "ab": ["3"]}


def test_sort_warns_of_the_value_that_makes_a_column_text(sorter):
    message = sorter.run(["id,amount\n1,6.20\n2,#DIV/0!\n", "id,amount\n3,8.00\n"])
    assert message.count("warning") == 1
    assert "input0: row 1, column 'amount': value '#DIV/0!'" in message


@pytest.mark.parametrize(
    "later_contents",
    [
        ["id\n9\n10\nlost\n11\n12\n"],
        ["id\n9\n", "id\n10\n", "id\n11\n"],
        ["id\n31.01.2024\n1.2.2024\n2.2.2024\n"],
        [_format_json_lines({"id": 9}, {"id": 10}, {"id": 11})],
    ],
)
def test_a_key_of_numbers_after_a_file_of_text_is_refused(sorter, later_contents):
    contents = ["id\npending\nopen\n", *later_contents]
    assert "makes this a text column" in sorter.get_error(contents)
    assert sorter.read(contents, "--text-column", "id")["id"][-1] == "pending"


_NUMBERS = [str(number) for number in range(200)]
_DATES = ["01.02.2024", "02.01.2024", "13.01.2024"]


@pytest.mark.parametrize(
    "files",
    [
        [["unknown"], ["unknown"] * 65 + _NUMBERS],
        [["unknown"], [*_NUMBERS, "+7"]],
        [["00000000"], _DATES],
        [_DATES, ["00000000"]],
        [["-1", "-2", "-10"], ["007"]],
        [["1e+3", "2e+2", "3e+1"], ["007"]],
        [["FALSE"], _NUMBERS],
        [["FALSE", *_NUMBERS]],
    ],
)
def test_a_key_of_mostly_numbers_or_dates_is_refused_wherever_its_text_is(sorter, files):
    contents = ["\n".join(["id", *ids, ""]) for ids in files]
    assert "makes this a text column" in sorter.get_error(contents)


@pytest.mark.parametrize("files", [[["007"], _NUMBERS], [_NUMBERS, ["007"]]])
def test_a_key_of_digits_with_a_code_in_another_file_is_text(sorter, files):
    ids = sorter.read(["\n".join(["id", *ids, ""]) for ids in files])["id"]
    assert ids == sorted(["007", *_NUMBERS])


@pytest.mark.parametrize("word", ["nan", "NaN", "inf"])
def test_a_key_of_codes_may_have_a_float_word_before_the_first_code(sorter, word):
    ids = sorter.read([f"id\n80331\n{word}\n10115\n", "id\n01067\n"])["id"]
    assert ids == ["01067", "10115", "80331", word]


@pytest.mark.parametrize("later_ids", [["9"], ["9", "a", "b", "10"], ["01067", "10115", "80331"]])
def test_a_key_of_text_may_have_later_codes_and_some_numbers(sorter, later_ids):
    ids = sorter.read(["id\nx\ny\n", "\n".join(["id", *later_ids])])["id"]
    assert ids == sorted(["x", "y", *later_ids])


@pytest.mark.parametrize("text_counts", [(2, 10), (2, 1000), (2, 0, 10)])
def test_text_in_any_file_outweighs_fewer_numbers(sorter, text_counts):
    files = [[f"SKU-{index}" for index in range(count)] for count in text_counts]
    files.insert(2, ["7", "8", "10"])
    ids = sorter.read(["\n".join(["id", *ids, ""]) for ids in files])["id"]
    assert ids == sorted(value for ids in files for value in ids)


def test_numbers_after_leading_text_in_a_value_column_are_named(tmp_path):
    values = [["unknown"], ["unknown"] * 100 + _NUMBERS * 50]
    paths = [tmp_path / "first.csv", tmp_path / "second.csv"]
    for path, amounts in zip(paths, values, strict=True):
        path.write_text("id,amount\n" + "".join(f"1,{amount}\n" for amount in amounts))
    process = run_buftree("sort", *paths, "--key", "id", "--output", tmp_path / "sorted")
    assert "makes this a text column" in process.stderr


def test_text_of_all_blocks_counts_against_later_numbers(sorter):
    text_ids = [f"SKU-{index:060}" for index in range(60_000)]
    number_ids = [str(10**15 + index) for index in range(150_000)]
    ids = text_ids + number_ids[:55_000]
    assert sorter.read("\n".join(["id", *ids]))["id"] == sorted(ids)
    assert "makes this a text column" in sorter.get_error("\n".join(["id", *text_ids, *number_ids]))


@pytest.mark.parametrize("code", ["01067", "+4412345678", "192.168.178.100"])
def test_a_code_in_a_json_string_is_refused_beside_integers(tmp_path, sorter, code):
    pq.write_table(pa.table({"id": [1], "zip": [10115]}), tmp_path / "integers")
    integers = (tmp_path / "integers").read_bytes()
    rows = _format_json_lines({"id": 2, "zip": "80331"})
    assert sorter.read([integers, rows])["zip"] == [10115, 80331]
    assert "leading zero" in sorter.get_error([integers, rows, f"id,zip\n3,{code}\n"])
    rows += _format_json_lines({"id": 3, "zip": code})
    assert "leading zero" in sorter.get_error([integers, rows])


def test_json_strings_among_numbers_are_null_or_named(tmp_path, sorter):
    def make_rows(text):
        return _format_json_lines({"id": 1, "amount": text}, {"id": 2, "amount": 6.25})

    assert sorter.read(make_rows("n/a"))["amount"] == [None, Decimal("6.25")]
    assert "value 'pending'" in _infer_schema(tmp_path, make_rows("pending")).stderr


@pytest.mark.parametrize(
    "content",
    [
        "id,note,amount,\n1,a,5\n2,b,6\n",
        "id,note,amount\n1,a,5,\n2,b,6,\n",
        'note,amount,id,\r\na,5,1,,\r\nb,6,"2",,\r\n',
        "id,note,amount,\n1,a,5,\n2,b,6,\n",
    ],
)
def test_any_line_may_end_with_a_delimiter(command, content):
    assert command.read(content) == {"id": [1, 2], "note": ["a", "b"], "amount": [5, 6]}


@pytest.mark.parametrize(
    "content",
    [
        "id,note,amount\n1,a,\n2,b,6,\n",
        'id,note,amount\r\n1,a,5\r\n2,b,"6",,\r\n',
        "id,note,amount,\n1,a,5,\n2,6,\n",
        "id,note,amount,\n1,a,5,\n2,b,6\n",
        "id,note,amount,\n1,a,5\n2,b,6,\n3,c,7\n",
        "note,id,\na,1\nb,7,2\n",
    ],
)
def test_a_trailing_delimiter_that_may_hide_shifted_values_is_refused(command, content):
    assert "is ambiguous" in command.get_error(content)


@pytest.mark.xfail(
    reason="each file equals a valid one that means something else",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize(
    "content",
    [
        pytest.param('id,note\nAnn,"Cafe\nBob,Pizza 12"\n', id="stray_quotes"),
        pytest.param("id,name,country,note\n1,Smith,Jones,DE,\n", id="unquoted_comma"),
        pytest.param("id,version\n1,1.9\n2,1.11\n", id="labels"),
        pytest.param("id,version\n1,1.1\n2,1.10\n", id="labels_of_equal_value"),
        pytest.param('id,items\n1,"1,10"\n', id="list"),
        pytest.param("id,amount,note\n1,6,50,\n", id="unquoted_decimal_comma"),
        pytest.param('id,note\n1,"Cafe\n2,Pizza 12"\n3,"a,b"\n', id="stray_and_real_quotes"),
        pytest.param("Ann,shop\n\nname,note,id\nBob,cafe,1\n", id="row_above_header"),
    ],
)
def test_malformed_csv_without_evidence_is_refused(sorter, content):
    sorter.get_error(content)


def test_only_a_table_key_cannot_be_empty_before_a_trailing_delimiter(sorter, submitter):
    content = 'note,amount,id\r\na,5,1\r\nb,6,"2",,\r\n'
    assert submitter.read(content) == {"id": [1, 2], "note": ["a", "b"], "amount": [5, 6]}
    assert "is ambiguous" in sorter.get_error(content)


def test_shifted_range_is_refused_if_op_is_renamed(submitter):
    content = "kind,note,id\ninsert,a,1\nrange,,2,\n"
    assert "is ambiguous" in submitter.get_error(content, "--rename", "kind=op")


def test_shifted_row_is_refused_if_the_last_column_is_renamed(command):
    content = "id,amount,remark\n1,5,a\n2,6,50,\n"
    assert "is ambiguous" in command.get_error(content, "--rename", "remark=note")


@pytest.mark.parametrize(
    "amounts",
    [
        ["($1,450.00)", "-$20.50", "$(3.00)", "$7"],
        ["-1.450,00 \u20ac", "20,50- \u20ac", "\u22123\u00a0\u20ac", "+7,00\u20ac"],
        ["(1 450.00)", "20.5-", "-3", "+7"],
    ],
)
def test_accounting_spellings_keep_their_values(command, amounts):
    rows = "".join(f'{index},"{amount}"\n' for index, amount in enumerate(amounts))
    assert command.read("id,amount\n" + rows)["amount"] == [-1450, Decimal("-20.5"), -3, 7]


def test_a_card_number_that_a_spreadsheet_has_rounded_is_refused(submitter):
    assert "spreadsheet has rounded" in submitter.get_error("id,amount\n4.53201E+15,5\n")
    assert submitter.read("id,amount\n4.532015112830366E+15,1.5E+03\n")["id"] == [4532015112830366]


def test_two_currencies_are_not_one_column_of_numbers(submitter, sorter):
    content = "id,amount\n1,$4.50\n2,\u00a33.00\n"
    assert "currency" in submitter.get_error(content)
    assert "'\u00a33.00'" in sorter.get_error(content, key="amount")


@pytest.mark.parametrize("content", ["id;Geb\u00fchr\n1;2\n", '{"id": 1, "Geb\u00fchr": 2}\n'])
def test_a_latin1_name_is_an_error_that_names_the_encoding(command, content):
    assert "'Geb\\xfchr' is not valid UTF-8" in command.get_error(content.encode("latin-1"))
