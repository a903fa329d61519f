"""Logs that are odd but sound are read whole, at once or with the option that is named."""

from base64 import b64encode, urlsafe_b64encode
from datetime import UTC
from random import Random

import pytest

from hivewise.files.maps import COLUMNS, read_map
from hivewise.files.observations import read_rows
from hivewise.files.table import FileError
from hivewise.model.citymap import CityMap, Segment
from tests.known.issues import known_issue, should

HEAD = "segment,time,weather,seconds"
ROWS = [f"1,2027-01-04T08:{n:02}:00,clear,{60 + n}" for n in range(30)]


def read(tmp_path, lines, **options):
    (path := tmp_path / "log.csv").write_text("\n".join(lines) + "\n")
    errors = []
    return [o for _, o in read_rows(path, None, UTC, errors.append, **options)], errors


def read_as_advised(tmp_path, lines):
    """Again, with the options that the refusals name."""
    causes = " ".join(error.cause for error in read(tmp_path, lines)[1])
    return read(tmp_path, lines, ragged="--ragged" in causes, hash_rows="--hash-rows" in causes)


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


def test_a_row_that_lacks_its_seconds_does_not_take_a_seldom_filled_column_s(tmp_path):
    rows = [text + "," + "20" * (n % 3 == 0) for n, text in enumerate(ROWS)]
    found, _ = read(tmp_path, [f"{HEAD},delay", *rows, "2,2027-01-04T08:10:00,clear,12"])
    assert len(found) == 30


def test_a_first_row_that_lacks_its_seconds_is_known_by_the_rows_below(tmp_path):
    rows = [f"{text},20" for text in ROWS]
    found, errors = read(tmp_path, [f"{HEAD},delay", "2,2027-01-04T08:10:00,clear,12", *rows])
    assert (len(found), [error.line for error in errors]) == (30, [2])


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ([f"# {HEAD}", HEAD, "# seconds,time,weather,segment"], "a comment or a further header"),
        ([HEAD, "\t# seconds,time,weather,segment"], "a comment or a further header"),
        ([HEAD, "// seconds,time,weather,segment"], "or its //"),
        ([HEAD, "' seconds,time,weather,segment"], "or its '"),
        ([HEAD, "<!-- seconds,time,weather,segment -->"], "or its <!--"),
        (["# seconds,time,weather,segment", "road,time,weather,secs"], "no column named segment"),
    ],
)
def test_no_row_is_read_by_a_header_that_is_commented_out(tmp_path, lines, cause):
    with pytest.raises(FileError, match=cause):
        read(tmp_path, [*lines, "20,2027-01-04T08:10:00,clear,33"])


@pytest.mark.parametrize("filled", [range(0, 90, 20), range(3), range(45, 75)])
def test_rows_that_fill_a_seldom_filled_column_get_no_others_refused(tmp_path, filled):
    rows = [text + ",12" * (n in filled) for n, text in enumerate(3 * ROWS)]
    found, errors = read_as_advised(tmp_path, [f"{HEAD},diversion", *rows])
    assert (len(found), errors) == (90, [])


@pytest.mark.parametrize("line", ["", "# a new day"])
def test_a_line_that_is_no_row_does_not_excuse_a_short_one(tmp_path, line):
    rows = [text + "," + "14" * (n % 4 == 1) for n, text in enumerate(ROWS)]
    short = "2,2027-01-04T08:10:00,clear,12"
    found, errors = read(tmp_path, [f"{HEAD},passengers", short, *rows[:9], line, *rows[9:]])
    assert (len(found), [error.line for error in errors]) == (30, [2])


@pytest.mark.parametrize(
    ("column", "filled"),
    [
        ("delay_s", range(25, 300, 20)),
        ("delay", range(12)),
        ("delay", [*range(21), *range(40, 300, 3)]),
        ("delay", [n for n in range(300) if n % 3]),
        ("delay", [n for n in range(300) if n % 25]),
    ],
)
def test_a_log_is_read_whole_however_often_it_fills_its_last_cell(tmp_path, column, filled):
    rows = [text + ",7" * (n in filled) for n, text in enumerate(10 * ROWS)]
    found, errors = read_as_advised(tmp_path, [f"{HEAD},{column}", *rows])
    assert (len(found), errors) == (300, [])


