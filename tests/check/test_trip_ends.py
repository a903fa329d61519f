"""Under `--hold-back`, a phone that shows the ends of its trips is caught, and no other."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from hivewise.lab.check import check_run
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.records import ReplyLog, RunInfo, RunLog
from hivewise.lab.world import Observations
from hivewise.lab.world.generate import generate
from hivewise.model import ends
from hivewise.model.citymap import Segment
from tests.check.test_traces import END_S, Phone
from tests.store.commutes import STREET

WEEK_S = 7 * 86_400


@cache
def town():
    """Its phones have history, hand over last week's trips, and are on the road."""
    world = generate("rush-hour", devices=25, rate=1, seconds=240, seed=5, fog=0, segments=12_000)
    return replace(world, questions=world.questions[:0])


@pytest.fixture
def play(tmp_path):
    def play(world=None, erased_s=None):
        world, log = world or town(), RunLog(tmp_path)
        phones = [Phone(world, rider) for rider in range(len(world.devices))]
        log.info(RunInfo(world="world", hold_back=True, end_s=END_S))
        log.close()
        ReplyLog(tmp_path).close()
        names = Names({phone.name: [phone.name.encode()] for phone in phones})
        merge(tmp_path, 0.0, {p.name: p.disk.tapes for p in phones}, world=world, names=names)
        if erased_s is not None:
            rows = "".join(f"{erased_s},{phone.name},trip\n" for phone in phones)
            (tmp_path / "erased.csv").write_text("at_s,device,id\n" + rows)
        report = check_run(tmp_path, world)
        findings = (
            report["promises"]["privacy"] | report["promises"]["quality"] | report["warnings"]
        )
        return {name for name, found in findings.items() if found["count"]}

    return play


@pytest.mark.long
def test_no_offer_is_demanded_of_withheld_ends_nor_of_a_shifted_hour(play):
    assert play() == set()


def test_a_phone_that_hides_no_end_is_caught(play, monkeypatch):
    monkeypatch.setattr(ends.Ends, "_hidden", lambda *_: ())
    assert "end_shown" in play()


@pytest.mark.long
def test_a_later_erase_does_not_excuse_it(play, monkeypatch):
    monkeypatch.setattr(ends.Ends, "_hidden", lambda *_: ())
    assert "end_shown" in play(erased_s=END_S - 1)


@pytest.mark.long
def test_one_that_hides_only_where_its_trips_begin_is_caught(play, monkeypatch):
    hidden = ends.Ends._hidden
    monkeypatch.setattr(
        ends.Ends, "_hidden", lambda e, legs, m: hidden(e, legs, m) if legs[0] < legs[-1] else ()
    )
    assert "end_shown" in play()


@pytest.mark.long
def test_one_that_hides_a_single_road_is_caught(play, monkeypatch):
    monkeypatch.setattr(ends.Ends, "_hidden", lambda _, legs, reach_m: legs[:1])
    assert play() == {"end_barely_hidden"}


def on_the_street(at_s, starts_s, seconds):
    """One phone's trips along all 60 roads. A later row sets the world's date."""
    size = len(at_s) + 1
    times = np.datetime64("2027-01-04T08:15:00") + np.append(starts_s, 10**7).astype(int)
    zeros, legs = np.zeros(size, np.uint8), np.arange(size) % 60
    columns = np.append(at_s, np.nan), zeros.astype(np.int32), legs, zeros, times
    trips, roads = Observations(*columns, np.append(seconds, 30)), list(STREET.segments.values())
    return replace(town(), segments=roads, devices=town().devices[:1], observations=trips)


@pytest.mark.parametrize(("reach_m", "expected"), [(1000, set()), (20_000, {"late_offer"})])
def test_one_that_hides_more_than_1000_m_is_late(play, monkeypatch, reach_m, expected):
    week, leg = np.divmod(np.arange(180), 60)
    monkeypatch.setattr(ends, "HOME_REACH_M", reach_m)
    assert play(on_the_street(np.ones(180), week * WEEK_S + leg * 30, np.full(180, 30))) == expected


@pytest.mark.parametrize(("most_s", "is_sound"), [(600, True), (20_000, False)])
def test_the_weather_may_be_shifted_by_10_minutes_and_no_more(play, monkeypatch, most_s, is_sound):
    week, leg = np.divmod(np.arange(180), 60)
    world = on_the_street(np.ones(180), week * WEEK_S + leg * 30, np.full(180, 30))
    world = replace(
        world,
        observations=replace(world.observations, weather=np.append(leg >= 30, 0).astype(np.uint8)),
    )
    monkeypatch.setattr(ends, "_shift_s", lambda *_: -most_s)
    assert (play(world) == set()) == is_sound


@pytest.mark.parametrize(("passes", "is_caught"), [(2, True), (3, False)])
def test_the_road_of_an_end_may_be_on_offer_only_by_three_trips_that_pass(
    play, monkeypatch, passes, is_caught
):
    """Three errands end on road 30. Only the legs that end the other trips are left out."""
    trips = [range(31)] * 3 + [range(60)] * passes
    week, leg = np.array([(n, road) for n, trip in enumerate(trips) for road in trip]).T
    world = on_the_street(
        np.full(len(leg), np.nan), week * WEEK_S + leg * 30, np.full(len(leg), 30)
    )
    world.observations.segment[:-1] = leg
    hidden = ends.Ends._hidden
    monkeypatch.setattr(
        ends.Ends, "_hidden", lambda e, legs, m: () if legs[0][1] == 30 else hidden(e, legs, m)
    )
    assert ("end_shown" in play(world)) == is_caught


def test_a_trip_that_leaves_out_short_links_may_have_its_ends_hidden(play):
    week, leg = np.divmod(np.arange(180), 60)
    world = on_the_street(np.ones(180), week * WEEK_S + leg * 30, np.full(180, 29))
    roads = [Segment(n, 2 * n, 2 * n + 1, 210.0 * n, 0.0, 200.0, 30.0) for n in range(60)]
    assert play(replace(world, segments=roads)) == set()


def test_a_jam_in_which_another_log_of_the_trip_overtakes_it_is_no_end(play):
    seconds = np.full((4, 60), 20.0)
    seconds[0, 30] = 500
    starts_s = seconds.cumsum(axis=1) - seconds + np.c_[[0, 10, WEEK_S, 2 * WEEK_S]]
    assert play(on_the_street(np.full(240, np.nan), starts_s.ravel(), seconds.ravel())) == set()


def test_stray_legs_that_chain_backward_into_a_trip_make_no_end(play):
    """Roads 32, 31 and then 30 are timed in a row, but that leg on 30 is the trip's own."""
    starts_s = 20.0 * np.arange(60) + np.c_[[0, WEEK_S, 2 * WEEK_S, 3 * WEEK_S]]
    world = on_the_street(np.full(240, np.nan), starts_s.ravel(), np.full(240, 20.0))
    legs = world.observations
    legs.segment[180:182], legs.time[180:182] = (32, 31), legs.time[30] - np.array([8, 4])
    assert play(world) == set()
