"""Each way of breaking a promise is found, and what only resembles one is not."""

import msgspec
import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from hivewise.lab.check import broken, check_run, render
from hivewise.lab.records import Outage
from hivewise.model.citymap import zone_at
from hivewise.routing import messages
from tests.check.runs import context, deposit, faults, passed_on


def test_a_clean_run_keeps_every_promise(run):
    run.ask(1, run.offer("b", 0.8), path="a fog b")
    run.ask(2, None, "unknown", road=1)
    report = run.check()
    assert broken(report) == [] and report["unchecked"] == []
    assert render(report).count("kept") == 5
    unjudged = render(report).partition("Not checked")[2]
    assert "power cut" in unjudged and "--hold-back" in unjudged


def test_a_run_fails_if_acknowledged_observations_are_never_offered(run):
    run.observe("b", 3, at_s=5)
    assert broken(run.check()) == ["quality"]


def test_missing_late_repeated_and_unexplained_replies_are_found(run):
    answer = run.offer("b", 0.8)
    run.ask(1, answer, waits=[0.4])
    run.ask(2, answer, waits=[0.401])
    run.ask(3, answer, waits=[])
    run.ask(4, answer, waits=[0.5, 0.1])
    run.ask(5, None, None)
    run.ask(6, answer, vouched_by=None)
    report = run.check()
    assert faults(report) == {
        "late": 1,
        "missing": 1,
        "duplicate": 1,
        "malformed": 1,
        "unvouched": 1,
    }
    assert broken(report) == ["one_reply"]
    assert "question 2 from a at 3.000 s" in render(report)


def test_questions_that_nobody_was_there_to_ask_need_no_reply(run):
    for at_s, asker in ((5, "a"), (5, "b"), (20, "a"), (50, "a")):
        run.ask(at_s, asker=asker, waits=[])
    report = run.check(end_s=30, outages=[Outage(["a"], 4, 10)])
    assert faults(report) == {"missing": 2}


def test_an_answer_must_bear_the_tags_of_a_real_offer(run):
    answer = run.offer("b", 0.8)
    later = run.offer("b", 0.5, road=1)
    run.ask(1, replace(answer, version=later.version))  # still true of the newer model
    run.ask(1, replace(later, version=answer.version), road=1)
    run.ask(1, replace(answer, node="c"))
    run.ask(1, replace(answer, node="nobody"))
    run.ask(1, replace(answer, version=99))
    run.ask(1, replace(answer, estimate=replace(answer.estimate, confidence=0.9)))
    run.ask(1, replace(answer, estimate=replace(answer.estimate, seconds=61)))
    assert faults(run.check()) == {"false_tags": 6}


def test_a_replaced_answer_must_show_its_age(run):
    old = run.offer("b", 0.8)
    run.observe("b", 3, at_s=5)
    run.publish("b", 0.81, at_s=5, count=6)
    run.ask(5.9, old, age_ms=950)
    run.ask(5.9, old)
    assert faults(run.check()) == {"false_tags": 1}


def test_a_repeat_is_at_most_a_second_old_and_its_expert_could_be_asked_then(run):
    dead, parted = run.offer("b", 0.8), run.offer("c", 0.8)
    run.ask(1, dead, age_ms=1000)
    run.ask(1, dead, age_ms=1001)
    run.event(5, "kill", "b")
    run.event(5, "partition", "c")
    for answer in (dead, parted):
        run.ask(5.9, answer, age_ms=950)
        run.ask(5.9, answer, age_ms=100)
    assert faults(run.check()) == {"too_old": 1, "false_age": 2}


def test_a_version_may_not_return_after_a_wipe(run):
    run.offer("b", 0.8)
    run.event(2, "wipe", "b")
    run.event(3, "ready", "b")
    run.observe("b", 3, at_s=5, road=1)
    run.version = 0
    run.publish("b", 0.5, at_s=5, road=1)
    assert faults(run.check()) == {"reused_version": 1}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("path", "visits", "expected"),
    [
        ("a b c d e f g h i", "a b c d e f g h i", {}),
        ("a b", "a b c b", {"revisit": 1}),
        ("a b a", "a b", {"revisit": 1}),
        ("a b", "a b c d e f g h i j", {"over_hop_limit": 1}),
        ("a b c d e", "f g h i j", {"over_hop_limit": 1}),
    ],
)
def test_loops_are_judged_by_visits_and_path_together(run, path, visits, expected):
    run.ask(1, None, "unknown", path=path, visits=visits)
    assert faults(run.check()) == expected