@pytest.mark.parametrize("faulty", [1, 10, 100])
@pytest.mark.parametrize("place", [0, 15, 30])
def test_a_row_that_lacks_its_seconds_is_named_among_rows_of_either_length(tmp_path, place, faulty):
    rows = [text + ",20" * (n % 3 == 2) for n, text in enumerate(ROWS)]
    rows[place:place] = ["2,2027-01-04T08:10:00,clear,12"] * faulty
    found, errors = read(tmp_path, [f"{HEAD},delay", *rows])
    assert {o.segment for o in found} == {1}
    assert {error.line - 2 for error in errors} >= set(range(place, place + faulty))


def test_short_rows_are_named_if_the_next_column_could_pass_for_their_seconds(tmp_path):
    rows = [text + ",70" * (n % 10 == 9) for n, text in enumerate(ROWS)]
    found, errors = read(tmp_path, [f"{HEAD},planned", *rows])
    assert (len(found), len(errors)) == (3, 27)
    mended = [row + "," * (row.count(",") == 3) for row in rows]
    assert len(read(tmp_path, [f"{HEAD},planned", *mended])[0]) == 30


@pytest.mark.parametrize(
    ("header", "whole", "short", "is_read"),
    [
        (f"{HEAD},kmh,note", "1,{t},rain,60,30,ok", "1,{t},rain,30,ok", False),
        (f"{HEAD},kmh,note", "1,{t},rain,60,30,ok", "1,{t},rain,60,30", False),
        (f"{HEAD},name,kmh", "1,{t},rain,60,Ann,30", "1,{t},rain,60,Ann", True),
        ("segment,time,seconds,weather,kmh", "1,{t},60,rain,30", "1,{t},60,rain", True),
        ("segment,weather,seconds,time,sent", "1,rain,60,{t},{t}", "1,rain,60,{t}", False),
    ],
)
def test_a_short_row_is_read_if_no_cell_can_have_slipped(tmp_path, header, whole, short, is_read):
    rows = [row.format(t="2027-01-04T08:10") for row in (whole, short, whole)]
    found, errors = read(tmp_path, [header, *rows])
    assert (len(found), len(errors)) == (2 + is_read, 1 - is_read)


@pytest.mark.parametrize(
    ("column", "cell"), [("district", ",North"), ("account", ""), ("speed_class", ",fast")]
)
def test_a_column_of_text_is_not_taken_for_a_measure_by_its_name(tmp_path, column, cell):
    rows = [text + cell * (n > 5) for n, text in enumerate(ROWS)]
    found, errors = read_as_advised(tmp_path, [f"{HEAD},{column}", *rows])
    assert (len(found), errors) == (30, [])


def test_short_rows_are_judged_by_their_own_header_in_a_joined_file(tmp_path):
    joined = [f"{HEAD},note", *ROWS, f"{HEAD},delay", ROWS[0], f"{ROWS[1]},70"]
    found, errors = read(tmp_path, joined)
    assert (len(found), [error.line for error in errors]) == (31, [33])


@pytest.mark.parametrize("last", ["", ",note", ",delay", ",speed,note", ",id"])
def test_a_row_is_read_alike_whatever_rows_stand_round_it(tmp_path, last):
    ends = ["", ",", ",12", ",12,", ",jam", ",jam,,", ",,,", ",12,13,14"]
    rows = [f"{first},{ROWS[0]}{end}" for first in ("van", "#van", "#N/A") for end in ends]

    def verdicts(some):
        found, errors = read(tmp_path, [f"vehicle,{HEAD}{last}", *some])
        causes, good = {error.line - 2: error.cause for error in errors}, iter(found)
        return [causes.get(n) or next(good).seconds for n in range(len(some))]

    alone = {row: verdicts([row])[0] for row in rows}
    for usual in rows:
        log = [usual] * 25 + rows
        assert verdicts(log) == [alone[row] for row in log]


@pytest.mark.parametrize(
    ("columns", "end"),
    [("", ","), ("", ",,,"), (",", ""), (",note", ",jam,"), (",id", ",t1,"), (",speed", ",,")],
)
def test_a_row_of_another_width_needs_no_option_if_nothing_can_have_moved(tmp_path, columns, end):
    found, errors = read(tmp_path, [HEAD + columns, ROWS[0] + end])
    assert ([o.seconds for o in found], errors) == ([60], [])


