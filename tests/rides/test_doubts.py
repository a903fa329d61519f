"""Rides are drawn with queues, stops and recorders. Each answer is near the truth, or labelled."""

import datetime as dt
from random import Random
from statistics import median

import pytest
from msgspec.structs import replace

from hivewise import BadRequest, Fix
from hivewise.maps.mapfile import write_map
from hivewise.matching.course import finished
from hivewise.matching.rides import match_ride
from hivewise.matching.roads import Roads
from hivewise.matching.routes import match_line
from hivewise.model.publishing import Model, as_doubted
from hivewise.node import rides
from hivewise.node.store.rider import fingerprints
from tests.rides.grid import BLOCK_M, START, drive, grid, place, segment
from tests.rides.test_matching import CITY, EAST, legs_of, matched
from tests.rides.test_misleading import along, pulling_in, town

TODAY = dt.date(2027, 1, 4)
ROAD = segment((3, 1), (4, 1))


def plaza(random, is_slow, **how):
    """A queue in a lane that may be far from the road's line."""
    wait_s = random.randrange(40, 120) * is_slow
    return pulling_in(random.uniform(0, 30) * is_slow, wait_s, **how), 20 + wait_s


def roadworks(random, is_slow, **how):
    wait_s = random.randrange(160, 260) * is_slow
    return drive(sorted([*EAST, (3.5, 1)]), waits={(3.5, 1): wait_s}, **how), 20 + wait_s


def tunnel(random, is_slow, every_s, **how):
    """In a jam, a navigator goes on guessing."""
    wait_s = random.randrange(100, 200) * is_slow
    true = drive(sorted([*EAST, (3.5, 1)]), waits={(3.5, 1): wait_s}, **how)
    guesses = drive(EAST, **how)[: 62 + random.randrange(25, 70) * is_slow]
    return (guesses + true[78 + wait_s :])[::every_s], 20 + wait_s


def underpass(random, is_slow, every_s, **how):
    """No fix shows the junction below it, which can be timed only if the rider is soon through."""
    wait_s = random.randrange(60, 200) * is_slow
    fixes = drive(sorted([*EAST, (3.8, 1)]), waits={(3.8, 1): wait_s}, **how)
    return (fixes[:75] + fixes[86 + wait_s :])[::every_s], 20 + wait_s


async def asked(client):
    """A lone box labels every answer as `catching_up`, unless it has this graver reason."""
    reply = await client.ask(ROAD, "08:30", "clear", deadline_ms=5000)
    return reply, reply.reason == "disputed"


@pytest.mark.sweep(quick_every=8)
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("trouble", [plaza, roadworks, tunnel, underpass])
async def test_an_answer_is_near_the_truth_or_labelled(box, trouble, seed):
    random, times_s = Random(seed), []
    share, every_s = random.choice([0.1, 0.6, 0.8]), random.choice([1, 2, 5])
    for week in range(15):
        start = START.replace(year=2024, day=1) + dt.timedelta(weeks=week % 12, minutes=week)
        fixes, true_s = trouble(random, random.random() < share, every_s=every_s, start=start)
        await box[1].ride(fixes, "car")
        times_s.append(true_s)
    reply, is_labelled = await asked(box[1])
    if sum(true_s > 20 for true_s in times_s) < 3:
        assert reply.outcome == "answer" and not is_labelled
    if reply.outcome == "answer" and not is_labelled:
        assert reply.low_s / 1.2 <= median(times_s) <= reply.high_s * 1.2


def said(kinds, together=False):
    """The estimate after each day's pass, or after all. `.` is a quick one, and `d` is doubted."""
    model, found = Model(TODAY), []
    passes = [(1, TODAY.toordinal() - len(kinds) + n, 20.0 + n % 3) for n in range(len(kinds))]
    passes = [as_doubted(p) if kind == "d" else p for p, kind in zip(passes, kinds, strict=True)]
    for some in [passes] if together else [[one] for one in passes]:
        model.apply(model.learn(some, model.version + 1))
        found.append((model.estimates.get(1), model.version))
    return found


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize(
    ("kinds", "is_labelled"),
    [
        ("d...d...d...", True),
        ("d...d...d......", False),
        ("dd...", False),
        ("." * 60 + "ddd", True),
        ("d" * 12 + "." * 24, False),
    ],
)
def test_a_quarter_of_the_passes_or_the_latest_three_label_a_road(kinds, is_labelled, together):
    estimate, _ = said(kinds, together)[-1]
    assert estimate.guessed == is_labelled and estimate.seconds == pytest.approx(21, abs=1)


def test_one_or_two_doubted_passes_publish_nothing():
    found = said("...ddd")
    assert found[2] == found[3] == found[4] != found[5]


async def test_a_doubted_leg_is_kept_and_erased_but_never_shown_as_timed(town, city_map):
    _, client = await town.start("box", map=city_map)
    journeys = []
    for week in range(6):
        start = START.replace(year=2024, day=1) + dt.timedelta(weeks=week)
        fixes = pulling_in(35 * (week % 2), 60 * (week % 2), start=start)
        first, again = await client.ride(fixes, "car"), await client.ride(fixes, "car")
        assert (first.stored, first.duplicates) == (again.duplicates, again.stored)
        assert first.stored == 5 - week % 2 and first.legs == again.legs
        journeys.append(first.journey)
    assert first.legs[3].seconds is None
    assert (await asked(client))[1]
    await client.erase(journeys=journeys[-1:])
    reply, is_labelled = await asked(client)
    assert not is_labelled and reply.seconds == pytest.approx(20, abs=2)


