"""Files are read as people save them, and what cannot be read is named."""

import gzip
import json
import time
import tracemalloc
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hivewise.files.observations import parse_observation, read_rows, toward_time_order
from hivewise.files.table import FileError
from hivewise.files.times import city_time
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import describe_slot, split

ZONE = ZoneInfo("Europe/Copenhagen")
LONG_ID = 2**53 + 1
CITY = CityMap(Segment(n, 0, 1, 0, 0, 100, 10) for n in (8812, LONG_ID))
HEADER = "segment,time,weather,seconds\n"
ROW = "8812,2027-01-04T08:10:00,rain,61.5\n"
PLAIN = f"{HEADER}{ROW}{LONG_ID},2027-01-04T17:40:00,clear,1250\n"


@pytest.fixture
def read(tmp_path):
    def read(content, name="trips.csv", **options):
        path = tmp_path / name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return [o for _, o in read_rows(path, CITY, ZONE, **options)]

    return read


SAME = {
    "windows.csv": "\ufeff" + PLAIN.replace("\n", "\r\n"),
    "packed.csv.gz": gzip.compress(PLAIN.encode(), mtime=0),
    "tabs.tsv": PLAIN.replace(",", "\t"),
    "joined.csv": f"My trips\n\n{PLAIN.replace(ROW, ROW + HEADER)},,,\n# exported today\n",
    "joined otherwise.csv": f"{HEADER}{ROW}\ufeffsegment,time,kmh,Weather,note,seconds\n"
    f"{LONG_ID},2027-01-04T17:40,30,clear,,1250\n",
    "shuffled.csv": 'Seconds, Note, WEATHER, Segment, Time\n61.5,"a,\nb", Rain, 8812.0,'
    f'2027/01/04 8:10 AM\n"1,250.0",,CLEAR,{LONG_ID},"Jan 4, 2027 5:40 PM"\n',
    "danish.csv": "segment;time;weather;seconds\n8.812;04.01.2027 08:10;rain;61,5\n"
    f"{LONG_ID};04.01.2027 17:40;clear;1.250,0\n",
    "padded.csv": f'note,{HEADER}"a" ,{ROW}"b"  ,{LONG_ID},2027-01-04T17:40,"clear" ,"1250" ',
    "offsets.jsonl": '{"Segment":"8,812","time":"2027-01-04T07:10Z","weather":"rain",'
    '"seconds":61.5}'
    f'\n\n{{"segment":{LONG_ID}.0,"time":"2027-01-04 11:40:00 -0500","weather":"clear",'
    '"seconds":1250,"id":null}',
}


@pytest.mark.parametrize("name", SAME)
def test_the_same_trips_are_the_same_observations_however_they_were_saved(read, name):
    plain = read(PLAIN)
    assert [(o.segment, o.time.hour, o.seconds) for o in plain] == [
        (8812, 8, 61.5),
        (LONG_ID, 17, 1250),
    ]
    zone = ZONE if name == "offsets.jsonl" else None
    expected = [(o.time, replace(o, time=o.time.replace(tzinfo=zone))) for o in plain]
    assert [(o.wall_time, o) for o in read(SAME[name], name)] == expected


def test_true_repeats_count_and_a_longer_export_adds_only_what_is_new(read):
    first, longer = (set(read(text)) for text in (HEADER + ROW * 2, PLAIN + ROW * 2))
    assert (len(first), len(longer)) == (2, 4) and first < longer


def test_a_files_ids_are_kept_and_a_source_keeps_equal_trips_of_two_logs_apart(read):
    text = f"id,{HEADER}1.250,{ROW},{ROW},{ROW}".replace(",", ";")
    assert read(text)[0].id == "1.250"
    north, again, south = ({*read(text, source=s)} for s in ("n", "n", "s"))
    assert north == again and len(north | south) == 6 and {o.source for o in north} == {"n"}


def test_only_a_row_that_can_hold_no_trip_is_a_comment(read):
    errors = []
    text = f'id,{HEADER[:-1]},note\n#1,{ROW}"# 2",{ROW}#x\n# by me, today\n# padded,,,,,\n#3,8812\n'
    assert [o.id for o in read(text, on_error=errors.append, hash_rows=True)] == ["#1", "# 2"]
    assert [error.line for error in errors] == [7]
    assert len(read(f"{HEADER}# {ROW}{ROW}")) == 1


