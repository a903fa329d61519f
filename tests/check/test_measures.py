"""Measures of runs small enough to work out by hand."""

import json

import polars as pl
import pytest

from hivewise.lab.check import CheckError, broken, check_run, render
from hivewise.lab.world import write_world
from hivewise.routing.interface import Status


def test_good_share_counts_refusals_and_late_replies_against_it(run):
    hot, cold = run.offer("b", 0.8), run.offer("b", 0.8, road=1)
    for second in range(20):
        run.ask(second + 0.5, *((None, "busy") if second in (10, 11) else (hot,)))
    run.ask(0.5, cold, road=1, waits=[0.5])
    run.ask(0.5, None, "unknown", road=2)
    run.event(9.9, "kill", "fog")
    report = run.check()
    assert report["good_share"] == pytest.approx(18 / 21, abs=1e-6)
    assert report["good_share_by_context"] == 0.45
    assert report["good_share_worst_5s"] == 0.6
    assert report["answered_share"] == pytest.approx(19 / 22, abs=1e-6)
    assert (report["p50_ms"], report["p99_ms"]) == (100, 500)
    assert report["misses"] == {"refused, busy": 2, "late": 1}
    assert report["per_second"]["misses"]["refused, busy"][9:13] == [0, 1, 1, 0]
    assert [(event["fog"], event["recovery_s"]) for event in report["events"]] == [(1, 2)]
    assert report["slowest_recovery_s"] == 2
    assert pl.read_csv(run.folder / "misses.csv")["best_node"].to_list() == ["b"] * 3
    assert json.loads((run.folder / "report.json").read_text()) == report


def test_disputed_and_stale_answers_are_counted_apart(run):
    best, agreed = run.offer("b", 0.8), run.offer("c", 0.5)
    for answer in (best, agreed):
        run.ask(1, answer, "disputed")
        run.ask(2, answer, "stale", age_ms=9000 if answer is best else 2000, waits=[0.35])
    run.ask(3, best, age_ms=700)
    report = run.check()
    assert (report["good_share"], report["near_best_share"]) == (0.4, 0.6)
    assert report["misses"] == {"low answer, disputed": 1, "low answer, stale": 1, "stale": 1}
    assert report["disputed"] == {"answers": 2, "share": 0.4, "misses": 1}
    ages = {"age_p50_ms": 2000, "age_p99_ms": 9000, "age_max_ms": 9000}
    assert report["stale"] == {"answers": 2, "share": 0.4, "near_best": 1, **ages}
    assert (report["oldest_repeat_ms"], report["repeated_share"]) == (700, 0.2)
    assert report["labels"]["needless"] == 1
    assert "40.00% of answers, aged 2,000 ms" in render(report)


def test_a_stall_explains_only_a_late_reply_that_it_held_up_and_excuses_none(run):
    answer = run.offer("b", 0.8)
    for at_s, asker in ((1, "a"), (1, "c"), (2, "a"), (3, "a")):
        run.ask(at_s, answer, asker=asker, waits=[0.5])
    world = run.finish()
    (run.folder / "apps.csv").write_text("device,process\na,0\nc,1\n")
    stalls = "process,from_s,to_s\n0,1.3,1.5\n0,2,2.3\n0,3.45,3.5\n"
    (run.folder / "stalls.csv").write_text(stalls)
    report = check_run(run.folder, world)
    late = {"replies": 4, "stalled": 1, "not_stalled": 3, "latest_by_ms": 100}
    assert report["late"] == late | {"stalls": 3, "longest_stall_ms": 300}
    assert report["violations"]["one_reply"] == 4
    assert "3 not explained by the apps' 3 stalls" in render(report)


def test_an_ask_with_no_query_is_load_but_no_visit(run):
    for _ in range(3):
        run.node("b", 1).visited(-1, True)
    report = run.check()
    assert (report["max_load_ratio"], broken(report)) == (1.5, [])


