"""The measures of a city that sleeps: the fleet share, deposits, receipts and what hubs hold."""

import pytest

from hivewise.lab.records import NodeRow
from hivewise.lab.world import Device
from hivewise.model.citymap import zone_at
from tests.check.runs import DEVICES, Script, faults

ZONE, LEASE_S, BOXES = zone_at(0, 0), 3000, ["fog", "fog2", "fog3"]


def deposit(run, name, at_s, lasts_s=LEASE_S):
    run.node(name, at_s).deposited(ZONE, 1)
    run.node(name, at_s + 0.1).receipted(ZONE, 1, lasts_s)


def sleeper(run, lease_s=LEASE_S):
    """The offer of `b`, which deposited it before the start."""
    run.log.nodes([NodeRow(name, "phone", deposit_s=lease_s) for name in "bc"])
    for zone in (None, ZONE):
        run.node("fog", -30).keeps(zone, BOXES)
    answer = run.offer("b", 0.9)
    deposit(run, "b", -15, lease_s)
    return answer


def serve(run, at_s, answer, reason=None, **options):
    usual = {"age_ms": LEASE_S * 1000, "deposited": True, "path": "a fog", "vouched_by": "fog"}
    run.ask(at_s, answer, reason, **usual | options)


def change(run, name, at_s):
    run.observe(name, 3, at_s)
    return run.publish(name, 0.91, at_s, count=6)


@pytest.mark.parametrize(
    ("action", "expert", "fleet_share"),
    [("pause", "b", 0.0), ("kill", "b", 1.0), ("pause", "fog", 1.0), ("partition", "b", 1.0)],
)
def test_the_fleet_share_counts_paused_phones_and_no_others(run, action, expert, fleet_share):
    run.offer(expert, 0.9)
    run.event(1, action, expert)
    run.ask(5, run.offer("c", 0.5), "expert_lost")
    report = run.check()
    assert (report["good_share"], report["fleet_share"]) == (1.0, fleet_share)
    assert report["fleet_share_unlabelled"] == report["good_share_unlabelled"] == 0


def test_a_sleepers_deposit_is_good_and_breaks_no_promise(run):
    answer = sleeper(run)
    run.event(20, "pause", "b")
    serve(run, 21, answer, pooled=[answer])
    report = run.check()
    assert faults(report) == {}
    assert report["fleet_share"] == report["deposited_share"] == report["from_stopped_share"] == 1
    assert (report["answerable"], report["stable"]["answers"]) == (0, 1)
    assert (report["late_receipts"], report["receipts"]["due"]) == (0, 1)
    assert (run.folder / "served.csv").read_text().split() == [
        "id,device,pooled",
        f"1000,fog,b:{answer.version}",
    ]
    assert (run.folder / "receipts.csv").read_text().split() == [
        "at_s,device,zone,sent_s,until_s",
        f",b,{ZONE},-15.0,",
        f"-14.9,b,{ZONE},-15.0,2985.1",
    ]


def test_a_deposit_ends_with_its_lease_and_hides_its_age(run):
    answer = sleeper(run, lease_s=100)
    run.event(1, "pause", "b")
    for at_s, age_ms in (84, 100_000), (86, 100_000), (50, 65_000):
        serve(run, at_s, answer, age_ms=age_ms)
    assert faults(run.check()) == {"too_old": 1, "false_age": 1}


@pytest.mark.parametrize(("times", "cut", "broken"), [(1, False, 0), (2, False, 2), (2, True, 0)])
def test_more_than_one_superseded_answer_in_a_thousand_is_a_breach(run, times, cut, broken):
    old = sleeper(run)
    if cut:
        run.event(19, "partition", "b")
    change(run, "b", 20)
    run.event(20.1, "pause", "b")
    for at_s in (29, 31, 32)[: times + 1]:
        serve(run, at_s, old)
    report = run.check()
    assert faults(report) == ({"superseded": broken} if broken else {})
    assert report["superseded_share"] == pytest.approx(times / (times + 1), abs=1e-5)
    assert cut or report["fleet_share"] == pytest.approx(1 / (times + 1), abs=1e-5)


@pytest.mark.parametrize("action", ["revoke", "wipe"])
def test_a_revocation_or_a_wipe_supersedes_a_deposit(run, action):
    answer = sleeper(run)
    run.event(20, action, "b")
    run.event(22, "ready", "b")
    for at_s in 29, 31, 32:
        serve(run, at_s, answer)
    run.ask(33, None, "unknown")
    overdue = {"outdated_deposit": 1} if action == "revoke" else {}
    assert faults(run.check()) == {"superseded": 2} | overdue


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("at_s", "reason", "restarts", "revived"),
    [
        (29, None, False, 0),
        (31, None, False, 1),
        (200, "catching_up", False, 0),
        (215, "catching_up", False, 1),
        (200, "catching_up", True, 1),
    ],
)
def test_what_a_receipt_replaced_is_shown_on_no_side(run, at_s, reason, restarts, revived):
    old = sleeper(run)
    run.event(19, "partition", "a fog")
    change(run, "b", 20)
    deposit(run, "b", 20.1)
    for step, action in enumerate(("kill", "start", "ready") * restarts):
        run.event(50 + step, action, "fog")
    serve(run, at_s, old, reason)
    assert faults(run.check()) == ({"revived": 1} if revived else {})


