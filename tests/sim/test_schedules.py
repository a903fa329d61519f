"""Every promise holds under random faults. `bench.schedules` plays thousands more."""

import pytest

from hivewise.lab.sim.schedules import Fault, Schedule
from hivewise.lab.world import Device
from hivewise.routing.peer import Peer

FOUND_A_BUG = {
    15: "two phones hand a link back and forth for ever",
    51: "a pause spoils a round-trip estimate for good",
    63: "a restarted node that is cut off is never ready",
    74: "a restarted keeper never hears from idle experts",
    110: "the first resend to a phone hub comes too late",
    153: "a keeper at a new address is not dialled",
    197: "runners-up stay silent when every expert is wiped",
    494: "a bar outlives both its experts and its keepers",
    531: "a keeper with no answer gives up before it must",
    645: "an expert that has roamed never redials a keeper",
    1168: "wiped seeds found a new network, and pass its sureness on to the old",
}

RISING_FOUND_A_BUG = {
    (396, 1): "a first link to a keeper from the other side of a healed cut",
    (526, 1): "the same, after a cut that outlasts every doubt",
    (96, 4): "the same, from a fog box",
    (116, 4): "a standby's slow retry holds up the dial to it as a keeper",
    (250, 4): "a dial that is still being resent when the cut heals",
    (398, 4): "offers crawl over a link that loses most packets",
    (2466, 1): "a keeper back from the small side passes on its sureness inside a second cut",
    (3590, 1): "a keeper that wakes trusts its old entry over its fellow's newer one",
    (21288, 4): "an asker joins sure keepers from another side, and leaves its own behind",
    (53012, 4): "an old link to a wiped phone holds up the dial to it as a keeper",
    (53044, 4): "a relay sends every search for keepers to one that is cut off",
    (55176, 4): "an expert that has offered nothing slows its search, as a keeper is linked",
    (60197, 4): "among 40 hubs, phones keep changing their minds about linking to them all",
}


def wrongs(seed, folder, router=Peer, **kind):
    schedule = Schedule.draw(seed, **kind)
    return schedule.judge(schedule.play(folder, router))


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_under_a_random_schedule(seed, tmp_path):
    assert wrongs(seed, tmp_path) == []


@pytest.mark.parametrize("seed", FOUND_A_BUG, ids=FOUND_A_BUG.get)
def test_promises_hold_under_a_schedule_that_once_broke_one(seed, tmp_path):
    assert wrongs(seed, tmp_path) == []


@pytest.mark.parametrize(("seed", "scale"), RISING_FOUND_A_BUG, ids=RISING_FOUND_A_BUG.values())
def test_promises_hold_under_rising_offers_that_once_broke_one(seed, scale, tmp_path):
    assert wrongs(seed, tmp_path, scale=scale, rising=True) == []


def test_a_late_start_is_excused_only_for_a_wiped_device_and_only_until_it_can_reach_a_seed():
    devices = [Device(name, "fog", 5000) for name in ("f0", "f1", "f2", "f3", "wiped", "crashed")]
    faults = [
        Fault("wipe", 1, 1, ("wiped",)),
        Fault("crash", 1, 1, ("crashed",)),
        Fault("partition", 3, 7, ("wiped", "crashed")),
    ]
    schedule = Schedule(0, devices, faults, None)
    assert schedule.strands("wiped", 2, 14.9)
    assert not schedule.strands("wiped", 2, 15.1)
    assert not schedule.strands("crashed", 2, 14.9)
    assert schedule.strands("wiped", 6, 14.9), "it restarted, and has yet to join"
    assert not schedule.strands("wiped", 6, 14.9, ready_s=2.3)


def test_the_schedules_catch_a_router_that_drops_its_labels(tmp_path):
    class Unlabelled(Peer):
        def ask(self, query_id, context, deadline_s, hop_limit, done, explain=False):
            def strip(outcome):
                if outcome.answer is not None:
                    outcome.reason = None
                done(outcome)

            super().ask(query_id, context, deadline_s, hop_limit, strip, explain)

    found = (line for seed in range(10) for line in wrongs(seed, tmp_path / str(seed), Unlabelled))
    assert any(line.startswith("missing_label") for line in found)