@pytest.mark.parametrize("erased_by", ["0.9.0", None])
async def test_a_ride_of_0_9_0_gains_its_doubted_leg_unless_that_may_be_erased(
    box, monkeypatch, erased_by
):
    def undoubting(*given):
        return [leg._replace(doubted_s=None) for leg in (yield from match_ride(*given))]

    client, start = box[1], START.replace(year=2024, day=1)
    fixes = pulling_in(35, 60, start=start)
    with monkeypatch.context() as old:
        old.setattr(rides, "match_ride", undoubting)
        old.setattr(fingerprints, "_BYTES", 5)
        await client.ride(fixes, "car")
        if erased_by:
            await client.ride(drive(EAST, start=start + dt.timedelta(1)), "car")
            await client.erase(segments=[ROAD])
    await client.ride(fixes, "car")
    assert await client.erase(segments=[ROAD]) == (0 if erased_by else 1)


@pytest.mark.parametrize("m_s", [1.3, 2, 2.5])
def test_a_crawl_along_a_slow_street_is_its_time(tmp_path, m_s):
    street = [(x, 0) for x in range(0, 2400, 400)]
    sides = [([point, (point[0], 100)], {}) for point in street]
    city = write_map(town(tmp_path, (street, {"maxspeed": 20}), *sides), tmp_path / "map")
    fixes = along(street[:3], 5)
    fixes += along(street[2:4], m_s, start=fixes.pop().time)
    fixes += along(street[3:], 5, start=fixes.pop().time)
    assert legs_of(fixes, city)[2].seconds == pytest.approx(400 / m_s, abs=3)


@pytest.mark.parametrize("seed", range(12))
def test_a_quick_recorder_keeps_its_times_between_tunnels(seed):
    random = Random(seed)
    block_s, every_s = random.uniform(5, 12), random.choice([0.04, 0.1, 0.2])
    sky_s = random.uniform(13, 19)
    fixes = drive([(0, 0), (30, 0)], block_s, every_s)
    seen = [fix for fix in fixes if (fix.time - START).total_seconds() % 60 < sky_s]
    timed = list(filter(None, matched(seen, grid(31, 1))[1]))
    assert timed and timed == pytest.approx([block_s] * len(timed), abs=0.5)


def in_minutes(fixes):
    return [replace(fix, time=fix.time.replace(second=0, microsecond=0)) for fix in fixes]


def with_a_queue(every_s, late_s=0):
    start = START + dt.timedelta(seconds=late_s)
    corners = sorted([*EAST, (3.5, 1)])
    return drive(corners, 30, every_s, 1, waits={(3.5, 1): 70}, start=start)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("late_s", [0, 17, 44])
@pytest.mark.parametrize("every_s", [0.5, 1, 5, 10])
def test_times_in_whole_minutes_get_their_seconds_back(every_s, late_s, order):
    seconds = matched(in_minutes(with_a_queue(every_s, late_s))[::order])[1]
    assert seconds == pytest.approx([None, 30, 30, 100, 30, 30, None], abs=2)


@pytest.mark.parametrize("rest_s", [600, 3600, 7200])
def test_also_if_the_recorder_is_left_on_after_the_ride(rest_s):
    fixes = with_a_queue(5)
    last = fixes[-1]
    fixes += [replace(last, time=last.time + dt.timedelta(seconds=s)) for s in range(5, rest_s, 5)]
    seconds = matched(in_minutes(fixes))[1]
    assert seconds[1:6] == pytest.approx([30, 30, 100, 30, 30], abs=2)


@pytest.mark.parametrize("flaw", ["pause", "uneven", "shuffled", "short"])
def test_or_are_refused_if_their_count_cannot_tell_them(flaw):
    fixes = with_a_queue(25 if flaw == "uneven" else 1)
    flawed = {
        "pause": fixes[:110] + fixes[170:],
        "shuffled": Random(1).sample(fixes, len(fixes)),
        "short": fixes[:100],
    }
    with pytest.raises(ValueError, match="times have no seconds"):
        matched(in_minutes(flawed.get(flaw, fixes)))


async def test_places_with_three_decimals_are_refused_and_four_will_do(box):
    def rounded(digits):
        return [Fix(fix.time, fix.lat, round(fix.lon, digits)) for fix in drive(EAST)]

    with pytest.raises(BadRequest, match="longitudes have only three decimals"):
        await box[1].ride(rounded(3))
    assert (await box[1].ride(rounded(4))).stored == 5


@pytest.mark.parametrize("seed", range(20))
def test_a_line_in_parts_has_its_true_length_or_is_refused(seed):
    random = Random(seed)
    parts = [[list(place((x + n, 1))) for n in (0, 1)] for x in range(4)]
    drawn = [part[:: random.choice([1, 1, 1, -1])] for part in parts]
    drawn = random.sample(drawn, 4) if seed % 3 == 0 else drawn
    steps = match_line(Roads(CITY, "car"), {"type": "MultiLineString", "coordinates": drawn})
    if drawn == parts:
        assert BLOCK_M * sum(finished(steps).shares) == pytest.approx(800, abs=2)
    else:
        with pytest.raises(ValueError, match="does not begin where"):
            finished(steps)