@pytest.mark.parametrize("place", [0, 25])
@pytest.mark.parametrize("cells", [["20"], ["20", "", ""]])
def test_a_few_rows_that_lack_their_seconds_do_not_excuse_each_other(tmp_path, place, cells):
    rows = [f"{text},{cells[n % len(cells)]}" for n, text in enumerate(ROWS)]
    rows[place:place] = ["2,2027-01-04T08:10:00,clear,12"] * 5
    found, errors = read(tmp_path, [f"{HEAD},delay", *rows])
    assert (len(found), len(errors)) == (30, 5)


@pytest.mark.parametrize("mark", ["\ufeff# ", "\ufeff // ", "__", "REM ", "was: "])
def test_whatever_stands_before_a_header_may_comment_it_out(tmp_path, mark):
    with pytest.raises(FileError, match="a comment or a further header"):
        read(tmp_path, [f"id,{HEAD}", f"{mark}id,seconds,time,weather,segment", f"a,{ROWS[0]}"])


@pytest.mark.parametrize(
    ("first", "second"),
    [("id", '\ufeff"id"'), ("id", "trip_id"), ("id", "Bus line"), ("_id", "_id"), ("A id", "A id")],
)
def test_a_further_header_may_start_with_any_column(tmp_path, first, second):
    other = [f"{second},seconds,time,weather,segment", "b,33,2027-01-04T08:10:00,clear,20"]
    found, errors = read(tmp_path, [f"{first},{HEAD}", f"a,{ROWS[0]}", *other])
    assert ([(o.segment, o.seconds) for o in found], errors) == ([(1, 60), (20, 33)], [])


def test_a_log_that_leaves_out_a_number_like_its_seconds_is_read_whole(tmp_path):
    rows = [text + ",70" * (n % 10 == 9) for n, text in enumerate(ROWS)]
    found, errors = read_as_advised(tmp_path, [f"{HEAD},planned", *rows])
    assert ([o.seconds for o in found], errors) == ([*range(60, 90)], [])


@pytest.mark.parametrize("commented", [[0], [3], [29], range(1, 30)], ids=str)
@pytest.mark.parametrize("first", ["t{}", "{}", "van", "", "{:08x}-ab", '"t{}"', '"van, {}"', '""'])
def test_a_row_that_is_commented_out_is_named(tmp_path, first, commented):
    rows = [f"{'#' * (n in commented)}{first.format(n)},{row}" for n, row in enumerate(ROWS)]
    found, errors = read(tmp_path, [f"vehicle,{HEAD}", *rows])
    assert [error.line - 2 for error in errors] == [*commented]
    assert len(found) == 30 - len(commented)


@pytest.mark.parametrize(
    ("usual", "odd"),
    [("#1", "#2"), ("van", "#N/A"), ("van", "#REF!"), ("", "#jam"), ("ok", "#12"), ("a", '"#b"')],
)
def test_a_first_cell_may_start_with_a_hash(tmp_path, usual, odd):
    rows = [f"{usual if n % 5 else odd},{row}" for n, row in enumerate(ROWS)]
    found, errors = read_as_advised(tmp_path, [f"vehicle,{HEAD}", *rows])
    assert (len(found), errors) == (30, [])


def test_a_log_whose_rows_are_all_commented_out_stores_none(tmp_path):
    rows = [f"#t{n},{row}" for n, row in enumerate(ROWS)]
    assert not read(tmp_path, [f"id,{HEAD}", *rows])[0]


@pytest.mark.parametrize("note", ["", "jam"])
@pytest.mark.parametrize("end", ["", ","])
@pytest.mark.parametrize("split", [range(1), range(20), range(20, 30), range(29)], ids=str)
def test_a_row_with_a_split_cell_is_named_though_its_last_is_empty(tmp_path, split, end, note):
    cells = {True: "High St, north,15,120,", False: f"Mill Rd,15,120,{note}"}
    rows = [f"1,2027-01-04T08:10,clear,{cells[n in split]}{end}" for n in range(30)]
    found, errors = read(tmp_path, ["segment,time,weather,street,speed,seconds,note", *rows])
    assert [error.line - 2 for error in errors] == [*split] and {o.seconds for o in found} == {120}


