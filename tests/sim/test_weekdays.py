"""Each day of the week has its own pool, whether a keeper, its cache or a copy replies."""

from datetime import date

import pytest
from msgspec.structs import replace

from hivewise.model.estimate import Figures, Weekdays
from tests.deposits.crowds import ROAD, crowd
from tests.sim import test_copies as copies
from tests.sim.town import any_seed, both_ways, named

pytestmark = [any_seed, both_ways]
TUESDAY, WEDNESDAY = date(2027, 1, 5).toordinal(), date(2027, 1, 6).toordinal()
MARKET = Weekdays(1 << 2, Figures(150.0, 130.0, 170.0, 0.5, 12, 0.03, -1.0))


@pytest.mark.long
def test_each_reply_in_a_rush_is_pooled_for_its_own_day(seed, deposit_s):
    story = crowd([{"weekdays": (MARKET,)}] * 18, seed=seed, deposit_s=deposit_s, boxes=5)
    askers, draw, asked, rate = named(story, "p"), story.random.choice, [], 400
    for _ in range(8 * rate):
        day = draw([TUESDAY, WEDNESDAY])
        asked.append((day, story.send(draw(askers), ROAD, day=day)))
        story.run(1 / rate)
    story.run(0.4)
    times = [(day, one.outcome.consensus.seconds) for day, one in asked if one.outcome.consensus]
    assert len(times) > 2 * rate and set(times) == {(TUESDAY, 60), (WEDNESDAY, 150)}


@pytest.mark.parametrize(
    ("known", "wednesday"),
    [({"weekdays": (MARKET,)}, (150, None)), ({"unsettled": 4}, (60, "disputed"))],
)
def test_the_keeper_itself_gives_the_days_time_or_a_label(seed, deposit_s, known, wednesday):
    """A phone of 0.8.0 shows an answer as it comes."""
    story = crowd([known] * 3, seed=seed, deposit_s=deposit_s, boxes=3)
    for day, right in [(TUESDAY, (60, None)), (WEDNESDAY, wednesday)] * 2:
        asked = story.send(named(story, "p")[0], ROAD, day=day)
        story.run(0.4)
        assert (asked.outcome.answer.estimate.seconds, asked.outcome.reason) == right


@pytest.mark.long
def test_a_copy_gives_no_day_the_time_of_another(seed, deposit_s):
    story, markets, asked = copies.city(seed, deposit_s), copies.ROAD[:2], []
    model = story.devices["expert"].model
    model.publish(dict.fromkeys(copies.ROAD, 0.7))
    for road in markets:
        model.estimates[road] = replace(model.estimates[road], weekdays=(MARKET,))
    story.network.call(story.devices["expert"], lambda router: router.published(copies.ROAD))
    story.run(2)
    askers, draw = named(story, "p") + named(story, "s"), story.random.choice
    for _ in range(8 * copies.RUSH):
        road = draw(copies.ROAD[:16])
        asked.append((road, story.send(draw(askers), road, day=WEDNESDAY)))
        story.run(1 / copies.RUSH)
    story.run(0.4)
    on_duty, answered = copies.volunteers(story), [one for one in asked if one[1].node]
    assert sum(one.path[-1] in on_duty for _, one in answered) > copies.RUSH
    times = {(road in markets, one.outcome.consensus.seconds) for road, one in answered}
    assert times == {(True, 150), (False, 60)}