@pytest.mark.parametrize(
    ("said", "expected"),
    [
        ({"path": "a fog fog2 b"}, {}),
        ({"path": "a b fog"}, {}),  # it filled its answer in on the way back
        ({"path": "a fog", "age_ms": 1}, {}),
        ({"path": "a fog"}, {"hidden_ask": 1}),
        ({"path": "a fog b", "visits": "a fog"}, {"hidden_ask": 1}),
        ({"path": "a fog b", "links": "a fog fog2 b"}, {"hidden_hop": 1}),
        ({"path": "a fog fog3 b", "links": "a fog fog2 fog3 b"}, {"hidden_hop": 1}),
        ({"path": "fog b", "visits": "a fog b", "links": "a fog b"}, {"malformed": 1}),
    ],
)
@pytest.mark.sweep(quick_every=5)
def test_a_fresh_answer_comes_through_nodes_that_recorded_its_query(run, said, expected):
    run.ask(1, run.offer("b", 0.8), **said)
    run.ask(1, run.offer("a", 0.8, road=1), road=1, path="a fog")
    assert faults(run.check()) == expected


@pytest.mark.parametrize(("closed_s", "expected"), [(None, {}), (5, {"hidden_hop": 1})])
def test_a_link_counts_while_either_end_has_it(run, closed_s, expected):
    run.link("b", "a", -5, closed_s)
    run.ask(10, run.offer("b", 0.8), links="")
    assert faults(run.check()) == expected


def test_the_path_speaks_for_a_node_whose_records_were_lost(run):
    answer = run.offer("b", 0.8)
    run.ask(1, answer, path="a fog b", visits="a", links="a fog")
    run.ask(2, answer, path="a fog", visits="a")
    assert faults(run.check(outages=[Outage(["fog", "b"], 4, 10)])) == {"hidden_ask": 1}


def test_a_young_repeat_in_a_quiet_zone_is_warned_of(run):
    answer = run.offer("b", 0.8)
    run.ask(1, answer, path="a fog", age_ms=40)
    run.ask(5, answer, path="a fog", age_ms=150)  # asked before it was due
    run.ask(9, answer, path="c fog b", asker="c")
    run.ask(9.01, answer, path="a fog", age_ms=40)  # merged
    report = run.check()
    assert broken(report) == [] and report["warnings"]["unexplained_ask"]["count"] == 1


@pytest.mark.parametrize(
    ("renewed_s", "zones_off", "warned"), [(5.06, 0, 0), (4.9, 0, 1), (5.06, 1, 1)]
)
def test_only_a_keeper_s_own_ask_explains_a_repeat_in_a_surge(run, renewed_s, zones_off, warned):
    run.event(4, "surge", "a")
    run.event(6, "end_surge", "a")
    run.node("fog", renewed_s).renews(zone_at(0, 0) + zones_off)
    run.ask(5, run.offer("b", 0.8), path="a fog", age_ms=40)
    assert run.check()["warnings"]["unexplained_ask"]["count"] == warned


