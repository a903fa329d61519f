"""The audit passes a faultless record, and finds each fault that is planted in it."""

import subprocess
import sys
from math import inf

import pytest
from msgspec.structs import replace

from bench.audit.judge import Late, judge, late_replies
from bench.audit.record import Context, Question, Record, Spell, Survey
from bench.audit.score import score
from bench.audit.upgrade import crossings
from hivewise import Reply

ROAD = Context(8812, 8, "rain")


def offer(node, confidence, version=1):
    return Reply(1, "answer", [node], None, 60, 50, 70, node, version, confidence, False, 0, 9)


def routed(node="expert", confidence=0.8, **changes):
    return replace(offer(node, confidence), **{"path": ["asker", "hub", node]} | changes)


def city(*replies, wait_s=0.1, starved_s=0.0):
    """Twenty faultless questions, and one at 50 s with these replies."""
    questions = [Question(n, "asker", ROAD, replies=[(n + 0.1, routed())]) for n in range(20)]
    timed = [(50 + wait_s, reply) for reply in replies]
    questions.append(Question(50, "asker", ROAD, replies=timed, starved_s=starved_s))
    offers = {"expert": offer("expert", 0.8), "novice": offer("novice", 0.4)}
    surveys = {name: [Survey(-inf, -inf, {ROAD: one})] for name, one in offers.items()}
    return Record(questions, surveys, {name: [Spell(-inf)] for name in ("asker", *offers)})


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
    ],
    "loops: no node twice": [city(routed(path=["asker", "hub", "asker"]))],
    "loops: within the hop limit": [city(routed(path=["asker", *"123456789"]))],
    "privacy: no answer rests on under 3 trips": [city(routed(count=2))],
    "leases: no answer is over 1 s old": [city(routed(age_ms=1001))],
    "quality: a worse answer is labelled": [city(routed("novice", 0.4))],
    "format: a documented reason": [city(Reply(1, "refusal", ["asker"]))],
    "format: a path starts at the asker": [city(routed(path=["hub"]))],
    "format: an answer is whole": [city(routed(degraded=None))],
}


@pytest.mark.parametrize(("check", "record"), [(c, r) for c, rs in PLANTED.items() for r in rs])
def test_a_planted_fault_fails_its_own_check_alone(check, record):
    assert broken(record) == [check]


def test_a_faultless_record_passes():
    assert broken(city(routed(path=["asker", *"12345678"]))) == []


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


@pytest.mark.parametrize(("back_s", "missing"), [(39, True), (41, False)])
def test_news_of_a_restarted_expert_may_take_10_s(back_s, missing):
    record = city(routed("novice", 0.4))
    record.spells["expert"] = [Spell(-inf, 30), Spell(back_s)]
    assert bool(broken(record)) == missing


def test_a_replaced_model_answers_only_under_a_lease():
    for age_ms, failures in [(0, ["leases: an answer is no older than it says"]), (600, [])]:
        record = city(routed(age_ms=age_ms))
        record.surveys["expert"].append(Survey(49, 49.5, {ROAD: offer("expert", 0.82, 2)}))
        assert broken(record) == failures


def test_a_version_that_returns_with_other_figures_is_found():
    record = city(routed())
    record.surveys["expert"].append(Survey(60, 61, {ROAD: offer("expert", 0.7)}))
    assert broken(record) == ["versions: one names one model"]


def test_an_upgrade_needs_vouched_answers_each_way_between_the_releases():
    def upgraded(*questions):
        record = city(routed())
        record.spells["expert"] = [Spell(-inf, 9.5), Spell(9.6)]
        record.questions += questions
        return crossings(record), broken(record)

    def asked_of_the_novice(**changes):
        reply = routed("novice", 0.4, path=["expert", "novice"], **changes)
        return Question(30, "expert", ROAD, hop_limit=1, replies=[(30.1, reply)])

    one_way = (
        {"old_answers_new": 0, "new_answers_old": 11},
        ["upgrade: old and new nodes answer each other"],
    )
    assert upgraded() == one_way
    assert upgraded(asked_of_the_novice(degraded=True, reason="catching_up")) == one_way
    assert upgraded(asked_of_the_novice()) == ({"old_answers_new": 1, "new_answers_old": 11}, [])


def test_the_naive_scorer_finds_faults_in_run_files(tmp_path):
    files = {
        "observations": "time\n2027-01-09T08:00:00",
        "questions": "at_s,device,segment,time,weather"
        + "".join(f"\n{at_s},a,-1,08:59,fog" for at_s in (1, 2, 3, 30, 150)),
        "offers": "at_s,device,segment,hour,weather,days,confidence\n0,b,-1,8,fog,weekend,0.8"
        "\n0,c,-1,8,fog,weekend,0.4\n0,d,-1,8,fog,weekday,0.99",
        "events": "at_s,action,devices\n20,partition,b\n40,start,d\n46,ready,d",
        "visits": "id,device\n0,a\n0,b\n0,a",
        "replies": "question,replied_s,id,outcome,path,confidence,degraded"
        "\n0,1.1,0,answer,a b,0.8,false\n1,2.5,1,answer,a b,0.8,false"
        "\n3,30.1,3,answer,a c,0.4,false\n4,150.1,4,answer,a c,0.4,false",
    }
    for name, text in files.items():
        (tmp_path / f"{name}.csv").write_text(text)
    expected = {"answerable": 5, "good": 3, "one_reply": 2, "loops": 1}
    expected |= {"missing_labels": 1, "slow_starts": 1}
    assert expected.items() <= score(tmp_path, tmp_path).items()


def test_the_audit_loads_nothing_of_the_lab(pytestconfig):
    code = "import sys, bench.audit.__main__, bench.audit.score; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], cwd=pytestconfig.rootpath)
    assert b"hivewise.client" in loaded
    assert b"hivewise.lab" not in loaded