def test_hardness_and_error_are_compared_with_the_other_devices(run):
    best = run.offer("b", 0.8, seconds=55)
    run.offer("fog", 0.5, seconds=100)
    run.ask(1, best)
    report = run.check()
    assert report["accuracy"] == {
        "mean_error": 0.1,
        "median_error": 0.1,
        "coverage_80": 1,
        "pooled_share": 0,
        "pooled_error": None,
        "pooled_single_error": None,
        "sample_routed_error": 0.1,
        "sample_random_device_error": 0.55,
    }
    assert report["hardness"] == {
        "best_is_phone": 1,
        "one_good_device": 1,
        "ask_best_fog": 0,
        "ask_any_knowing_segment": 0.5,
        "ask_any_knowing_context": 0.5,
    }


def test_the_time_to_find_a_new_expert_is_read_from_the_answers(run):
    old = run.offer("b", 0.5)
    run.observe("c", 3, at_s=5)
    new = run.publish("c", 0.9, at_s=5)
    for step in range(40):
        run.ask(4 + step / 8, old if step < 20 else new)
    report = run.check()
    assert report["discovery"]["p99_s"] == 1.5
    assert (report["labels"]["missing"], report["labels"]["missing_without_grace"]) == (0, 12)


def test_slow_offers_and_slow_starts_break_a_promise(run):
    for name, published_s in (("b", 6.9), ("c", 7.1), ("d", None), ("e", None)):
        run.observe(name, 2)
        run.observe(name, 1, at_s=5)
        if published_s:
            run.publish(name, 0.5, at_s=published_s)
    run.event(0, "absent", "f g h")
    run.event(1, "start", "f g h")
    run.event(5.9, "ready", "f")
    run.event(6, "kill", "e")
    run.event(6.1, "ready", "g")
    quality = run.check()["promises"]["quality"]
    assert [example[0] for example in quality["late_offer"]["examples"]] == ["c", "d"]
    assert [example[0] for example in quality["late_ready"]["examples"]] == ["g", "h"]


def test_no_offer_is_demanded_of_walks(run):
    for name in "bcd":
        run.observe(name, 3, at_s=5)
    run.publish("b", 0.5, at_s=5)
    world = run.finish()
    world.observations.seconds[6:] = 400
    late = check_run(run.folder, world)["promises"]["quality"]["late_offer"]
    assert {example[0] for example in late["examples"]} == {"c"}


def test_an_offer_that_comes_well_before_its_acknowledgement_is_not_late(run):
    for name, published_s, count in (("b", 5.1, 6), ("c", 5.1, 3), ("d", 4.9, 6)):
        run.observe(name, 3)
        run.observe(name, 3, at_s=5, lag_s=1.0)
        run.publish(name, 0.5, at_s=published_s, count=count)
    late = run.check()["promises"]["quality"]["late_offer"]
    assert late["count"] == 6 and not any(example[0] == "b" for example in late["examples"])


def test_load_links_and_traffic_come_from_the_nodes_records(run):
    answer = run.offer("b", 0.8)
    run.offer("a", 0.1)
    for step in range(3):
        run.ask(1 + step / 10, answer, path="a fog b")
    run.ask(2, answer, path="a b")
    run.node("b", 1.5).visited(1, False)
    for name, neighbours in {"fog": "a b c", "a": "fog b", "b": "fog", "c": "fog"}.items():
        status = Status(True, True, "fog" if name == "fog" else "phone", neighbours.split())
        run.node(name, 0).snapshot(status, 0)
        run.node(name, 5).packet(2000)
        run.node(name, 10).snapshot(status, int(name == "fog"))
    report = run.check()
    assert report["max_load_ratio"] == 1.5
    assert (report["load"]["fullest"]["device"], report["load"]["busy"]) == ("b", 1)
    assert report["hops"]["mean"] == 1.75
    assert report["top1_link_share"] == 3 / 8
    assert report["overlay"]["degree_counts"] == [[0, 9], [1, 1], [2, 2], [3, 1]]
    links = [("a", "b"), ("a", "fog"), ("b", "fog"), ("c", "fog")]
    assert pl.read_csv(run.folder / "links.csv").rows() == links
    assert report["overlay"]["peer_link_query_share"] == 0.25
    assert report["overlay"]["shared_by_linked"] == 0.25
    assert f"{report['overlay']['shared_by_linked_peers']:.1%} between linked ph" in render(report)
    assert report["tables"]["largest_share"] == 1
    assert report["traffic"]["phone_bytes_per_s"] == 200
    assert report["unchecked"] == [
        "privacy of the messages sent: the router showed its observer none"
    ]