@pytest.mark.parametrize(
    ("fault", "reached", "at_s", "warned"),
    [(True, "b", 12, 0), (False, "b", 12, 1), (True, "c", 12, 1), (True, "b", 14, 1)],
    ids=["a straggler", "in calm", "at another node", "too long before"],
)
def test_an_ask_that_outlived_its_query_explains_a_young_repeat(run, fault, reached, at_s, warned):
    if fault:
        run.event(9, "pause", "d")
    run.ask(10, None, "timeout", visits=f"a fog {reached}")
    run.ask(at_s, run.offer("b", 0.8), path="a fog", age_ms=40)
    assert run.check()["warnings"]["unexplained_ask"]["count"] == warned


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("answered_by", "reached", "at_s", "label", "warned"),
    [
        ("c", "c", 11, None, 1),
        ("b", "b", 11, None, 1),
        ("c", "c b", 11, None, 0),
        ("c", "c b", 12, None, 1),
        ("b", "b", 11, "timeout", 0),
        ("b", "b", 11.6, "timeout", 1),
    ],
    ids=["unrelated", "its ask ended", "it did not", "long ago", "a lease", "one that ran out"],
)
def test_amid_a_fault_an_earlier_answer_explains_a_young_repeat_only_by_its_ask_or_its_lease(
    run, answered_by, reached, at_s, label, warned
):
    answers = {name: run.offer(name, 0.8) for name in "bc"}
    run.event(9, "pause", "d")
    run.ask(10, answers[answered_by], visits=f"a {reached}")
    run.ask(at_s, answers["b"], label, path="a fog", age_ms=40)
    assert run.check()["warnings"]["unexplained_ask"]["count"] == warned


def test_a_question_in_another_zone_explains_no_young_repeat(run):
    run.places[1] = 5000.0
    run.ask(5, None, "unknown", road=1)
    run.ask(5.01, run.offer("c", 0.8), path="a fog", age_ms=40)
    assert run.check()["warnings"]["unexplained_ask"]["count"] == 1


@pytest.mark.parametrize(
    ("reason", "age_ms", "wait_s", "expected"),
    [
        ("stale", 180_000, 0.3, {}),
        ("stale", 180_001, 0.3, {"too_old": 1}),
        ("stale", 5000, 0.299, {"early_stale": 1}),
        ("timeout", 5000, 0.3, {"too_old": 1}),
    ],
)
def test_only_a_stale_last_resort_outlasts_a_lease(run, reason, age_ms, wait_s, expected):
    run.ask(200, run.offer("b", 0.8), reason, age_ms=age_ms, waits=[wait_s])
    assert faults(run.check()) == expected


def test_a_stale_answer_tells_its_true_age_and_tags(run):
    answer = run.offer("b", 0.8)
    lowered = replace(answer, estimate=replace(answer.estimate, confidence=0.75))
    run.event(10, "pause", "b")
    for said, age_ms in ((answer, 41_000), (answer, 30_000), (lowered, 41_000)):
        run.ask(50, said, "stale", age_ms=age_ms, waits=[0.35])
    assert faults(run.check()) == {"false_age": 1, "false_tags": 1}


@pytest.mark.parametrize(
    ("asked_s", "seconds", "event", "expected"),
    [
        (30.9, 70, None, {}),
        (31.1, 70, None, {"outdated_stale": 1}),
        (31.1, 60, None, {}),  # the same figures again
        (31.1, 70, (21.5, "pause", "b"), {"outdated_stale": 1}),
        (31.1, 70, (20.5, "pause", "b"), {}),
        (30.9, 70, (19, "kill", "fog"), {}),
        (31.1, 70, (19, "kill", "fog"), {"outdated_stale": 1}),
        (31.1, 70, (25, "kill", "fog"), {"outdated_stale": 1}),
        (31.1, 70, (1, "partition", "c"), {"outdated_stale": 1}),
    ],
)
@pytest.mark.sweep(quick_every=5)
def test_a_change_reaches_stale_answers_in_10_s(run, asked_s, seconds, event, expected):
    old = run.offer("b", 0.8)
    run.observe("b", 3, at_s=20)
    run.publish("b", 0.8, at_s=20, count=6, seconds=seconds)
    if event:
        run.event(*event)
    run.ask(asked_s, old, "stale", age_ms=int(1000 * (asked_s - 16)), waits=[0.35])
    assert faults(run.check()) == expected


@pytest.mark.parametrize(("own", "expected"), [(0.71, {}), (0.72, {"needless_stale": 1})])
def test_a_stale_answer_gives_way_to_the_askers_own_if_that_is_near(run, own, expected):
    run.offer("a", own)
    run.ask(6, run.offer("b", 0.8), "stale", age_ms=3000, waits=[0.35])
    assert faults(run.check()) == expected


