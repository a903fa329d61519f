"""A verdict depends on the riders' trips, and not on the way that their figures came."""

from datetime import date, timedelta
from random import Random

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.news import judge
from hivewise.model.publishing import Model
from hivewise.routing.peer import Peer

ROAD, ELSEWHERE = Story.context(7), Story.context(40)
WORKING_DAYS = [d for n in range(14) if (d := date(2026, 12, 1) + timedelta(n)).weekday() < 5]
# For each group of riders: how many, the days since their last trip, their trips, and their time.
# Then the right consensus, and whether it is disputed. None leaves that open.
PLOTS = {
    "news": ([(6, 3, 24, 60), (3, 0, 3, 150)], 150, True),
    "news that nobody has driven since": ([(6, 11, 24, 60), (3, 7, 3, 150)], 150, True),
    "news that the surest knows": ([(7, 10, 6, 60), (3, 0, 3, 180), (1, 0, 6, 180)], 180, True),
    "over, say commuters": ([(3, 11, 3, 150), (6, 1, 24, 60)], 60, False),
    "over, say newcomers": ([(6, 0, 3, 60), (3, 4, 3, 150)], 60, None),
    "one odd newcomer": ([(8, 45, 3, 60), (1, 0, 3, 180)], 60, True),
    "two newer, two older": ([(2, 120, 3, 90), (2, 3, 3, 38)], 38, None),
    "nothing": ([(4, 30, 12, 60), (3, 1, 24, 60), (4, 0, 3, 60)], 60, False),
}


def riders_of(plot, today, random):
    """Each has learned its trips today, so midnight renews its prior and moves its figures."""
    models = []
    for riders, ago, count, seconds in PLOTS[plot][0]:
        days = [d for n in range(ago, ago + 40) if (d := today - timedelta(n)).weekday() < 5]
        for _ in range(riders):
            trips = [
                (context, day.toordinal(), seconds * random.lognormvariate(0, 0.06))
                for context, most in ((ROAD, count), (ELSEWHERE, 24))
                for day in days[:most]
            ]
            models.append(model := Model(today))
            model.apply(model.learn(trips, 1))
    return models


@pytest.mark.parametrize("plot", PLOTS)
def test_the_newer_riders_are_believed_on_every_day_of_a_period_whoever_leads(plot):
    _, seconds, disputed = PLOTS[plot]
    for today in WORKING_DAYS:
        models = riders_of(plot, today, Random(today.day))
        for leader in models:
            ranked = [leader, *[one for one in models if one is not leader]]
            said, days = [m.estimates[ROAD] for m in ranked], [m.day_of(ROAD) for m in ranked]
            found = judge(said, days, None, None, today.toordinal())
            assert found.consensus.seconds == pytest.approx(seconds, rel=0.1), today
            is_wrong = said[0].seconds != pytest.approx(seconds, rel=0.3)
            assert found.disputed == (bool(disputed) or is_wrong), today


class Scene:
    def __init__(self, models, today, deposit_s):
        self.story = story = Story(Peer, links="none", deposit_s=deposit_s)
        self.today, self.boxes = today, ["f0", "f1"]
        self.phones = [f"p{n}" for n in range(len(models))]
        story.boxes(self.boxes)
        story.settle()
        for name, model in zip(self.phones, models, strict=True):
            story.phone(name, dialable=False, start=False).model = model
            midnight = self._host("f0").wall() + 100 - story.now
            model.coming = [(midnight, later) for _, later in model.at_midnights(1)]
            story.start(name)
            story.settle()

    def _host(self, name):
        return self.story.devices[name].router.parts.host

    def verdict(self):
        for box in self.boxes:
            self._host(box).today = self.today.toordinal
        for _ in range(2):  # the first question sends for the live experts' opinions
            self.story.run(1.5)
            outcome = self.story.ask("f0", ROAD).outcome
        return outcome.reason == "disputed", outcome.consensus.seconds


@pytest.mark.sweep(quick_every=4)
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("plot", PLOTS)
def test_one_verdict_live_deposited_after_a_power_cut_and_after_midnight(plot, seed):
    random = Random(f"{plot}{seed}")
    today = random.choice(WORKING_DAYS)
    models = riders_of(plot, today, random)
    if seed % 2:
        random.shuffle(models)
    disputed, seconds = Scene(models, today, 0).verdict()
    assert seconds == pytest.approx(PLOTS[plot][1], rel=0.1)

    def check(when):
        found = scene.verdict()
        assert found[1] == pytest.approx(seconds, rel=0.03), when
        assert found[0] == disputed or PLOTS[plot][2] is None, when

    scene = Scene(models, today, 3600)
    check("deposited")
    scene.story.pause(*scene.phones)
    for box in scene.boxes:
        scene.story.start(box)
    scene.story.run(15)
    check("after a power cut")
    moving = [later for model in models for _, later in model.coming if ROAD in later.estimates]
    assert len(moving) >= 3 and scene.story.now < 100
    scene.story.run(105 - scene.story.now)
    check("after midnight")


@pytest.mark.parametrize("struck", [True, False])
@pytest.mark.parametrize("newcomers", [3, 6])
def test_riders_who_tell_of_an_old_change_only_after_a_power_cut_are_no_news(newcomers, struck):
    today = date(2026, 12, 4)
    models = riders_of("over, say newcomers", today, Random(1))
    scene = Scene(models[:newcomers], today, 3600)
    scene.story.pause(*scene.phones)
    for box in scene.boxes * struck:
        scene.story.start(box)
    for n, model in enumerate(models[6:]):
        scene.story.phone(f"late{n}", dialable=False, start=False).model = model
        scene.story.start(f"late{n}")
    scene.story.run(20)
    assert scene.verdict()[1] < 70
