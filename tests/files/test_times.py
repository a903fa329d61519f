"""The readers of times and ids: what they do not understand, they refuse."""

import socket
from datetime import UTC, date, datetime, timedelta, timezone

import pytest
from typer.testing import CliRunner

from hivewise.cli.app import app
from hivewise.files.times import city_time, period_edge

EAST = timezone(timedelta(hours=2))
WEST = timezone(timedelta(hours=-5))


@pytest.mark.parametrize(
    ("edge", "begins", "whole_day"),
    [
        (date(2027, 1, 4), datetime(2027, 1, 4), True),
        (" 2027-01-04\n", datetime(2027, 1, 4), True),
        ("20270104", datetime(2027, 1, 4), True),
        ("2027-01-04Z", datetime(2027, 1, 4, tzinfo=UTC), True),
        ("2027-01-04+02:00", datetime(2027, 1, 4, tzinfo=EAST), True),
        ("2027-01-04-05:00", datetime(2027, 1, 4, tzinfo=WEST), True),
        ("2027-01-04T08", datetime(2027, 1, 4, 8), False),
        ("2027-01-04 00:00", datetime(2027, 1, 4), False),
        ("2027-01-04T08:10-05:00", datetime(2027, 1, 4, 8, 10, tzinfo=WEST), False),
        ("4 Jan 2027 8:10 PM", datetime(2027, 1, 4, 20, 10), False),
    ],
)
def test_a_period_includes_a_date_and_ends_before_a_time(edge, begins, whole_day):
    assert period_edge(edge, ends=False) == begins
    assert period_edge(edge, ends=True) == begins + timedelta(days=whole_day)


@pytest.mark.parametrize(
    "edge",
    [
        *("1801011600000", 1801011600000, "1801011600", "1801011600.25", "18010116000"),
        *("", "2027", "2027-01", "2027-W01", "04/01/2027", "2027-01-04x08:10", "2027-01-04+0200"),
        *("2027-01-04T08:00-09:00", "2027-01-04T08:10:00+23:00"),
    ],
)
def test_an_edge_that_may_be_misread_is_refused(edge):
    with pytest.raises(ValueError, match="write it like 2027-01-04"):
        period_edge(edge, ends=True)


def test_a_trip_and_an_edge_cut_off_the_same_decimals():
    text, meant = "2027-01-04T08:59:59.999999999", datetime(2027, 1, 4, 8, 59, 59, 999_999)
    assert city_time(text, UTC) == period_edge(text, ends=True) == meant


@pytest.mark.real_clock
def test_the_command_reads_a_segment_as_a_file_does():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        api = f"http://127.0.0.1:{silent.getsockname()[1]}"
        done = CliRunner().invoke(
            app, ["ask", "1_5", "08:10", "rain", "--api", api, "--token", "t"]
        )
    assert "segment '1_5' is not a whole number" in f"{done.output}{done.exception}"