@pytest.mark.parametrize(
    ("delimiter", "cell", "unsettled", "point", "comma"),
    [
        (";", "1,500", None, 1500, 1.5),
        (";", "1.500", None, 1.5, 1500),
        ("\t", "1.500", None, 1.5, 1500),
        ("|", "1,500", None, 1500, 1.5),
        (",", '"1,500"', None, 1500, 1.5),
        (",", "1.500", 1.5, 1.5, 1500),
        (";", "61,5", 61.5, None, 61.5),
        (";", "61.5", 61.5, 61.5, None),
        (";", "1 500,25", 1500.25, None, 1500.25),
        (";", "1,500.25", 1500.25, 1500.25, None),
    ],
)
def test_only_the_option_settles_a_decimal_mark(read, delimiter, cell, unsettled, point, comma):
    for other in ("56.1629", '"8812,8813"'):
        rows = [[*HEADER[:-1].split(","), "x"], ["8812", "2027-01-04 08:10", "rain", cell, other]]
        text = "\n".join(map(delimiter.join, rows))
        for decimal, seconds in ((None, unsettled), ("point", point), ("comma", comma)):
            errors = []
            found = [o.seconds for o in read(text, decimal=decimal, on_error=errors.append)]
            assert found == ([seconds] if seconds else [])
            assert ["decimal" in error.cause for error in errors] == ([] if seconds else [True])


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("#N/A,2027-01-04T08:10,rain,60", "segment '#N/A' is not a whole number"),
        ("88_12,2027-01-04T08:10,rain,60", "segment '88_12' is not a whole number"),
        ("8812,2027-01-04T08:10,rain,6_0", "seconds '6_0' is not a number"),
        ("8.000,2027-01-04T08:10,rain,60", "not a whole number in plain digits"),
        ("9.0072E+15,2027-01-04T08:10,rain,60", "not a whole number in plain digits"),
        ("8812,2027-01-04T08:10,rainy,60", "clear, rain, snow, fog (did you mean rain?)"),
        ("8812,2027-01-04T25:35,rain,60", "hour must be in 0..23"),
        ("8812,2027-01-04 08:10-08:12,rain,60", "a range"),
        ("8812,2027-01-04T08:10:00-08:12,rain,60", "a range"),
        ("8812,2027-01-04T07:00-10:00,rain,60", "a range"),
        ("8812,2027-01-04T08:00-08:30,rain,60", "a range"),
        ("8812,2027-01-04 08:00 -12:00,rain,60", "a range"),
        ("8812,2027-01-04 08:00:00-09:00:00,rain,60", "not a date and a time of day"),
        ('8812,"mar, 5 ene 2027 08:10",rain,60', "'ene' is not the English name"),
        ("8812,5 marraskuuta 2027 08:10,rain,60", "not the English name"),
        ("8812,2027-01-04T08:10,rain,61500", "milliseconds"),
        ("8812,2027-01-04T08:10,rain,0.2", "impossible for segment 8812"),
        ("8812,2027-01-04,rain,60", "not a date and a time of day"),
        ("8812,04/01/2027 08:10,rain,60", "ambiguous"),
        ("8812,0001-01-01T00:00+14:00,rain,60", "out of range"),
        ('8812,2027-01-04T08:10,rain,"1,250"', "ambiguous; write 1250 or 1.2500"),
        ("8812,2027-01-04T08:10,rain,61,5", "the header has 4 cells, but this row 5"),
        ("8812,2027-01-04T08:10,rain,nan", "seconds 'nan' is not a number"),
        ("8812,2027-01-04T08:10,rain,0", "seconds"),
        ("8812,2027-01-04T08:10,rain,", "no seconds"),
    ],
)
def test_a_bad_row_is_named_by_line_and_cause_and_costs_no_other(read, row, cause):
    errors = []
    assert len(read(f"{HEADER}{ROW}\n{row}\n{ROW}", on_error=errors.append)) == 2
    (error,) = errors
    assert "trips.csv, line 4: " in str(error) and cause in error.cause


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.csv", "", "empty"),
        ("a.csv", "segment,time,seconds\n", "line 1: no column named weather"),
        ("a.csv", "seconds," + PLAIN, "two columns are named seconds"),
        ("a.csv", PLAIN.encode("utf-16"), "not UTF-8"),
        ("a.csv", f'note,{HEADER}"oops,{ROW},{ROW}', "line 2: .*quote"),
        ("a.csv", "segment;time;weather;seconds\n8812;2027-01-04T08:10;rain;1.250\n", "ambiguous"),
        ("a.csv.gz", gzip.compress(PLAIN.encode(), mtime=0)[:-12], "not a complete gzip file"),
        ("a.jsonl", "", "empty"),
        ("a.json", "[\n{}\n]", "one object on each line"),
        ("a.jsonl", '\n{"segment": 8812,\n', "line 2"),
        ("a.jsonl", '{"segment": true}', "segment must be a number or a string"),
    ],
)
def test_a_bad_file_is_refused_with_the_cause(read, name, content, cause):
    with pytest.raises(FileError, match=cause):
        read(content, name)


