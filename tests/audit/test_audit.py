"""The audit passes a faultless record, and finds each fault that is planted in it."""

import subprocess
import sys
from math import inf

import pytest
from msgspec.structs import replace

from bench.audit.fleet import by_phase
from bench.audit.judge import Late, judge, late_replies
from bench.audit.load import note_stalls
from bench.audit.machines import note_old_disks
from bench.audit.record import DEPOSIT_MS, Ban, Context, Cut, Question, Record, Spell, Survey
from hivewise import Consensus, Reply
from hivewise.lab.check import check_run
from tests.check.runs import Script, faults

ROAD = Context(8812, 8, "rain")
UNKNOWN = Reply(1, "refusal", ["asker", "hub"], "unknown", vouched_by="hub")


def offer(node, confidence, version=1):
    return Reply(1, "answer", [node], None, 60, 50, 70, node, version, confidence, False, 0, 9)


def routed(node="expert", confidence=0.8, **changes):
    usual = {"path": ["asker", "hub", f"~{node}"], "vouched_by": "hub"}
    return replace(offer(f"~{node}", confidence), **usual | changes)


def stale(age_ms):
    return routed(degraded=True, reason="stale", age_ms=age_ms, vouched_by=None)


def city(*replies, wait_s=0.1, starved_s=0.0):
    """Twenty faultless questions, a restart of the asker, and one at 50 s with these replies."""
    questions = [Question(n, "asker", ROAD, replies=[(n + 0.1, routed())]) for n in range(20)]
    timed = [(50 + wait_s, reply) for reply in replies]
    questions.append(Question(50, "asker", ROAD, replies=timed, starved_s=starved_s))
    offers = {"expert": offer("expert", 0.8), "novice": offer("novice", 0.4)}
    offers |= {name: offer(name, 0.1) for name in ("third", "fourth")}
    surveys = {name: [Survey(-inf, -inf, {ROAD: one})] for name, one in offers.items()}
    spells = {name: [Spell(-inf)] for name in ("asker", *offers)}
    aliases = {f"~{name}": name for name in spells}
    record = Record(questions, surveys, spells, phones=set(spells), aliases=aliases)
    record.starts_s["asker"] = [25]
    return record


def asleep(*replies, **survey):
    """The expert sleeps from 30 s. With `survey`, it has withdrawn its offer."""
    record = city(*replies)
    record.spells["expert"], record.sleepers = [Spell(-inf, 30)], {"expert"}
    record.surveys["expert"] += [Survey(28, 29, {}, **survey)] if survey else []
    record.phases = [(40, "calm")]
    return record


def deposited(**changes):
    return routed(path=["asker", "hub"], deposited=True, age_ms=DEPOSIT_MS, **changes)


def broken(record):
    return sorted(judge(record)[0].failures)


PLANTED = {
    "one reply: exactly one": [city(), city(routed(), routed())],
    "one reply: before the deadline": [
        city(routed(), wait_s=0.401),
        city(routed(), wait_s=0.45, starved_s=0.06),
    ],
    "one reply: that node and version offered that": [
        city(routed(model_version=2)),
        city(routed(confidence=0.81)),
        city(routed("stranger")),
        city(routed(high_s=73, consensus=Consensus(60, 48, 72, 3))),
        city(routed(high_s=74, consensus=Consensus(60, 48, 72, 4))),
        city(routed(high_s=69, consensus=Consensus(60, 48, 72, 4))),
    ],
    "loops: no node twice": [
        city(routed(path=["asker", "hub", name, "~expert"])) for name in ("hub", "~asker")
    ],
    "loops: within the hop limit": [city(routed(path=["asker", "hub", *"2345678", "~expert"]))],
    "privacy: no answer rests on under 3 trips": [city(routed(count=2))],
    "leases: no answer is over 1 s old": [city(routed(age_ms=1001))],
    "leases: a stale answer is a last resort": [
        city(stale(5000), wait_s=0.29),
        city(stale(180_001), wait_s=0.35),
    ],
    "loops: a fresh answer's node is on its path": [city(routed(path=["asker", "hub"]))],
    "quality: a worse answer is labelled": [city(routed("novice", 0.4)), city(UNKNOWN)],
    "leases: a deposit's age is the lease": [city(routed(deposited=True, age_ms=5000))],
    "receipts: no more devices are pooled than may be": [
        city(routed(consensus=Consensus(60, 50, 70, 5)))
    ],
    "quality: a node that got the query vouches": [
        city(routed(vouched_by=None, age_ms=5)),
        city(routed(vouched_by="another hub")),
    ],
    "aliases: no other rider's phone is named": [city(routed(path=["asker", "hub", "expert"]))],
    "format: a documented reason": [city(Reply(1, "refusal", ["asker"]))],
    "format: a path starts at the asker": [city(routed(path=["hub", "~expert"]))],
    "format: an answer is whole": [city(routed(degraded=None))],
}


