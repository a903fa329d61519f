"""Most of a road's crowd of phones stay silent, and trouble does not wake them."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Deposit
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.test_recalls import ROAD, STABLE_S, VANS, go, held_back
from tests.sim.town import any_seed, both_ways, keepers, listen, named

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
        """The share of its phones that speak in a second, and those of them that deposit."""
        story, phones, speaking, deposited = self.story, set(self.phones), 0, set()
        for _ in range(seconds):
            each_second()
            said = listen(story)
            story.run(1)
            speaking += len(phones & {by for by, _, _ in said})
            deposited |= phones & depositors(said)
        return speaking / seconds / PHONES, deposited


def depositors(said):
    return {by for by, _, one in said if isinstance(one, Deposit)}


@pytest.mark.parametrize("trouble", ["slow", "churn", "loss"])
@any_seed
@pytest.mark.long
def test_trouble_does_not_wake_the_crowd(seed, trouble):
    crowd = Crowd(seed)
    story, boxes = crowd.story, named(crowd.story, "f")
    speaking, deposited = crowd.measure(120)
    assert speaking < 0.05 and not deposited
    if trouble == "slow":
        story.impair(*boxes, delay_s=0.175)
    elif trouble == "loss":
        story.kill(*boxes[-2:])
    during = crowd.measure(240, crowd.churn) if trouble == "churn" else crowd.measure(150)
    assert during[0] < 0.05 and not during[1]


def row(seed, riders, boxes=12):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(boxes))
    for n in range(riders):
        story.phone(f"p{n}", {ROAD: round(0.9 - n / 100, 2)}, dialable=False, relay=False)
    story.settle()
    story.run(120)
    return story


@pytest.mark.long
@any_seed
def test_a_row_that_thins_out_does_not_wake_the_crowd(seed):
    story = row(seed, 40)
    go(story, "leave", "p0", "p3")
    said = listen(story)
    story.run(240)
    assert not depositors(said) and story.ask("f0", ROAD).node == "p1"


@pytest.mark.long
@any_seed
def test_keepers_that_restart_in_turn_do_not_wake_the_crowd(seed):
    story = row(seed, 30, boxes=5)
    story.sever(named(story, "p"), keepers(story, ROAD))  # so their entry is not restarted
    story.run(240)
    go(story, "leave", "p0")
    said = listen(story)
    for keeper in keepers(story, ROAD):
        story.start(keeper)
        story.run(GRACE_S)
        story.start("p20")
        story.run(120 + 2 * GRACE_S)
        assert story.ask(keeper, ROAD).node == "p1"
    # At each start a phone may ask what keepers hold, by an empty record that any other outbids.
    sent = [(by, *its) for by, _, one in said if isinstance(one, Deposit) for its in one.records]
    assert {(by, one.number, bool(one.items), ms) for by, one, ms in sent} <= {("p20", 1, False, 0)}
    assert depositors(said) <= {"p20"} and len(sent) <= len(keepers(story, ROAD))


@any_seed
@both_ways
@pytest.mark.long
def test_a_runner_up_answers_though_its_only_box_was_long_cut_off_as_the_experts_left(
    seed, deposit_s
):
    story = held_back(seed, [0.8], boxes=6, deposit_s=deposit_s)
    entry, *others = named(story, "f")
    story.sever(["r0"], others)
    story.run(70)
    heal = story.sever([entry], others)
    go(story, "leave", *VANS)
    story.run(14)
    heal()
    assert story.load([entry, *others], [ROAD], 4, STABLE_S)[-1].node == "r0"