@pytest.fixture(params=["UTC", "America/Los_Angeles", "Asia/Kolkata"])
def machine_zone(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", request.param)
        time.tzset()
        yield
    time.tzset()


@pytest.mark.usefixtures("machine_zone")
@pytest.mark.parametrize(
    ("written", "days", "hour"),
    [
        ("2027-01-04T08:10:00", "weekday", 8),
        ("2027-01-04T08:59:59.999", "weekday", 8),
        ("2027-01-04T07:10:00Z", "weekday", 8),
        ("2027-01-04T02:10-05:00", "weekday", 8),
        ("2027-01-04 02:10 UTC-05:00", "weekday", 8),
        ("2027-01-04 02:10:00\N{MINUS SIGN}05:00", "weekday", 8),
        ("Tues, 5th of Jan 2027 at 8:10", "weekday", 8),
        ("2027-07-05T06:10:00Z", "weekday", 8),
        ("2027-01-08T23:30:00Z", "weekend", 0),  # already Saturday in the city
        ("2027-03-28T00:59:00Z", "weekend", 1),  # the clocks go forward
        ("2027-03-28T01:00:00Z", "weekend", 3),
        ("2027-03-28T08:10:00", "weekend", 8),
        ("2027-10-31T00:30:00Z", "weekend", 2),  # the clocks go back
        ("2027-10-31T01:30:00Z", "weekend", 2),
        ("2027-10-31T07:10:00Z", "weekend", 8),
    ],
)
def test_a_time_lands_in_the_citys_hour_whatever_the_machines_zone(written, days, hour):
    fields = {"segment": 8812, "time": written, "weather": "fog", "seconds": 60, "id": "mine"}
    observation = parse_observation(fields, ZONE)
    assert describe_slot(split(observation.sample()[0])[1]) == (days, hour, "fog")
    assert observation.id == "mine"


@settings(derandomize=True, database=None, deadline=None, max_examples=200)
@given(
    st.datetimes(datetime(1990, 1, 1), datetime(2090, 1, 1)),
    st.sampled_from(["%Y-%m-%d %H:%M", "%d.%m.%Y %H:%M", "%a, %d %b %Y %I:%M %p", "%Y%m%dT%H%M"]),
)
def test_a_written_time_reads_back(when, layout):
    assert city_time(when.strftime(layout), ZONE) == when.replace(second=0, microsecond=0)


@settings(derandomize=True, database=None, deadline=None, max_examples=300)
@given(
    st.sampled_from(["segment", "time", "weather", "seconds", "id"]),
    st.text()
    | st.text("0123456789-:.,T +ZAPM")
    | st.floats()
    | st.integers()
    | st.lists(st.none()),
)
def test_any_value_gives_an_observation_or_a_value_error(name, value):
    fields = {"segment": 8812, "time": "2027-01-04T08:10", "weather": "fog", "seconds": 60}
    try:
        observation = parse_observation(fields | {name: value}, ZONE)
    except ValueError as error:
        assert name in str(error)
    else:
        assert type(observation.segment) is int and 0 < observation.seconds <= 86_400


def test_a_key_counts_however_it_is_spelt_and_two_spellings_must_agree():
    fields = {"segment": 8812, "time": "2027-01-04T08:10:00", "weather": "fog", "seconds": 60}
    assert parse_observation(fields | {"Id": "a"}, ZONE).id == "a"
    with pytest.raises(ValueError, match="two keys are named id"):
        parse_observation(fields | {"ID": "a", "id": "b"}, ZONE)
    with pytest.raises(ValueError, match="lost digits"):
        parse_observation(fields | {"segment": float(LONG_ID)}, ZONE)


def test_ordering_holds_back_no_more_than_its_window_and_loses_no_row_to_a_bad_file(tmp_path):
    path, minutes = tmp_path / "trips.csv", [50, 10, 40, 20, 20, 59, 30, 5]
    rows = "".join(ROW.replace("08:10", f"08:{minute:02}") for minute in minutes)
    path.write_text(f'{HEADER}{rows}"left open')
    ordered = []
    with pytest.raises(FileError, match="quote"):
        for _, observation in toward_time_order(read_rows(path, CITY, ZONE), window=2):
            ordered.append(observation)
    assert [o.time.minute for o in ordered] == [50, 10, 20, 20, 30, 5, 40, 59]
    assert len(set(ordered)) == len(minutes)


@pytest.mark.parametrize("name", ["log.csv", "log.jsonl"])
def test_an_endless_line_is_refused_by_its_number_in_little_memory(tmp_path, name):
    with (path := tmp_path / name).open("wb") as file:
        file.write(b"segment,time,weather,seconds\n" if name == "log.csv" else b"\n")
        file.truncate(200_000_000)
    tracemalloc.start()
    try:
        with pytest.raises(FileError, match="line 2: a line may have at most"):
            list(read_rows(path, None, ZONE))
        assert tracemalloc.get_traced_memory()[1] < 10_000_000
    finally:
        tracemalloc.stop()


def test_rows_under_a_further_header_that_lacks_a_column_are_not_guessed_at(read):
    with pytest.raises(FileError, match="line 3: this further header has no column named seconds"):
        read(f"{HEADER}{ROW}segment,time,weather,kmh\n{ROW}", on_error=[].append)


def test_a_row_that_is_commented_out_is_never_stored(read):
    errors = []
    found = read(f"id,{HEADER}a,{ROW}# b,{ROW}", on_error=errors.append)
    assert [o.id for o in found] == ["a"]
    assert [(e.line, "may start a comment" in e.cause) for e in errors] == [(3, True)]


def test_quotes_mean_nothing_in_a_comment_and_nor_does_a_hash_in_quotes(read):
    comments = '# new sensor, "North Gate" from here on\n# 5, "open\n"# as a sheet, saves it",,,\n'
    assert len(read(f"{HEADER}{ROW}{comments}{ROW}")) == 2
    assert len(read(f'note,{HEADER}"a\n# b",{ROW}')) == 1


@pytest.mark.parametrize("between", [0, 5])
@pytest.mark.parametrize("place", [0, 2, 4])
def test_two_ditto_marks_do_not_swallow_the_rows_between_them(read, place, between):
    def noted(line, note):
        cells = line.strip().split(",")
        return ",".join([*cells[:place], note, *cells[place:]]) + "\n"

    ditto = noted(ROW, '"')
    with pytest.raises(FileError, match="line 2: a quote here takes in the rows below it"):
        read(noted(HEADER, "note") + ditto + noted(ROW, "") * between + ditto)


@pytest.mark.parametrize(
    ("ends", "is_whole"),
    [
        (["184,", "185,", "18"], False),
        (["61.25,"] * 30 + ["61.2"], False),
        (["120,", "130.5,", "95"], False),
        (["60,r-9", "60,r-10", "60,r-11"], False),
        (["60,r-9", "60,r-10", '60,"r-11"'], True),
        (["184,", "185,", "18,"], False),
        (["184,", "185,", "18,\n"], True),
    ],
)
def test_a_last_line_that_may_be_half_written_is_named(read, ends, is_whole):
    rows, errors = [f"8812,2027-01-04T08:10,rain,{end}" for end in ends], []
    found = read("\n".join([f"{HEADER[:-1]},id", *rows]), on_error=errors.append)
    assert len(found) == len(ends) - (not is_whole)
    assert [error.line for error in errors] == [len(ends) + 1] * (not is_whole)


@pytest.mark.parametrize(("last", "is_read"), [("kmh", False), ("id", False), ("note", True)])
def test_a_short_row_needs_the_users_word_unless_what_it_lacks_is_text(read, last, is_read):
    errors, text = [], f"{HEADER[:-1]},{last}\n{ROW}"
    assert len(read(text, on_error=errors.append)) == is_read
    assert ["--ragged" in error.cause for error in errors] == [True] * (not is_read)
    assert read(text, ragged=True) == read(HEADER + ROW)


def saved(name, **more):
    fields = {"segment": 8812, "time": "2027-01-04T08:10", "weather": "rain", "seconds": 61.5}
    if name.endswith(".jsonl"):
        return json.dumps(fields | more)
    return "".join(
        ",".join(map(str, row)) + "\n" for row in zip(*(fields | more).items(), strict=True)
    )


@pytest.mark.parametrize("name", ["log.csv", "log.jsonl"])
def test_a_row_tells_its_mode_source_journey_and_exit(read, name):
    told = {"mode": "bus", "source": "n", "journey": "7", "paused": True, "next_segment": LONG_ID}
    (plain,), text = read(HEADER + ROW), saved(name, **told | {"mode": "Bus", "journey": 7})
    assert read(text, name, mode="bike") == [replace(plain, **told)]
    assert read(saved(name, **dict.fromkeys(told, "")), name) == [plain]
    assert read(saved(name, mode=""), name, mode="bike") == [replace(plain, mode="bike")]
    for spelling in ({}, {"mode": "BUS", "next_segment": str(LONG_ID), "id": None}):
        fields = json.loads(saved("a.jsonl", **told | spelling, ongoing=True))
        assert parse_observation(fields, ZONE) == replace(plain, **told, ongoing=True, repeat=0)


@pytest.mark.parametrize("name", ["log.csv", "log.jsonl"])
@pytest.mark.parametrize(
    "own",
    [
        {"mode": "eco"},
        {"source": "x" * 200},
        {"journey": "x" * 200},
        {"paused": 12},
        {"next_segment": "High St"},
        {"mode": "car", "Mode": "bus"},
    ],
)
def test_a_column_that_means_something_else_is_refused_with_the_remedy(read, name, own):
    column = next(iter(own))
    with pytest.raises(FileError, match=f"give --ignore-column {column}$"):
        read(saved(name, **own), name)
    assert read(saved(name, **own), name, ignored=[column]) == read(HEADER + ROW)


def test_a_cell_may_be_as_long_as_a_line(read):
    assert len(read(f"{HEADER[:-1]},shape\n{ROW[:-1]},{'x' * 1_000_000}\n")) == 1


def test_a_key_that_is_given_twice_must_agree(tmp_path):
    row = (
        '{"segment":8812,"time":"2027-01-04T08:10","weather":"rain","seconds":61.5,"seconds":%s}\n'
    )
    (path := tmp_path / "log.jsonl").write_text(row % 61.5 + row % 90)
    errors = []
    assert [line for line, _ in read_rows(path, CITY, ZONE, errors.append)] == [1]
    assert [error.cause for error in errors] == ["two keys are named seconds"]


@pytest.mark.long
def test_no_wrong_bit_in_a_gzip_file_gives_a_false_row(tmp_path):
    text = HEADER + "".join(ROW.replace("\n", f"{n}\n") for n in range(10))
    (path := tmp_path / "log.csv.gz").write_bytes(sound := gzip.compress(text.encode(), mtime=0))
    true, refused = list(read_rows(path, CITY, ZONE)), 0
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        given = []
        try:
            given.extend(read_rows(path, CITY, ZONE, lambda error: None))
        except FileError:
            refused += 1
            assert not given
        else:
            assert given == true
    assert len(true) == 10 and refused > 4 * len(sound)


@pytest.mark.parametrize("cut", [1, 8, 12])
def test_a_gzip_file_that_is_cut_short_is_refused_before_any_row(tmp_path, cut):
    text = HEADER.replace("\n", ",id\n") + ROW.replace("\n", ",a\n")
    (path := tmp_path / "cut.csv.gz").write_bytes(gzip.compress(text.encode())[:-cut])
    with pytest.raises(FileError, match="not a complete gzip file"):
        next(read_rows(path, CITY, ZONE))


def test_a_short_log_with_a_further_column_gives_its_rows_before_a_fault(tmp_path):
    text = (HEADER.replace("\n", ",id\n") + ROW.replace("\n", ",a\n")).encode()
    (tmp_path / "zeros.csv").write_bytes(text + bytes(2 << 20))
    rows = read_rows(tmp_path / "zeros.csv", CITY, ZONE)
    assert next(rows)[1].id == "a"
    with pytest.raises(FileError):
        next(rows)
