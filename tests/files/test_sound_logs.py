"""Logs that are odd but sound are read whole."""

from datetime import UTC

import pytest

from hivewise.files.observations import read_rows
from hivewise.files.table import FileError

HEAD = "segment,time,weather,seconds"
ROWS = [f"1,2027-01-04T08:{n:02}:00,clear,{60 + n}" for n in range(30)]


def read(tmp_path, lines):
    (path := tmp_path / "log.csv").write_text("\n".join(lines) + "\n")
    errors = []
    return [o for _, o in read_rows(path, None, UTC, errors.append)], errors


@pytest.mark.parametrize("column", ["note", "description"])
@pytest.mark.parametrize(("row", "cell"), [(1, "12"), (20, "roadworks")])
def test_a_column_that_is_seldom_filled_may_be_left_out(tmp_path, column, row, cell):
    rows = [text + f",{cell}" * (n == row) for n, text in enumerate(ROWS)]
    found, errors = read(tmp_path, [f"{HEAD},{column}", *rows])
    assert (len(found), errors) == (30, [])


def test_a_line_of_units_is_one_bad_row(tmp_path):
    found, errors = read(tmp_path, [HEAD, "id,time,weather,s", *ROWS])
    assert (len(found), [error.line for error in errors]) == (30, [2])


def test_a_further_header_may_start_like_a_comment(tmp_path):
    other = ["# seconds,time,weather,segment", "33,2027-01-04T08:10:00,clear,20"]
    found, errors = read(tmp_path, [f"# {HEAD}", ROWS[0], *other])
    assert ([(o.segment, o.seconds) for o in found], errors) == ([(1, 60), (20, 33)], [])


@pytest.mark.parametrize(
    ("second", "cause"),
    [
        ("duration,time,weather,segment", "no column named seconds"),
        ("# seconds,time,weather,segment", "a comment or a further header"),
    ],
)
def test_no_row_is_read_by_a_header_that_may_not_be_its_own(tmp_path, second, cause):
    with pytest.raises(FileError, match=cause):
        read(tmp_path, [HEAD, second, "33,2027-01-04T08:10:00,clear,20"])


@pytest.mark.xfail(strict=True, reason="a column that is seldom filled may be left out")
def test_a_row_that_lacks_its_seconds_does_not_take_a_seldom_filled_column_s(tmp_path):
    rows = [text + "," + "20" * (n % 3 == 0) for n, text in enumerate(ROWS)]
    found, _ = read(tmp_path, [f"{HEAD},delay", *rows, "2,2027-01-04T08:10:00,clear,12"])
    assert len(found) == 30
