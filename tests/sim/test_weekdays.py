"""Each day of the week has its own pool, whether a keeper, its cache or a copy replies."""

from datetime import date

from hivewise.model.estimate import Figures, Weekdays
from tests.deposits.crowds import ROAD, crowd
from tests.sim.town import any_seed, both_ways, named

pytestmark = [any_seed, both_ways]
TUESDAY, WEDNESDAY = date(2027, 1, 5).toordinal(), date(2027, 1, 6).toordinal()
MARKET = Weekdays(1 << 2, Figures(150.0, 130.0, 170.0, 0.5, 12, 0.03, -1.0))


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
