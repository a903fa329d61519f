"""A known issue accounts for single breaches, and for no others beside them."""

import pytest

from hivewise.lab.check.breaches import LABEL, PERIOD, UNPOOLED, Breaches
from hivewise.lab.check.run import Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.sim.untold import untold
from hivewise.lab.world import Device, Event, write_world
from tests.check.runs import Script
from tests.check.test_deposits import change, serve
from tests.check.test_new_offers import ask_after_a_new_offer


def breaches(run):
    write_world(run.finish(), run.folder / "world")
    return Breaches(run.folder)


def cut(name, from_s, to_s):
    return [Event(from_s, "partition", (name,)), Event(to_s, "heal", (name,))]


def test_a_supposed_cut_excuses_only_the_missing_labels_of_the_device_that_it_parts(run):
    for road, expert in enumerate("bc"):
        run.observe(expert, 3, road=road)
        run.publish(expert, 0.9, at_s=1, road=road)
        run.ask(20, run.offer("d", 0.3, road=road), road=road)
    left = breaches(run)
    assert left.excuse_unheard({"b": cut("b", 0, 30)}) == {LABEL: 1}
    assert "c offered 0.9" in left.findings()[LABEL]["examples"][0]


@pytest.mark.parametrize(("struck", "excused"), [("b", {LABEL: 1}), ("a", {}), ("a b", {LABEL: 1})])
def test_only_the_expert_s_own_link_excuses_a_missing_label(run, struck, excused):
    run.observe("b", 3)
    run.publish("b", 0.9, at_s=15)
    run.ask(27, run.offer("d", 0.3))
    left = breaches(run)
    assert left.excuse_unheard({name: cut(name, 14, 28) for name in struck.split()}) == excused
    assert left.findings()[LABEL]["count"] == (not excused)


def test_an_expert_s_earlier_loss_does_not_make_the_asker_s_an_excuse(run):
    run.observe("b", 3)
    run.publish("b", 0.9, at_s=15)
    run.ask(27, run.offer("d", 0.3))
    assert not breaches(run).excuse_unheard({"a": cut("a", 14, 28), "b": cut("b", 0, 5)})


@pytest.mark.parametrize(("others", "excused"), [(5, {PERIOD: 1}), (15, {})])
def test_a_supposed_cut_does_not_hide_other_poor_answers_in_its_period(run, others, excused):
    good, poor = run.offer("b", 0.9), run.offer("d", 0.3)
    for n in range(100):
        run.ask(1 + n / 10, poor if n < others else good, "timeout")
        run.ask(1 + n / 10, poor, "timeout", asker="d")
    left = breaches(run)
    assert left.excuse_cuts(cut("d", 0, 30)) == excused
    assert left.findings()[PERIOD]["count"] == (not excused)


@pytest.mark.parametrize(("struck", "to_s", "count"), [("c", 40, 0), ("c", 15, 3), ("d", 40, 3)])
def test_a_supposed_cut_excuses_only_the_unpooled_offer_that_it_hides(run, struck, to_s, count):
    ask_after_a_new_offer(run, [31.1, 32.1, 33.1])
    left = breaches(run)
    assert left.excuse_unpooled(cut(struck, 0, to_s))[UNPOOLED] == 3 - count
    assert left.findings()[UNPOOLED]["count"] == count


@pytest.mark.parametrize(
    ("events", "excused"),
    [
        ([(20.9, "pause", "b")], True),
        ([(21.1, "pause", "b")], False),
        ([(1, "partition", "b fog2")], True),
        ([(1, "partition", "b fog2"), (25, "pause", "b"), (30, "heal", "b fog2")], False),
        ([(1, "partition", "b fog2"), (25, "pause", "b"), (50, "heal", "b fog2")], True),
        ([(25, "pause", "b"), (30, "wipe", "fog"), (31, "ready", "fog")], False),
        ([(25, "pause", "b"), (30, "wipe", "fog fog2"), (31, "ready", "fog fog2")], True),
    ],
    ids=["asleep at once", "asleep later", "cut off", "carried", "too lately", "kept", "lost"],
)
def test_a_superseded_answer_is_excused_only_if_no_hubs_could_have_passed_the_change_on(
    tmp_path, events, excused
):
    boxes = [Device(name, "fog", 10) for name in ("fog", "fog2")]
    run = Script(tmp_path, boxes + [Device(name, "phone", 2, False) for name in "ab"])
    old = run.offer("b", 0.9)
    change(run, "b", 20)
    for event in events:
        run.event(*event)
    serve(run, 60, old)
    assert untold(Judge(Run(tmp_path, run.finish()))).tolist() == [excused]
