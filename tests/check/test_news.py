"""A change reaches `consensus`, `disputed` and `nearby` within 10 s of a hub learning of it."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hivewise.lab import merge
from hivewise.model.citymap import zone_at
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.estimate import Stops
from tests.check.runs import DEVICES, SEGMENTS, Script, faults

EVENING = slot_of("weekday", 17, "clear")


def pooled(*answers):
    """What the hub says, and records, of a reply that it made from these."""
    consensus = weigh([answer.estimate for answer in answers])[0]
    made = {"path": "a fog", "vouched_by": "fog", "age_ms": 1}
    return made | {"consensus": consensus, "pooled": answers}


def change(run, name, at_s=20, **figures):
    run.observe(name, 3, at_s=at_s)
    return run.publish(name, **{"confidence": 0.7, "seconds": 66} | figures, at_s=at_s, count=6)


@pytest.mark.parametrize("stops", [None, Stops(0.3, 200.0, 5.0, 58.0, 0.1)])
@pytest.mark.parametrize("new", [{}, {"confidence": 0}], ids=["replaced", "withdrawn"])
def test_an_opinion_must_leave_the_consensus(run, new, stops):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64, stops=stops)
    others = [run.offer("d", 0.6, seconds=55), run.offer("e", 0.5, seconds=70)]
    change(run, "c", **new)
    for at_s, panel in ((30.9, [old, *others]), (31.1, [old, *others]), (32, others)):
        run.ask(at_s, best, **pooled(best, *panel))
    report = run.check()
    assert faults(report) == {"outdated_pool": 1} and not report["unchecked"]


@pytest.mark.parametrize("has_twin", [True, False])
def test_an_opinion_from_far_down_is_not_taken_for_an_old_one(run, has_twin):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.offer("d", 0.75, seconds=50)
    run.offer("fog2", 0.699, seconds=52)
    low = run.offer("e", 0.698, seconds=64 if has_twin else 54)
    assert (pooled(best, low)["consensus"] == pooled(best, old)["consensus"]) == has_twin
    change(run, "c", confidence=0)
    run.ask(40, best, **pooled(best, low if has_twin else old))
    assert faults(run.check()) == ({} if has_twin else {"outdated_pool": 1})


def test_sleepers_do_not_hide_the_opinion_that_was_pooled(run):
    best, _ = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.offer("d", 0.75, seconds=50)
    run.offer("f", 0.699, seconds=52)
    run.event(1, "pause", "d f")
    change(run, "c", confidence=0)
    run.ask(100, best, **pooled(best, run.offer("e", 0.698, seconds=64)))
    assert faults(run.check()) == {}


def test_a_dispute_must_end_with_the_opinion_behind_it(run):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=600)
    change(run, "c")
    for at_s in (30.9, 31.1):
        run.ask(at_s, best, "disputed", **pooled(best, old))
    assert faults(run.check()) == {"outdated_pool": 1}


@pytest.mark.parametrize(
    ("expert", "events", "seen_s", "due_s"),
    [
        ("c", [(19, "kill", "fog3")], None, 31),
        ("fog2", [(19, "kill", "fog3")], None, 31),
        ("c", [(19, "kill", "fog3"), (24, "pause", "c")], 22.9, 33),
        ("c", [(20.5, "pause", "c"), (40, "resume", "c")], None, 51),
        ("c", [(10, "partition", "c"), (40, "heal", "c")], None, 51),
    ],
    ids=["a box died", "a box knows its own", "a hub vouched for it", "paused", "cut off"],
)
def test_the_10_s_count_from_when_a_hub_surely_knew(run, expert, events, seen_s, due_s):
    best, old = run.offer("b", 0.75), run.offer(expert, 0.7, seconds=64)
    new = change(run, expert)
    for event in events:
        run.event(*event)
    if seen_s:
        run.ask(seen_s, new, path="a fog c", vouched_by="fog")
    for at_s in (due_s - 0.1, due_s + 0.1):
        run.ask(at_s, best, **pooled(best, old))
    assert faults(run.check()) == {"outdated_pool": 1}


def test_an_asker_that_was_cut_off_from_the_news_may_have_the_old_opinion(run):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.event(1, "partition", "c d")
    change(run, "c")
    run.ask(40, best, **pooled(best, old))
    assert not faults(run.check())


def test_a_consensus_that_no_hub_recorded_is_listed_as_unchecked(run):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    change(run, "c")
    run.ask(40, best, consensus=pooled(best, old)["consensus"])
    assert "opinions in 1 replies" in run.check()["unchecked"][0]


def test_a_nearby_answer_must_be_true_and_recent(run):
    def in_the_evening(answer, at_s):
        estimates = {context_of(SEGMENTS[0], EVENING): answer.estimate}
        model = SimpleNamespace(version_of=lambda _: answer.version, estimates=estimates)
        run.node(answer.node, at_s).published(model)
        return answer

    old, rival = run.offer("b", 0.8, road=1), run.offer("c", 0.7, road=1, seconds=600)
    for answer in (old, rival):
        in_the_evening(answer, -20)
    for answer, at_s in ((rival, 1), (old, 20)):
        withdrawn = replace(answer.estimate, confidence=0)
        in_the_evening(replace(answer, version=0, estimate=withdrawn), at_s)
    forged = replace(old, estimate=replace(old.estimate, seconds=61))
    asked = [(11.9, old, True), (12.1, old, True), (13, forged, False)]
    for at_s, answer, disputed in [*asked, (30.9, old, False), (31.1, old, False)]:
        made = pooled(answer, rival) if disputed else {}
        run.ask(at_s, None, "unknown", nearby=(EVENING, answer, disputed), **made)
    found = {k: v["count"] for k, v in run.check()["promises"]["one_reply"].items() if v["count"]}
    assert found == {"outdated_pool": 1, "false_nearby": 1, "outdated_nearby": 1}


@pytest.mark.parametrize("cut_off", ["a c", "c"], ids=["with the asker", "alone"])
def test_a_change_that_no_hub_can_have_heard_of_is_not_overdue(run, cut_off):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.event(1, "partition", cut_off)
    change(run, "c")
    run.event(40, "heal", cut_off)
    for at_s in 50.9, 51.1:
        run.ask(at_s, best, **pooled(best, old))
    assert faults(run.check()) == {"outdated_pool": 1}


@pytest.mark.parametrize("how", ["erase", "wipe", "revoke"])
def test_a_hub_that_knew_of_a_sleeper_s_change_is_not_excused_by_a_later_restart(run, how):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    change(run, "c", confidence=0) if how == "erase" else run.event(20, how, "c")
    if how == "wipe":
        run.event(21, "ready", "c")
    run.event(60, "pause", "c")
    for at_s, action in enumerate(["kill", "start", "ready"], 100):
        run.event(at_s, action, "fog")
    run.ask(900, best, **pooled(best, old))
    assert faults(run.check()) == {"outdated_pool": 1}


def test_a_repeat_has_its_keeper_s_pool_though_that_is_merged_in_another_batch(run, monkeypatch):
    """The question's other try pooled fewer, so without that pool the reply seems false."""
    monkeypatch.setattr(merge, "BATCH_BYTES", 0)
    best, other = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.ask(40, best, **pooled(best, other))
    run.ask(40.5, best, **pooled(best, other) | {"pooled": [best]})
    run.node("a", 40.5).repeated(1001, zone_at(0, 0), 1000, "fog")
    assert faults(run.check()) == {}