@pytest.mark.parametrize("every", [1, 2, 30])
@pytest.mark.parametrize(("column", "cell"), [("", ""), (",speed", ",15"), (",note", ",jam")])
def test_rows_may_end_with_a_spare_delimiter(tmp_path, column, cell, every):
    rows = [row + cell + "," * (n % every == 0) for n, row in enumerate(ROWS)]
    found, errors = read_as_advised(tmp_path, [HEAD + column, *rows])
    assert (len(found), errors) == (30, [])


def test_a_log_with_a_split_cell_in_every_row_stores_none(tmp_path):
    assert not read(tmp_path, [f"{HEAD},delay", *(f"{row},5," for row in ROWS)])[0]


@pytest.mark.parametrize("first", ["segment", "\ufeffsegment", '"segment"', "id,segment"])
def test_a_further_header_with_no_line_break_before_it_stops_the_file(tmp_path, first):
    lines = [f"{HEAD},speed", f"{ROWS[0]},15{first},time,weather,speed,seconds", f"{ROWS[1]},120"]
    with pytest.raises(FileError, match="line 2: a further header starts"):
        read(tmp_path, lines)


def map_with_lanes(tmp_path, endings):
    rows = [f"{n},{n},{n + 1},{500 * n},250,{ending}" for n, ending in enumerate(endings)]
    (path := tmp_path / "map.csv").write_text("\n".join([",".join([*COLUMNS, "lanes"]), *rows]))
    return path


SOME_LACK_LANES = ["500,36,2", "30,2,4", "500,36"] * 20


@pytest.mark.parametrize("others", [["500,36,2"] * 40, SOME_LACK_LANES])
def test_a_map_s_row_that_lacks_its_length_is_named(tmp_path, others):
    with pytest.raises(FileError, match="line 2: the header has 8 cells"):
        read_map(map_with_lanes(tmp_path, ["36,2", *others]))


@pytest.mark.parametrize("endings", [SOME_LACK_LANES, [*["500,36,66"] * 59, "500,36"]])
def test_a_map_whose_writer_leaves_out_empty_last_cells_is_read_as_advised(tmp_path, endings):
    with pytest.raises(FileError, match="map_ragged"):
        read_map(path := map_with_lanes(tmp_path, endings))
    assert len(read_map(path, ragged=True).segments) == 60


@pytest.mark.parametrize("others", [1, 15, 29])
def test_rows_with_a_spare_delimiter_are_read_beside_others_that_end_with_no_note(tmp_path, others):
    rows = [f"{row},15," + "," * (n >= others) for n, row in enumerate(ROWS)]
    found, errors = read_as_advised(tmp_path, [f"{HEAD},speed,note", *rows])
    assert (len(found), errors) == (30, [])


def test_one_row_without_the_spare_delimiter_casts_no_doubt_on_the_rest(tmp_path):
    found, errors = read_as_advised(
        tmp_path, [f"{HEAD},speed", *(f"{r},15," for r in ROWS), f"{ROWS[0]},"]
    )
    assert (len(found), errors) == (31, [])


@pytest.mark.parametrize("mark", ["#", "## ", "#\t", "// ", "--", "%"])
def test_a_row_that_is_commented_out_before_its_time_is_named(tmp_path, mark):
    rows = [f"{mark * (n == 3)}2027-01-04T08:{n:02}:00,1,clear,60" for n in range(30)]
    found, errors = read(tmp_path, ["time,segment,weather,seconds", *rows])
    assert (len(found), [error.line for error in errors]) == (29, [5])
    assert "commented out" in str(errors[0])


@pytest.mark.parametrize("segment", ["-2", "+2", "2.0", "2 "])
def test_a_map_s_row_with_the_cells_x_and_y_is_no_header(tmp_path, segment):
    rows = ["1,1,2,250,0,500,36,N,", f"{segment},2,3,750,0,500,36,Y,X"]
    (path := tmp_path / "map.csv").write_text(
        "\n".join([",".join(COLUMNS) + ",lit,bus", *rows, ""])
    )
    assert len(read_map(path).segments) == 2


