"""An agent holds each zone's cut-offs for all its phones, and a row that thins out wakes few."""

from math import inf

import pytest
from hivewise.routing.hub.home.registration import ZoneCutOffs
from hivewise.routing.hub.keeper.cut_offs import CutOffTable
from hivewise.routing.hub.keeper.offers import EXPERTS, OfferTable
from hivewise.routing.packing import confidence_of, unpack_ranks

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import Check, Report, SummaryAck, pack
from hivewise.routing.params import GRACE_S, REST_S, SPREAD_S
from hivewise.routing.peer import Peer
from tests.sim.town import agent_of, any_seed, keepers, listen, named

ROAD, BESIDE = Story.context(7), Story.context(7, hour=9)


def crowd(seed, confidences, boxes=12):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(boxes))
    for n, confidence in enumerate(confidences):
        story.phone(f"p{n}", {ROAD: confidence}, dialable=False, relay=False)
    story.settle()
    story.run(REST_S)
    return story


def experts(story):
    running = [name for name in named(story, "p") if story.devices[name].state == "running"]
    return {name for name in running if story.devices[name].router.summary.expert_in}


def checks_by(home, said):
    return sum(by == home and isinstance(getattr(m, "body", None), Check) for by, _, m in said)


def home_far_from_the_road(story, callers=("bob", "cat")):
    """It has no cut-offs yet, and is all that these phones can reach once they start."""
    boxes = named(story, "f")
    unused = [box for box in boxes if not story.devices[box].router.hub.agent._checks._held]
    home = next(box for box in unused if box not in keepers(story, ROAD))
    for name in callers:
        story.phone(name, {ROAD: 0.3}, dialable=False, relay=False, seeds=[home], start=False)
        story.sever([name], [box for box in boxes if box != home])
    return home


@any_seed
def test_a_second_phone_on_the_same_road_costs_no_check(seed):
    story = crowd(seed, [0.9] * EXPERTS)
    home, said = home_far_from_the_road(story), listen(story)
    for name in "bob", "cat":
        story.start(name)
        story.run(GRACE_S)
        assert story.devices[name].router.summary.expert_in == []
    assert checks_by(home, said) == 1


@any_seed
def test_a_rest_ends_with_the_cut_offs_that_allowed_it(seed):
    story = crowd(seed, [0.9] * EXPERTS)
    home = home_far_from_the_road(story, callers := [f"r{n}" for n in range(20)])
    checked_at, spare_s = [], []

    def note(by, to, message):
        if checks_by(home, [(by, to, message)]):
            checked_at.append(story.now)
        elif by == home and to in callers and isinstance(message, SummaryAck):
            spare_s.append(checked_at[-1] + REST_S - story.now - message.rest_ms / 1000)

    story.on_sent = note
    for name in callers:
        story.start(name)
        story.run(3)
    assert len(spare_s) >= len(callers) and 0 < min(spare_s) < REST_S / 2


@any_seed
def test_cut_offs_from_before_a_heal_are_not_used_after_it(seed):
    """The other side never had the offers that set them."""
    story = crowd(seed, [0.9] * EXPERTS)
    home = home_far_from_the_road(story)
    heal = story.partition(*[box for box in named(story, "f") if box != home][:4])
    story.run(GRACE_S)
    story.start("bob")
    story.run(SPREAD_S)
    story.leave("bob")
    story.run(SPREAD_S)
    said = listen(story)
    heal()
    story.run(GRACE_S)
    story.start("cat")
    story.run(SPREAD_S)
    assert checks_by(home, said)


@pytest.mark.long
@any_seed
def test_a_row_that_thins_out_lets_in_a_few_and_not_the_crowd(seed):
    story, most = crowd(seed, [0.9 - n / 100 for n in range(40)]), 0
    assert experts(story) == {f"p{n}" for n in range(EXPERTS)}
    story.leave("p0", "p3")
    for _ in range(2 * int(REST_S)):
        story.run(1)
        most = max(most, len(experts(story)))
    assert EXPERTS - 1 <= len(experts(story)) <= most <= 2 * EXPERTS


@pytest.mark.long
@any_seed
def test_keepers_that_restart_in_turn_do_not_wake_the_crowd(seed):
    """The row has lost an expert, so a new keeper never sees it full."""
    story, most = crowd(seed, [0.9 - n / 100 for n in range(30)], boxes=5), 0
    story.sever(named(story, "p"), keepers(story, ROAD))  # so their agent is not restarted
    story.run(2 * REST_S)
    story.leave("p0")
    for keeper in keepers(story, ROAD):
        story.start(keeper)
        story.run(2 * SPREAD_S)
        story.devices[agent_of(story, "p1")].router.hub.agent._checks.forget_all()
        story.start("p20")
        for _ in range(int(REST_S + 2 * GRACE_S)):
            story.run(1)
            most = max(most, len(experts(story)))
    assert most <= EXPERTS