@pytest.mark.parametrize(
    ("unasked", "asked", "paused", "warned"),
    [(2, 0, False, 2), (1, 0, False, 0), (6, 50, False, 6), (3, 50, False, 0), (11, 0, True, 0)],
)
def test_stale_answers_with_more_asks_missing_than_links_lose_are_warned_of(
    run, unasked, asked, paused, warned
):
    answer = run.offer("b", 0.8)
    if paused:
        run.event(1, "pause", "b")
    for n, path in enumerate(unasked * ["a fog"] + asked * ["a fog b"]):
        run.ask(5 + 3 * n, answer, "stale", path=path, age_ms=90_000, waits=[0.35])
    assert run.check()["warnings"]["unasked_stale"]["count"] == warned


@pytest.mark.parametrize(("present", "expected"), [(0.75, {}), (0.7, {"poor_stable_period": 1})])
def test_a_stale_answer_counts_at_no_more_than_its_nodes_present_offer(run, present, expected):
    old = run.offer("b", 0.8)
    run.offer("c", 0.8)
    run.observe("b", 3, at_s=5)
    run.publish("b", present, at_s=5, count=6)
    run.ask(6, old, "stale", age_ms=3000, waits=[0.35])
    assert faults(run.check()) == expected


def test_a_query_with_no_reply_is_still_held_to_no_loops(run):
    for name in "aba":
        run.node(name, 1).visited(5, True)
    assert faults(run.check()) == {"revisit": 1}


def test_publishing_needs_three_observations_on_the_present_disk(run):
    run.observe("b", 2)
    run.publish("b", 0.3)
    run.offer("c", 0.5)
    run.event(1, "wipe", "c")
    run.event(2, "ready", "c")
    run.observe("c", 1, at_s=3)
    run.publish("c", 0.3, at_s=3)
    assert faults(run.check()) == {"too_few": 2}


@pytest.mark.parametrize(
    ("ids", "expected"),
    [
        ([None, None, None], {}),
        (["x", None, "y"], {}),
        ([None, None], {"too_few": 1}),
        (["x", "x", None], {"too_few": 1}),
    ],
)
def test_observations_from_outside_the_world_count_once_each(run, ids, expected):
    run.node("b", 1).acknowledged([(id_, context()) for id_ in ids])
    run.held += [("b", id_) for id_ in ids if id_]
    run.publish("b", 0.3, at_s=1)
    report = run.check()
    assert faults(report) == expected
    assert report["unchecked"] == [f"durability of {ids.count(None)} observations: they have no id"]


@pytest.mark.parametrize(("new", "expected"), [(0, {}), (1, 1), (2, 1), (3, {})])
def test_a_version_may_not_move_by_one_or_two_observations(run, new, expected):
    run.observe("b", 10)
    run.publish("b", 0.7, count=6)
    run.observe("b", new, at_s=4)
    run.publish("b", 0.7, at_s=5, count=6)  # a restart
    run.publish("b", 0.7, at_s=6, count=6, seconds=61)
    run.publish("b", 0.7, at_s=7, count=6, seconds=61)
    assert faults(run.check()) == (expected and {"small_step": 1})


@pytest.mark.parametrize(("fresh_s", "road", "at_s"), [(2, 1, 6), (2, 0, 6), (2, 1, 3), (6, 1, 6)])
def test_a_backlog_on_other_roads_excuses_no_small_step(run, fresh_s, road, at_s):
    run.observe("b", 10)
    run.publish("b", 0.7, count=6)
    run.observe("b", 1, at_s=fresh_s)
    run.observe("b", 1, at_s=at_s, road=road)
    run.publish("b", 0.6, at_s=6, count=6)
    world = run.finish()
    world.observations.time[-1] -= np.timedelta64(7, "D")
    assert faults(check_run(run.folder, world)) == {"small_step": 1}