@pytest.mark.parametrize("mark", ["//", "--", "%", ";", "// "])
def test_another_formats_comment_mark_needs_the_users_word(tmp_path, mark):
    lines = [f"id,{HEAD}", f"{mark}t3,{ROWS[0]}", f'"{mark}t4",{ROWS[1]}']
    found, errors = read(tmp_path, lines)
    assert ([o.id for o in found], [error.line for error in errors]) == ([f"{mark}t4"], [2])
    assert len(read_as_advised(tmp_path, lines)[0]) == 2


@pytest.mark.parametrize("id", ["//9kQz+bX0aLr2TtYw8CFg==", "--9kQz_bX0aLr2TtYw8CFg"])
def test_a_random_id_may_start_with_such_a_mark(tmp_path, id):
    ids = [f"aB{id[2:]}", id]
    found, errors = read(tmp_path, [f"id,{HEAD}", *map(",".join, zip(ids, ROWS, strict=False))])
    assert ([o.id for o in found], errors) == (ids, [])


def test_a_log_that_is_cut_anywhere_gives_only_rows_that_it_has_when_whole(tmp_path):
    text = f"{HEAD}\n1,2027-01-04T08:10,clear,61.5\n1,2027-01-04T08:20,clear,486\n"
    city, whole = CityMap([Segment(1, 1, 2, 0, 0, 500, 36)]), [61.5, 486]
    for size in range(len(HEAD) + 1, len(text) + 1):
        (path := tmp_path / "log.csv").write_text(part := text[:size])
        errors = []
        found = [o.seconds for _, o in read_rows(path, city, UTC, errors.append)]
        assert found == whole[: part.count("\n") - 1]
        assert len(errors) == (part[-1] != "\n")


@pytest.mark.parametrize("size", [8, 12, 16, 20, 24, 32, 64])
@pytest.mark.parametrize(("mark", "encode"), [("//", b64encode), ("--", urlsafe_b64encode)])
@pytest.mark.parametrize("padding", ["", "="])
def test_a_random_id_is_told_from_one_that_is_commented_out(tmp_path, size, mark, encode, padding):
    id = "0aZ" + encode(Random(size).randbytes(size)).decode().rstrip(padding)[3:]
    ids = [id, f"{mark}aZ{id[4:]}", mark + id]
    found, errors = read(tmp_path, [f"id,{HEAD}", *map(",".join, zip(ids, ROWS, strict=False))])
    assert ([o.id for o in found], [error.line for error in errors]) == (ids[:2], [4])


def test_a_ragged_row_that_lost_its_seconds_does_not_take_the_next_columns(tmp_path):
    rows = [f"{ROWS[0]},12", ROWS[1], "1,2027-01-04T08:40:00,clear,12"]
    (path := tmp_path / "log.csv").write_text("\n".join([f"{HEAD},satellites", *rows, ""]))
    city, errors = CityMap([Segment(1, 1, 2, 0, 0, 500, 36)]), []
    found = read_rows(path, city, UTC, errors.append, ragged=True)
    assert [o.seconds for _, o in found] == [60, 61]
    assert [(error.line, "another column's" in error.cause) for error in errors] == [(4, True)]


@pytest.mark.parametrize("above", [[], [20], [20, 22]], ids=str)
def test_a_row_with_any_base64_id_can_be_commented_out_with_slashes(tmp_path, above):
    ids = [*("aB" * (length // 2) for length in above), "//9kQz+bX0aLr2TtYw8CFg"]
    found, errors = read(tmp_path, [f"id,{HEAD}", *map(",".join, zip(ids, ROWS, strict=False))])
    assert ([o.id for o in found], len(errors)) == (ids[:-1], 1)


@known_issue("a row that lost its seconds has the bytes of one that left out its last cell (948)")
def test_a_ragged_row_does_not_take_a_likely_number_from_the_next_column(tmp_path):
    (path := tmp_path / "log.csv").write_text(f"{HEAD},kmh\n1,2027-01-04T08:40:00,clear,50\n")
    city = CityMap([Segment(1, 1, 2, 0, 0, 500, 36)])
    should(not list(read_rows(path, city, UTC, lambda _: None, ragged=True)), "50 s is stored")
