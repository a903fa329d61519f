"""Rows as a program writes them are read by a quicker way, which must give the same map."""

import pytest

from hivewise.files.maps import COLUMNS, read_map
from hivewise.files.table import FileError

ROWS = [f"{n},{n},{n + 1},{n}00.5,-0,100,9\n" for n in range(600)]


def read(path, rows):
    path.write_text(",".join(COLUMNS) + "\n" + "".join(rows))
    return read_map(path)


@pytest.mark.parametrize("at", [0, 300, 600])
@pytest.mark.parametrize("odd", ["# a note\n", "\n", ",".join(COLUMNS) + "\n"])
def test_a_line_of_another_kind_costs_no_row(tmp_path, at, odd):
    mixed = read(tmp_path / "mixed.csv", [*ROWS[:at], odd, *ROWS[at:]])
    assert (mixed.digest, len(mixed.segments)) == (read(tmp_path / "bare.csv", ROWS).digest, 600)


BAD = [f"900,1,2,{x},0,100,9\n" for x in ("1.2.3", "x", "1e999", "null", "true")]
BAD += [f"{2**63},1,2,0,0,100,9\n", "900,1,2,0,0,-1,9\n", "900,1,2,0,0,1,9],[901,1,2,0,0,1,9\n"]


@pytest.mark.parametrize("bad", BAD)
def test_a_bad_row_is_named_by_its_line(tmp_path, bad):
    with pytest.raises(FileError, match="line 302"):
        read(tmp_path / "map.csv", [*ROWS[:300], bad, *ROWS[300:]])