def test_messages_may_tell_only_what_was_published(run):
    class Gossip(msgspec.Struct):
        confidence: float

        def disclosures(self):
            yield context(0), self.confidence

    class Trips(msgspec.Struct):
        seconds: list[float]

    answer, node = run.offer("b", 0.8), run.node("b", 1)
    raw = replace(answer, node="~alias", estimate=replace(answer.estimate, seconds=59.3))
    honest = deposit(0, 800), passed_on(0, 400), Gossip(0.8), messages.Reply(1, answer=answer)
    leaky = deposit(0, 801), deposit(1), passed_on(1), Gossip(0.7), messages.Reply(1, answer=raw)
    for message in (*honest, *leaky, *leaky, Trips([59.3])):
        node.sent("fog", message)
    expected = {"unpublished_confidence": 4, "unpublished_answer": 1, "opaque_message": 1}
    assert faults(run.check()) == expected


@pytest.mark.parametrize("deposited", [False, True])
def test_a_box_s_own_record_is_held_to_its_model_once_it_has_made_one_in_this_life(run, deposited):
    run.offer("fog", 0.8)
    node, post = run.node("fog", 1), passed_on(0, 400)
    post.body.records[:] = [
        (replace(one, head=replace(one.head, node="fog")), ms) for one, ms in post.body.records
    ]
    if deposited:
        node.deposited(0, 1)
    node.sent("b", post)
    assert faults(run.check()).get("unpublished_confidence", 0) == deposited


@pytest.mark.parametrize(("name", "thousandths"), [("fog", 800), ("fog", 801), ("c", 800)])
def test_a_wiped_box_may_repeat_what_it_had_published_and_a_phone_may_not(run, name, thousandths):
    run.offer(name, 0.8)
    run.event(1, "wipe", name)
    run.event(2, "ready", name)
    run.node(name, 3).sent("b", deposit(0, thousandths))
    is_leak = (name, thousandths) != ("fog", 800)
    assert faults(run.check()).get("unpublished_confidence", 0) == is_leak


def test_only_a_later_wipe_excuses_a_lost_observation(run):
    run.observe("b", 1, at_s=1, kept=False)
    run.event(2, "wipe", "b")
    run.event(2.5, "ready", "b")
    run.observe("b", 1, at_s=3, kept=False)
    run.observe("c", 1, at_s=1, kept=False)
    run.event(2, "kill", "c")
    run.observe("d", 1, at_s=1)
    assert faults(run.check()) == {"lost": 2}


def test_an_erasure_excuses_only_what_it_erased_until_that_is_stored_again(run):
    for name in "bc":
        run.node(name, 1).acknowledged([(id_, context()) for id_ in ("erased", "again", "lost")])
    run.node("b", 2).erased(["erased", "again"])
    run.node("b", 3).acknowledged([("again", context())])
    assert faults(run.check()) == {"lost": 2 + 3, "late_offer": 6}


def test_a_cut_off_expert_calls_for_a_label_for_two_minutes(run):
    run.offer("b", 0.9)
    worse = run.offer("c", 0.5)
    run.event(10, "partition", "b")
    run.ask(20, worse, "expert_lost")
    run.ask(129, worse)
    run.ask(131, worse)
    report = run.check()
    assert faults(report) == {"missing_label": 1}
    assert report["good_share"] == 1 and report["labels"]["needless"] == 1


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("path", "vouched_by", "missing"),
    [
        ("a fog c", "fog", 0),
        ("a fog2 c", "fog2", 1),
        ("a fog2 fog c", "fog", 1),  # a relay was on the expert's side
        ("a d fog c", "fog", 1),  # and so was a phone that relayed
        ("a fog d c", "fog", 0),  # one that was only asked is no witness
        ("a fog c", "fog3", 1),  # the voucher never saw the query, so the idle asker counts
    ],
)
def test_whose_reach_counts_for_a_label(run, path, vouched_by, missing):
    run.offer("b", 0.9)
    run.offer("d", 0.1)
    worse = run.offer("c", 0.5)
    run.event(1, "partition", "a b d fog2")
    run.event(200, "partition", "b")
    run.event(200, "heal", "a b d fog2")
    run.ask(210, worse, path=path, vouched_by=vouched_by)
    labels = run.check()["labels"]
    assert (labels["missing"], labels["missing_with_idle_askers"]) == (missing, 1)


