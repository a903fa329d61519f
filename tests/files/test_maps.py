import pytest

from hivewise.files.maps import read_map
from hivewise.files.table import FileError
from hivewise.model.citymap import Segment

HEADER = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"


def test_a_spreadsheets_map_is_read_with_its_ids_exact(tmp_path):
    path, id = tmp_path / "map.csv", 2**63 - 1
    header = "sep=;\nX;Y;Segment;From node;toNode;Length (m);Free flow (s)\n"
    path.write_text(f"{header}-3,5;1 200;{id};1;2;80;9,125")
    assert read_map(path).segments == {id: Segment(id, 1, 2, -3.5, 1200, 80, 9.125)}


def test_a_map_is_read_again_only_once_it_has_changed(tmp_path):
    path = tmp_path / "map.csv"
    path.write_text(f"{HEADER}1,1,2,0,0,80,9\n")
    assert read_map(path) is read_map(str(path))
    path.write_text(f"{HEADER}1,1,2,0,0,80,9\n2,2,3,0,0,80,9\n")
    assert list(read_map(path).segments) == [1, 2]


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        ("", "no segments"),
        ("1,1,2,0,0,80,9\n1,2,3,5,5,80,9\n", "line 3: segment 1 is already on the map"),
        (f"{2**63},1,2,0,0,80,9\n", "line 2: .* does not fit in 64 bits"),
        ("1,1,2,inf,0,80,9\n", "line 2: x 'inf' is not a number"),
        ("1,1,2,0,0,80,-9\n", "line 2: .* cannot be negative"),
    ],
)
def test_a_bad_map_is_refused_with_its_line_and_cause(tmp_path, rows, cause):
    (tmp_path / "map.csv").write_text(HEADER + rows)
    with pytest.raises(FileError, match=cause):
        read_map(tmp_path / "map.csv")


def test_a_missing_map_is_named(tmp_path):
    with pytest.raises(FileError, match=r"nowhere\.csv: No such file"):
        read_map(tmp_path / "nowhere.csv")