def test_a_hub_must_record_every_expert_of_its_consensus(run):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.ask(40, best, **pooled(best, old) | {"pooled": [best]})
    assert faults(run.check()) == {"false_pool": 1}


@pytest.mark.parametrize("also_down", ["", "fog2"])
def test_a_hub_that_is_back_must_know_what_a_running_keeper_was_told(run, also_down):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.node("fog", -30).keeps(zone_at(0, 0), ["fog", "fog2"])
    run.event(1, "kill", "fog")
    change(run, "c")
    run.event(30, "pause", f"c {also_down}")
    run.event(50, "start", "fog")
    run.event(51, "ready", "fog")
    run.ask(52, best, **pooled(best, old))
    assert faults(run.check()) == ({} if also_down else {"outdated_pool": 1})


@pytest.mark.parametrize("reason", [None, "catching_up"])
def test_one_that_was_only_paused_may_not_know_yet_if_it_labels(run, reason):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.node("fog", -30).keeps(zone_at(0, 0), ["fog", "fog2"])
    run.event(1, "pause", "fog")
    change(run, "c")
    run.event(50, "resume", "fog")
    run.ask(50.1, best, reason, **pooled(best, old))
    assert faults(run.check()) == ({} if reason else {"outdated_pool": 1})


@pytest.mark.parametrize(("files", "overdue"), [("", 1), ("old_tables", 0)])
def test_a_hub_whose_old_tables_came_back_has_forgotten_what_only_it_was_told(run, files, overdue):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    change(run, "c")
    run.event(60, "pause", "c")
    for at_s, action in (100, "kill"), (100, files), (101, "start"), (102, "ready"):
        if action:
            run.event(at_s, action, "fog")
    run.ask(110, best, **pooled(best, old))
    assert faults(run.check()).get("outdated_pool", 0) == overdue


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("has_receipt", "with_it", "reason", "at_s", "breach"),
    [
        (True, "", "catching_up", 100, None),
        (False, "", "catching_up", 100, "outdated_pool"),
        (True, "fog2", "catching_up", 100, "outdated_pool"),
        (True, "", None, 100, "revived"),
        (True, "", "catching_up", 215, "revived"),
    ],
)
def test_a_device_that_has_its_receipt_does_not_tell_a_hub_that_was_cut_off(
    run, has_receipt, with_it, reason, at_s, breach
):
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.node("fog", -30).keeps(zone_at(0, 0), ["fog", "fog2", "fog3"])
    run.event(1, "partition", "fog a b")
    change(run, "c")
    if has_receipt:
        run.node("c", 20.1).deposited(zone_at(0, 0), 1)
        run.node("c", 20.2).receipted(zone_at(0, 0), 1, 3000)
    run.event(40, "partition", f"fog a b c {with_it}")
    run.event(41, "heal", "fog a b")
    run.ask(at_s, best, reason, **pooled(best, old))
    assert faults(run.check()) == ({breach: 1} if breach else {})


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("lost", "lost_s", "reason", "at_s", "breach"),
    [
        ("fog2 fog3", 35, "catching_up", 100, None),
        ("fog2", 35, "catching_up", 100, "outdated_pool"),
        ("fog2 fog3", 45, "catching_up", 100, "outdated_pool"),
        ("fog2 fog3", 35, None, 100, "revived"),
        ("fog2 fog3", 35, "catching_up", 215, "revived"),
    ],
)
def test_a_hub_that_was_cut_off_cannot_learn_what_every_other_has_forgotten(
    tmp_path, lost, lost_s, reason, at_s, breach
):
    run = Script(tmp_path, [one._replace(dialable=one.kind == "fog") for one in DEVICES])
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    run.node("fog", -30).keeps(zone_at(0, 0), ["fog", "fog2", "fog3"])
    run.event(1, "partition", "fog a b")
    change(run, "c")
    run.node("c", 20.1).deposited(zone_at(0, 0), 1)
    run.node("c", 20.2).receipted(zone_at(0, 0), 1, 3000)
    steps = [
        (lost_s + n, one, lost) for n, one in enumerate(["kill", "old_tables", "start", "ready"])
    ]
    for step in sorted([*steps, (41, "heal", "fog a b")]):
        run.event(*step)
    run.ask(at_s, best, reason, **pooled(best, old))
    assert faults(run.check()) == ({breach: 1} if breach else {})