def test_similar_phones_are_compared_by_their_neighbours(run):
    homes = {
        "a": "fog",
        "b": "fog",
        "c": "fog2",
        "d": "fog2 fog3",
        "fog": "",
        "fog2": "",
        "fog3": "",
    }
    for name, road in zip("abcd", (0, 0, 1, 1), strict=True):
        run.offer(name, 0.5, road=road)
    for name, neighbours in homes.items():
        counters = {"asks_direct": 9, "asks_via_home": 1, "forwards": 4, "forwards_corrected": 1}
        run.node(name, 0).snapshot(Status(True, True, "", neighbours.split(), {}, counters), 0)
    report = run.check()
    assert report["overlay"]["neighbours_shared_with_similar"] == 0.75
    assert report["overlay"]["neighbours_shared_with_random"] == pytest.approx(0.25, abs=0.12)
    assert report["routing"]["direct_ask_share"] == 0.9
    assert report["routing"]["corrected_forward_share"] == 0.25


def test_the_wait_for_a_good_answer_counts_from_each_waking(run):
    answer = run.offer("b", 0.8)
    for at_s, action in ((1, "pause"), (10, "resume"), (20, "leave"), (30, "start"), (31, "ready")):
        run.event(at_s, action, "a")
    run.ask(0.2, None, "busy")
    for at_s, said in ((11, answer), (12, None), (32, None), (33, answer)):
        run.ask(at_s, said, None if said else "busy")
    assert run.check()["waking"] == {
        "wakings": 2,
        "first_question_good_share": 0.5,
        "never_good": 0,
        "first_good_p50_s": 1.1,
        "first_good_p99_s": 3.1,
        "from_first_question_p99_s": 1.1,
    }


def test_a_run_with_only_the_basic_files_says_what_was_not_checked(run):
    answer = run.offer("b", 0.8)
    for step in range(3):
        run.ask(1 + step / 10, answer, path="a b")
    write_world(run.finish(), run.folder / "world")
    for path in run.folder.glob("*.*"):
        if path.stem not in ("replies", "visits", "offers", "events"):
            path.unlink()
    offers = run.folder / "offers.csv"
    pl.read_csv(offers).drop("seconds", "low_s", "high_s", "count").write_csv(offers)
    report = check_run(run.folder)
    assert (report["good_share"], report["max_load_ratio"], broken(report)) == (1, 1.5, [])
    assert "Durability      not checked" in render(report)
    assert "privacy of the messages sent: no sent_answers.csv" in report["unchecked"]


@pytest.mark.parametrize(
    ("file", "text", "cause"),
    [
        ("offers.csv", None, "has no offers.csv"),
        ("visits.csv", "id\n1\n", "has no column device"),
        ("visits.csv", "id,device\n1,stranger\n", "'stranger' is not a device"),
        ("events.csv", "at_s,action,devices\nsoon,kill,a\n", "events.csv"),
        ("replies.csv", "question,replied_s\n7,1\n", "a question that the world lacks"),
        ("run.json", '{"world": "w", "format": 2}', "has format 2"),
    ],
)
def test_a_damaged_run_is_refused_with_the_cause(run, file, text, cause):
    world = run.finish()
    (run.folder / file).unlink()
    if text:
        (run.folder / file).write_text(text)
    with pytest.raises(CheckError, match=cause):
        check_run(run.folder, world)