@pytest.mark.parametrize(("check", "record"), [(c, r) for c, rs in PLANTED.items() for r in rs])
def test_a_planted_fault_fails_its_own_check_alone(check, record):
    assert broken(record) == [check]


def test_a_faultless_record_passes():
    assert broken(city(routed(path=["asker", "hub", *"234567", "~expert"]))) == []


def test_a_late_reply_is_reported_with_its_interface_and_its_wait_and_is_not_good():
    record = city(routed(), wait_s=0.45, starved_s=0.06)
    record.questions[-1].http = True
    record.questions.append(Question(46, "asker", ROAD, replies=[(46.1, routed())]))
    verdicts, measures = judge(record)
    assert list(verdicts.failures) == ["one reply: before the deadline, over plain HTTP"]
    assert late_replies(verdicts) == [Late(50, 60, 50, "asker", "HTTP", 400)]
    expected = {"late_replies": 1, "late_over_http": 1, "latest_by_ms": 50}
    expected |= {"good_share": 21 / 22, "worst_5s_good_share": 0.5}
    assert expected.items() <= measures.items()


def test_labels_do_not_excuse_a_poor_stable_period():
    record = city(routed("novice", 0.4, degraded=True, reason="timeout"))
    record.questions += record.questions[-1:] * 2
    assert broken(record) == ["quality: 90% of stable answers are near the best"]
    record.events_s = [36]
    assert broken(record) == []


@pytest.mark.parametrize(
    ("left_s", "back_s", "missing"),
    [(-80, 39, True), (-80, 41, False), (-60, 49, True), (-60, 50.2, False)],
)
def test_a_running_expert_calls_for_a_label_if_it_ran_10_s_in_2_minutes(left_s, back_s, missing):
    record = city(routed("novice", 0.4))
    record.spells["expert"] = [Spell(-inf, left_s), Spell(back_s)]
    assert bool(broken(record)) == missing


@pytest.mark.parametrize(
    ("apart", "from_s", "missing"),
    [
        ({"expert"}, -59, True),
        ({"expert"}, -71, False),
        ({"expert", "hub"}, -71, True),
        ({"expert", "asker"}, -71, True),
    ],
)
def test_an_expert_behind_a_cut_calls_for_a_label_if_a_witness_could_reach_it(
    apart, from_s, missing
):
    record = city(routed("novice", 0.4))
    record.spells["hub"], record.cuts = [Spell(-inf)], [Cut(apart, from_s)]
    assert broken(record) == ["quality: a worse answer is labelled"] * missing


@pytest.mark.parametrize(
    ("ban", "failures"),
    [
        (Ban("expert", ROAD.segment, 49), ["privacy: a withdrawn road stays so"]),
        (Ban("expert", None, 49), ["revocation: the device is neither heard nor told"]),
        (Ban("asker", None, 49), ["revocation: the device is neither heard nor told"]),
        (Ban("expert", 1, 49), []),
        (Ban("expert", None, 51), []),
    ],
)
def test_an_answer_after_a_withdrawal_or_a_revocation_is_found(ban, failures):
    record = city(routed())
    record.bans = [ban]
    assert broken(record) == failures


def test_four_pooled_experts_may_widen_an_interval():
    assert broken(city(routed(low_s=47.3, high_s=73, consensus=Consensus(60, 48, 72, 4)))) == []


def test_a_replaced_model_answers_only_under_a_lease():
    for age_ms, failures in [(0, ["leases: an answer is no older than it says"]), (600, [])]:
        record = city(routed(age_ms=age_ms))
        record.surveys["expert"].append(Survey(49, 49.5, {ROAD: offer("expert", 0.82, 2)}))
        assert broken(record) == failures


def test_a_version_that_returns_with_other_figures_is_found():
    record = city(routed())
    record.surveys["expert"].append(Survey(60, 61, {ROAD: offer("expert", 0.7)}))
    assert broken(record) == ["versions: one names one model"]