@any_seed
@pytest.mark.long
def test_resting_phones_call_in_groups_that_share_a_check(seed):
    story = crowd(seed, [0.9] * EXPERTS)
    home = home_far_from_the_road(story, callers := [f"r{n}" for n in range(12)])
    for name in callers:
        story.start(name)
        story.run(GRACE_S)
    story.run(REST_S)
    said = listen(story)
    story.run(2 * REST_S)
    assert 2 <= checks_by(home, said) <= 10 < len(callers)


def test_a_keeper_that_has_just_rejoined_sends_no_cut_off_from_before():
    story = crowd(1, [0.9] * EXPERTS, boxes=4)
    hub, zone = story.devices["f0"].router.hub, story.network.city.zone_of[ROAD >> SLOT_BITS]

    def cut_off():
        hub.keeper.on_check(hub.mesh.seat, Check(0, [(zone, 0)]))
        return unpack_ranks(hub.keeper.zones[zone].cut_offs.since(0)[1])[ROAD]

    assert cut_off()
    hub.mesh.trust.rejoined_at = story.devices["f0"].agenda.now
    assert not cut_off()


@any_seed
def test_a_crowd_of_equals_has_few_experts(seed):
    assert len(experts(crowd(seed, [0.8] * 40))) <= 2 * EXPERTS


class Zone:
    """One zone of a keeper, whose experts' agents report at once."""

    def __init__(self, version):
        self.table, self.cut_offs, self.now = OfferTable(), CutOffTable(version), 0.0
        self.holdings = {}

    def offer(self, offers, after_s=GRACE_S):
        """Six experts offer the same, and report it again later."""
        for n in range(EXPERTS):
            report = Report(f"p{n}", n, b"", 1, [], True, 100_000, [])
            held = self.holdings[n] = self.table.take(report, 0, 1, pack(offers.items()), self.now)
            held.told_at = held.shared_at = self.now + after_s
        self.now += after_s
        self.cut_offs.stale |= self.table.to_recheck
        self.cut_offs.update(self.holdings.values(), self.table.rows, -inf, self.now)

    def tell(self, had):
        """Returns the agent's new copy, and the contexts that were sent."""
        base, ranks = self.cut_offs.since(had.version)
        return had.amended(base, self.cut_offs.version, ranks), set(unpack_ranks(ranks))


def heights(cut_offs):
    ranks = {
        s << SLOT_BITS | slot: r for s, slots in cut_offs.ranks.items() for slot, r in slots.items()
    }
    return {context: confidence_of(rank) for context, rank in ranks.items() if rank}


def test_a_keeper_sends_only_the_cut_offs_that_changed():
    zone, other = Zone(100), Zone(200)
    zone.offer({ROAD: 800, BESIDE: 700})
    held, sent = zone.tell(ZoneCutOffs())
    assert sent == {ROAD, BESIDE} and heights(held) == {ROAD: 800, BESIDE: 700}
    zone.offer({ROAD: 800, BESIDE: 750})
    held, sent = zone.tell(held)
    assert sent == {BESIDE} and heights(held) == {ROAD: 800, BESIDE: 750}
    zone.offer({BESIDE: 750})
    held, sent = zone.tell(held)
    assert sent == {ROAD} and heights(held) == {BESIDE: 750}
    other.offer({ROAD: 600})
    assert heights(other.tell(held)[0]) == {ROAD: 600}


def test_a_rise_in_one_context_leaves_the_cut_offs_beside_it():
    zone = Zone(100)
    zone.offer({ROAD: 800, BESIDE: 700})
    zone.offer({ROAD: 800, BESIDE: 750}, after_s=1)
    assert heights(zone.tell(ZoneCutOffs())[0]) == {ROAD: 800}


def test_a_cut_off_outlasts_one_loss_and_then_lets_in_a_few():
    table, cut_offs = OfferTable(), []
    for n in range(EXPERTS):
        report = Report(f"p{n}", n, b"", 1, [], True, 100_000, [])
        held = table.take(report, 0, 1, pack([(ROAD, 900 - 10 * n)]), 0.0)
        held.told_at = held.shared_at = GRACE_S
    for expert in list(table.experts.values())[:5]:
        for *_, held in table.rows[ROAD].entries:
            held.regrade(-inf, GRACE_S)
        cut_offs.append(confidence_of(table.rows[ROAD].set_cut_off(ROAD, GRACE_S)))
        expert.present = False
    assert cut_offs == [850, 850, 830, 820, 0]
