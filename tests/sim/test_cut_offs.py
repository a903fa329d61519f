"""Cut-offs keep most phones asleep, and trouble does not wake them."""

from math import inf

import pytest
from hivewise.routing.hub.keeper.offers import OfferTable
from hivewise.routing.packing import confidence_of

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Deliver, Reopen, Report, pack, unpack
from hivewise.routing.peer import Peer
from tests.sim.poor_answers import ROAD, town
from tests.sim.town import any_seed, keepers, listen, named

ROADS = [Story.context(segment) for segment in range(0, 240, 60)]
PHONES = 100


class Crowd:
    """Every phone knows every road, so that most offers are too low to matter."""

    def __init__(self, seed):
        self.story = story = Story(Peer, seed=seed)
        story.boxes(f"f{n}" for n in range(8))
        self.phones = [self.join() for _ in range(PHONES)]
        story.settle()
        story.run(150)

    def join(self):
        story = self.story
        knows = {road: story.random.randrange(100, 900) / 1000 for road in ROADS}
        return story.phone(f"p{len(story.devices)}", knows, dialable=False).name

    def churn(self):
        """A twentieth of the phones a minute."""
        draw = self.story.random
        if draw.random() < PHONES * 0.05 / 60:
            self.story.kill(self.phones.pop(draw.randrange(PHONES)))
            self.phones.append(self.join())

    def measure(self, seconds, each_second=lambda: None):
        """The share of phones that have a link, and the offers that are delivered a second."""
        story, linked, offers = self.story, 0, []

        def count(by, to, message):
            if isinstance(body := getattr(message, "body", None), Deliver):
                offers.extend(len(unpack(zone[2])) for one in body.reports for zone in one.zones)
                held = story.devices[by].router.hub.agent.registrations.values()
                shown = {r.incarnation: r.shown for r in held}
                for zone, experts in body.unchanged:  # a checksum counts as its offers
                    offers.extend(
                        len(unpack(shown[one][zone])) for one, _ in experts if one in shown
                    )

        story.on_sent = count
        for _ in range(seconds):
            each_second()
            story.run(1)
            linked += sum(bool(story.status(phone).neighbours) for phone in self.phones)
        return linked / seconds / PHONES, sum(offers) / seconds


@pytest.mark.parametrize("trouble", ["slow", "churn", "loss"])
@any_seed
@pytest.mark.long
def test_trouble_does_not_open_the_cut_offs(seed, trouble):
    crowd = Crowd(seed)
    story, boxes = crowd.story, named(crowd.story, "f")
    linked, delivered = crowd.measure(120)
    assert linked < 0.3
    if trouble == "slow":
        story.impair(*boxes, delay_s=0.175)
    elif trouble == "loss":
        story.kill(*boxes[-2:])
    during = crowd.measure(240, crowd.churn) if trouble == "churn" else crowd.measure(150)
    assert during[0] <= 1.25 * linked and during[1] <= 2 * delivered


@pytest.mark.parametrize(("names", "cut_off"), [("abcdefg", 950), ("aaaaaaa", 0)])
def test_it_takes_several_devices_to_set_a_cut_off_and_not_runs_of_one(names, cut_off):
    table, road = OfferTable(), ROADS[0]
    for run, name in enumerate(names):
        report = Report(name, run, b"", 1, [], True, 100_000, [])
        holding = table.take(report, 0, 1, pack([(road, 950)]), now=0.0)
        holding.told_at = holding.shared_at = 30.0
        holding.regrade(-inf, now=31.0)
    assert confidence_of(table.rows[road].set_cut_off(road, now=31.0)) == cut_off


@any_seed
def test_a_keeper_that_finds_all_its_experts_silent_tells_its_fellows(seed):
    """One of them may have set the cut-off, and not be asking those experts."""
    six = [f"e{n}" for n in range(6)]
    story = town(seed, boxes=12, riders=six)
    for name in six:
        story.publish(name, {ROAD: 0.9})
    story.run(150)
    said, fellows = listen(story), keepers(story, ROAD)
    story.kill(*six)
    story.load(fellows[:1], [ROAD], 10, 5)
    told = [one for _, _, one in said if isinstance(getattr(one, "body", None), Reopen)]
    first, seats = told[0].origin, {story.devices[hub].router.hub.mesh.seat for hub in fellows}
    assert {first, *[one.to for one in told if one.origin == first]} >= seats