def test_a_pool_holds_each_device_once_and_as_it_now_is(run):
    answer, old = sleeper(run), run.offer("c", 0.5)
    deposit(run, "c", -15)
    new = change(run, "c", 20)
    deposit(run, "c", 20.1)
    serve(run, 21, answer, pooled=[answer, old])
    serve(run, 22, answer, pooled=[answer, old, new])
    serve(run, 40, answer, pooled=[answer, old])
    serve(run, 41, answer, pooled=[answer, new])
    assert faults(run.check()) == {"pooled_twice": 1, "outdated_pool": 1, "revived": 1}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("events", "late"),
    [
        ([], 1),
        ([(5, "kill", "fog")], 1),
        ([(5, "kill", "fog fog2")], 0),
        ([(25, "pause", "b")], 0),
        ([(25, "pause", "b"), (40, "resume", "b")], 1),
        ([(5, "partition", "b")], 0),
        ([(5, "partition", "b"), (40, "heal", "b")], 1),
        ([(5, "partition", "b"), (55, "heal", "b")], 0),
    ],
)
def test_a_receipt_is_due_after_ten_seconds_in_reach_of_enough_hubs(run, events, late):
    sleeper(run)
    change(run, "b", 20)
    deposit(run, "b", 60)
    for event in events:
        run.event(*event)
    assert run.check()["late_receipts"] == late


def test_receipts_that_run_short_or_never_come_break_the_promise(run):
    sleeper(run, lease_s=900)
    run.offer("fog", 0.5)
    report = run.check()
    assert faults(report) == {"late_receipt": 2}


@pytest.mark.parametrize(("at_s", "missing"), [(80, 2), (90, 1)])
def test_a_sleepers_offer_calls_for_a_label_while_its_receipt_lasts(run, at_s, missing):
    """To the refusal the poorer offer matters too, and its receipt lasts longer."""
    sleeper(run, lease_s=100)
    poor = run.offer("c", 0.5)
    deposit(run, "c", -15)
    run.event(1, "kill", "b")
    run.ask(at_s, None, "unknown", asker="d")
    run.event(1, "partition", "d")
    run.ask(at_s, poor)
    run.ask(at_s, poor, "catching_up")
    run.event(at_s - 5, "pause", "c")
    assert run.check()["labels"]["missing"] == missing


@pytest.mark.parametrize(
    ("at_s", "asker", "restarts", "missing"),
    [(100, "a", False, 1), (130, "a", False, 0), (100, "d", False, 0), (100, "a", True, 0)],
)
def test_an_answer_that_the_asker_was_given_calls_for_a_label(run, at_s, asker, restarts, missing):
    run.ask(1, run.offer("b", 0.9))
    run.event(2, "kill", "b")
    for step, action in enumerate(("kill", "start", "ready") * restarts):
        run.event(50 + step, action, "a")
    run.ask(at_s, run.offer("c", 0.5), asker=asker)
    labels = run.check()["labels"]
    assert (labels["missing_by_full_rule"], labels["missing"]) == (missing, 0)


@pytest.mark.parametrize(("lost", "stable"), [(1, 1), (2, 0)])
def test_under_one_box_in_a_hundred_may_stop_in_a_stable_period(tmp_path, lost, stable):
    run = Script(tmp_path, DEVICES + [Device(f"fog-{n}", "fog", 10) for n in range(150)])
    for box in range(lost):
        run.event(20 + box, "kill", f"fog-{box}")
    run.ask(25, run.offer("b", 0.9))
    assert run.check()["stable"]["answers"] == stable


def test_a_route_is_whole_with_nine_good_legs_in_ten(run):
    answer = run.offer("b", 0.9)
    for at_s, good, legs in (1, 9, 10), (2, 8, 10), (3, 0, 9):
        for leg in range(legs):
            run.ask(at_s, *((answer,) if leg < good else (None, "busy")))
    assert run.check()["routes"] == {"asked": 2, "mean_legs": 10, "whole_share": 0.5}


@pytest.mark.parametrize(("zones", "central"), [(3, 0), (4, 1)])
def test_a_box_that_holds_most_offers_is_a_central_index(tmp_path, zones, central):
    run = Script(tmp_path, DEVICES + [Device(f"fog-{n}", "fog", 10) for n in range(12)])
    for road in range(4):
        run.offer("b", 0.9, road=road)
    for at_s in 0, 60:
        for zone in range(zones):
            run.node("fog", at_s).holds(zone + at_s, 1)
    report = run.check()
    assert report["max_held_share"] == zones / 4
    assert report["promises"]["quality"]["central_index"]["count"] == central