@pytest.mark.parametrize(("is_hub", "missing"), [(True, 1), (False, 0)])
def test_a_volunteer_that_carries_an_ask_is_a_witness_though_it_has_an_offer(run, is_hub, missing):
    run.offer("b", 0.9)
    run.offer("d", 0.1)
    worse = run.offer("c", 0.5)
    run.node("d", -5).volunteered(True)
    run.node("d", 100).volunteered(is_hub)
    run.event(1, "partition", "b d")
    run.event(200, "partition", "b")
    run.event(200, "heal", "b d")
    run.ask(210, worse, path="a fog d c", vouched_by="fog")
    assert run.check()["labels"]["missing"] == missing


@pytest.mark.parametrize("actions", ["kill start ready", "wipe ready"])
def test_an_asker_stays_a_witness_when_it_restarts_with_any_files(run, actions):
    run.offer("b", 0.9)
    worse = run.offer("c", 0.5)
    run.event(1, "partition", "a b")
    run.ask(180, None, "busy")
    run.event(200, "partition", "b")
    run.event(200, "heal", "a b")
    for at_s, action in enumerate(actions.split(), 201):
        run.event(at_s, action, "a")
    run.ask(210, worse, path="a fog c", vouched_by="fog")
    assert run.check()["labels"]["missing"] == 1


@pytest.mark.parametrize(("asked_s", "missing"), [(179, 0), (181, 1)])
def test_an_asker_is_a_witness_for_30_s_after_it_asks(run, asked_s, missing):
    run.offer("b", 0.9)
    worse = run.offer("c", 0.5)
    run.event(1, "partition", "b")
    run.event(200, "partition", "a b")
    run.event(200, "heal", "b")
    run.ask(asked_s, None, "busy")
    run.event(220, "partition", "b")
    run.event(220, "heal", "a b")
    run.ask(230, worse, path="a fog c", vouched_by="fog")
    assert run.check()["labels"]["missing"] == missing


@pytest.mark.parametrize(
    ("age_ms", "first", "missing"), [(9, "fog", 0), (0, "fog", 1), (9, "fog3", 1)]
)
def test_a_repeat_may_be_vouched_for_by_whoever_fetched_it(run, age_ms, first, missing):
    run.offer("b", 0.9)
    worse = run.offer("c", 0.5)
    run.event(1, "partition", "a b")
    run.event(200, "partition", "b")
    run.event(200, "heal", "a b")
    run.ask(209.9, worse, asker="d", path=f"d {first} c", vouched_by=first)
    run.ask(210, worse, path="a fog2", vouched_by="fog", age_ms=age_ms)
    assert run.check()["labels"]["missing"] == missing


def test_labels_do_not_excuse_poor_answers_in_a_stable_period(run):
    best, worse = run.offer("b", 0.9), run.offer("c", 0.5)
    run.event(50, "kill", "j")
    for step in range(1000):
        run.ask(step / 100, best)
        run.ask(51 + step / 100, worse, "busy")
    for step in range(100):
        run.ask(70 + step / 100, *((worse, "busy") if step < 11 else (best,)))
    assert faults(run.check()) == {"poor_stable_period": 1}


def test_a_power_cut_excuses_no_loss_unless_the_machine_never_returns(run):
    for name in "bc":
        run.observe(name, 1, at_s=1, kept=False)
    report = run.check(end_s=30, outages=[Outage(["b"], 4, 10), Outage(["c"], 4, 30)])
    assert faults(report) == {"lost": 1}
    assert "acknowledged by b" in render(report)


@pytest.mark.parametrize(
    ("experts", "low_s", "false"), [(4, 45, 0), (3, 45, 1), (4, 55, 1), (4, 40, 1)]
)
def test_only_four_pooled_experts_may_widen_an_answers_interval(run, experts, low_s, false):
    answer = run.offer("b", 0.8)
    run.ask(1, replace(answer, estimate=replace(answer.estimate, low_s=low_s)))
    world, file = run.finish(), run.folder / "replies.csv"
    pl.read_csv(file).with_columns(consensus_experts=experts, consensus_low_s=45).write_csv(file)
    assert check_run(run.folder, world)["violations"]["one_reply"] == false