@pytest.mark.parametrize(("present", "near_best"), [(0.8, 1), (0.5, 20 / 21)])
def test_a_stale_answer_is_never_good_and_counts_at_its_nodes_present_offer(present, near_best):
    record = city(stale(5000), wait_s=0.35)
    record.surveys["expert"].append(Survey(48, 48, {ROAD: offer("expert", present, 2)}))
    record.surveys["novice"].append(Survey(48, 48, {ROAD: offer("novice", 0.8, 2)}))
    verdicts, measures = judge(record)
    assert not verdicts.failures
    assert (measures["good_share"], measures["stable_near_best"]) == (20 / 21, near_best)


@pytest.mark.parametrize(
    ("changed_s", "cuts", "told"), [(38, 0, True), (40, 0, False), (38, 1, False)]
)
def test_a_stale_answer_that_was_replaced_over_10_s_before_is_found(changed_s, cuts, told):
    record = city(stale(20_000), wait_s=0.35)
    record.surveys["expert"].append(Survey(changed_s, changed_s, {ROAD: offer("expert", 0.8, 2)}))
    record.cuts = [Cut({"expert"}, 30, 45)] * cuts
    assert broken(record) == ["leases: a change reaches stale answers in 10 s"] * told


@pytest.mark.parametrize(
    ("receipt_s", "losses_s", "missing"), [(29, [], True), (inf, [], False), (29, [35], False)]
)
def test_a_sleeper_with_a_receipt_calls_for_a_label(receipt_s, losses_s, missing):
    record = asleep(routed("novice", 0.4))
    record.surveys["expert"][0].receipt_s, record.losses_s = receipt_s, losses_s
    assert broken(record) == ["quality: an offer with a receipt calls for a label"] * missing


@pytest.mark.parametrize(("lost_s", "missing"), [(18, True), (21, False)])
def test_a_lost_deposit_counts_again_once_its_phone_has_run_for_10_s(lost_s, missing):
    record = asleep(routed("novice", 0.4))
    record.surveys["expert"][0].receipt_s, record.losses_s = 29, [lost_s]
    assert broken(record) == ["quality: an offer with a receipt calls for a label"] * missing


def test_an_answer_that_the_asker_had_in_this_run_calls_for_a_label():
    record = asleep(routed("novice", 0.4))
    record.starts_s = {}
    assert broken(record) == ["quality: an answer that the asker had calls for a label"]


@pytest.mark.parametrize(
    ("receipt_s", "labelled", "hub_starts_s", "revived"),
    [(39, False, [], True), (41, False, [], False), (39, True, [], False), (39, True, [45], True)],
)
def test_a_revived_erase_is_found(receipt_s, labelled, hub_starts_s, revived):
    reply = deposited(degraded=True, reason="catching_up") if labelled else deposited()
    record = asleep(reply, receipt_s=receipt_s)
    record.starts_s["hub"] = hub_starts_s
    assert broken(record) == ["receipts: what one replaced is not shown"] * revived


@pytest.mark.parametrize(
    ("record", "share", "superseded"),
    [
        (asleep(deposited()), "100.00%", "0"),
        (asleep(routed("novice", 0.4)), "0.00%", "0"),
        (asleep(deposited(), receipt_s=inf), "0.00%", "1"),
    ],
)
def test_the_fleet_share_counts_sleepers_and_no_superseded_answer(record, share, superseded):
    cells = list(by_phase(record))[1].split()
    assert (cells[2], cells[6]) == (share, superseded)


def test_old_disks_excuse_only_what_came_after_the_copy(tmp_path):
    run = Script(tmp_path)
    for name, at_s in (("b", 1), ("b", 15), ("c", 15), ("b", 25)):
        run.observe(name, 1, at_s=at_s, road=2, kept=False)
    run.observe("b", 3)
    run.publish("b", 0.8, at_s=15, road=1)
    run.publish("b", 0.8, at_s=21)
    for road in (0, 1):
        run.ask(30, None, "busy", road=road)
    world = run.finish()
    (tmp_path / "machines.csv").write_text("device,machine\nb,0\nc,1\n")
    note_old_disks(tmp_path, 0, 10, 20)
    report = check_run(tmp_path, world)
    assert (faults(report)["lost"], report["answerable"]) == (3, 1)


@pytest.mark.real_clock
def test_the_audit_loads_nothing_of_the_lab(pytestconfig):
    code = "import sys, bench.audit.drill, bench.audit.score; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], cwd=pytestconfig.rootpath)
    assert b"hivewise.client" in loaded
    assert b"hivewise.lab" not in loaded


def test_only_a_stall_while_a_late_reply_was_owed_is_noted():
    question = Question(10, "asker", ROAD, replies=[(10.5, routed())])
    note_stalls(question, [(10.1, 10.2), (10.42, 10.6), (11, 12)])
    assert question.starved_s == pytest.approx(0.08)
