"""Every promise holds under random faults. `bench.schedules` plays thousands more."""

from dataclasses import replace

import pytest

from hivewise.lab.check import check_run
from hivewise.lab.sim.faults import IN_PLOTS, WEIGHTS, Fault, brief
from hivewise.lab.sim.growing import with_growth
from hivewise.lab.sim.lateness import STALLED
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.world import Device
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.peer import Peer
from hivewise.routing.rule import Standing
from tests.sim.town import both_ways


def wrongs(seed, folder, router=Peer):
    schedule = Schedule.draw(seed)
    return schedule.judge(schedule.play(folder, router))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.long
def test_promises_hold_under_a_random_schedule(seed, tmp_path):
    assert wrongs(seed, tmp_path) == []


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
    assert not schedule.strands("wiped", 6, 14.9, readies_s=[2.3])


@pytest.mark.parametrize("kind", ["crash", "starve", "burst", "clock_step"])
def test_a_seed_is_out_of_reach_only_if_it_is_cut_off_or_stopped(kind):
    devices = [Device("f0", "fog", 5000), Device("p", "phone", 200, False)]
    schedule = Schedule(0, devices, [Fault("wipe", 1, 1, ("p",)), Fault(kind, 1, 14, ("f0",))])
    assert schedule.strands("p", 2, 10) == (kind == "crash")


@pytest.mark.parametrize(("healed_s", "excused"), [(5.9, False), (6.1, True)])
def test_a_late_start_is_not_excused_if_a_seed_was_in_reach_for_a_second(healed_s, excused):
    schedule = small_city(Fault("wipe", 1, 1, ("p0",)), Fault("partition", 0, healed_s, ("p0",)))
    assert schedule.strands("p0", 2, 7.5) == excused


def test_a_seed_that_was_wiped_on_an_island_is_no_way_to_join_until_it_can_have_been_told():
    devices = [Device(f"f{n}", "fog", 5000) for n in range(8)] + [Device("p", "phone", 200, False)]

    def strands(island, wiped, to_s):
        faults = [Fault("partition", 0, 40, (*island, "p")), Fault("wipe", 1, 1, (*wiped, "p"))]
        return Schedule(0, devices, faults).strands("p", 2, to_s)

    assert strands(["f0"], ["f0"], 44.9) and not strands(["f0"], ["f0"], 45.1)
    assert not strands(["f0", "f7"], ["f0"], 7.1)
    assert not strands(["f0"], [], 7.1) and not strands(["f0", "f6", "f7"], ["f0"], 7.1)


@pytest.mark.parametrize(
    ("cuts", "healed_s"),
    [
        ([(0, 20, "f0"), (20, 20, "f0")], 40),
        ([(0, 20, "f0"), (21, 19, "f0")], 20),
        ([(0, 20, "f0 f6 f7"), (0, 40, "f0 f4 f5")], 20),
    ],
    ids=["chained", "with a gap", "overlapping"],
)
def test_such_a_seed_knows_too_few_until_it_first_meets_another_box(cuts, healed_s):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(8)] + [Device("p", "phone", 200, False)]
    faults = [Fault("partition", at_s, for_s, (*side.split(), "p")) for at_s, for_s, side in cuts]
    schedule = Schedule(0, devices, [*faults, Fault("wipe", 1, 1, ("f0", "p"))])
    assert schedule.strands("p", 2, healed_s + 4.9) and not schedule.strands("p", 2, healed_s + 5.1)


@pytest.mark.parametrize(("saved_s", "excused"), [(0.5, False), (5, True), (15, False)])
def test_files_from_before_a_device_had_joined_know_only_its_seeds(saved_s, excused):
    schedule = small_city(
        Fault("partition", 0, 10, ("p0",)),
        Fault("wipe", 1, 1, ("p0",)),
        Fault("save", saved_s, 0, ("p0",)),
        Fault("partition", 20, 20, ("p0",)),
        Fault("old_disk", 25, 1, ("p0",)),
    )
    assert schedule.strands("p0", 26, 44.9, [10.5]) == excused
    assert not schedule.strands("p0", 26, 45.1, [10.5])


def test_the_schedules_cover_every_fault_and_size():
    schedules = [Schedule.draw(seed) for seed in range(3000)]
    boxes = {sum(device.kind == "fog" for device in schedule.devices) for schedule in schedules}
    assert boxes >= set(range(13)) and max(boxes) > 200
    assert {fault.kind for schedule in schedules for fault in schedule.faults} == {
        *WEIGHTS,
        *IN_PLOTS,
    }
    large = [schedule for schedule in schedules if schedule.boxes > 100]
    assert len(large) >= 300 and sum(schedule.boxes > 15 for schedule in schedules) >= 600
    assert any(schedule.busy for schedule in large) and any(s.old_maps for s in large)
    assert any(fault.is_cut and fault.for_s > 130 for s in large for fault in s.faults)


def test_names_are_shown_as_runs():
    assert brief(["p1", "f10", "f9", "f8", "f3", "depot", "p2"]) == "depot f3 f8-10 p1-2"


@pytest.mark.long
@pytest.mark.source
def test_the_schedules_catch_a_router_that_drops_its_labels(tmp_path):
    class Unlabelled(Peer):
        def ask(self, query_id, context, deadline_s, hop_limit, done, *more):
            def strip(outcome):
                if outcome.answer is not None:
                    outcome.reason = None
                done(outcome)

            super().ask(query_id, context, deadline_s, hop_limit, strip, *more)

    found = (line for seed in range(10) for line in wrongs(seed, tmp_path / str(seed), Unlabelled))
    assert any(line.startswith("missing_label") for line in found)


def test_a_new_box_is_no_way_for_a_phone_until_an_older_one_can_have_named_it():
    devices = [Device(f"f{n}", "fog", 5000) for n in range(3)] + [Device("p", "phone", 200, False)]

    def ways(blocked_s, *blocked):
        faults = [Fault("add", 10, 0, ("f2",)), Fault("partial", blocked_s, 20, ("p",), blocked)]
        return [event[:2] for event in Schedule(0, devices, faults).unknown_ways()]

    assert ways(5, "f0", "f1") == [(10, "block"), (25, "unblock")]
    assert not ways(5, "f0") and not ways(10.1, "f0", "f1")


def small_city(*faults):
    boxes = [Device(f"f{n}", "fog", 5000) for n in range(2)]
    return Schedule(0, boxes + [Device(f"p{n}", "phone", 200, False) for n in range(8)], [*faults])


def test_a_run_s_events_are_those_that_happened(tmp_path):
    schedule = small_city(
        Fault("burst", 2, 3, ("p0",)),
        Fault("starve", 3, 1, ("f1",)),
        Fault("roam", 6, 2, ("p1",)),
        Fault("edition", 7, 1, ("f0", "p2")),
        Fault("restore", 8, 1, ("p3",)),
    )
    rows = (schedule.play(tmp_path) / "events.csv").read_text().splitlines()[1:]
    assert [row.partition(",")[2] for row in rows if float(row.partition(",")[0]) > 0] == [
        "burst,p0",
        "starve,f1",
        "end_starve,f1",
        "end_burst,p0",
        "roam,p1",
        "kill,p3",
        "old_tables,p3",
        "start,p3",
        "ready,p3",
    ]


def test_only_phones_with_nobody_to_dial_are_mute_and_only_for_that_long():
    def mute(*island):
        return sorted(small_city(Fault("partition", 5, 40, island)).mute_phones())

    assert mute("p0", "p1") == [
        (at_s, action, (name,))
        for at_s, action in ((5, "partition"), (45, "heal"))
        for name in ("p0", "p1")
    ]
    assert not mute("p0", "p1", "f0")


def test_phones_beside_a_box_that_they_have_not_heard_of_come_under_that_issue():
    schedule = small_city(Fault("partition", 5, 40, ("p0", "f1")), Fault("add", 10, 0, ("f1",)))
    assert not [*schedule.mute_phones()]
    assert [event.at_s for event in schedule.mute_phones(beside_a_box=True)] == [10, 45]


@pytest.mark.long
def test_answers_stay_good_while_some_boxes_have_a_new_edition_for_a_minute(tmp_path):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(5)]
    devices += [Device(f"p{n}", "phone", 200, False) for n in range(15)]
    schedule = Schedule(20024, devices, [Fault("edition", 31.95, 60, ("f0", "f1"))])
    run = schedule.play(tmp_path)
    assert schedule.verdict(run) == ([], {})
    report = check_run(run)
    assert report["good_share"] > 0.99 and report["labels"]["needless_share"] < 0.01


@pytest.mark.long
def test_a_run_is_judged_though_its_editions_have_roads_that_the_world_lacks(tmp_path):
    assert not wrongs(942057, tmp_path)


@pytest.mark.sweep(quick_every=2)
@both_ways
def test_a_breach_that_a_known_issue_accounts_for_is_counted_under_its_name(tmp_path, deposit_s):
    phones = tuple(f"p{n}" for n in range(8))
    schedule = replace(small_city(Fault("partition", 5, 80, phones)), deposit_s=deposit_s)
    run = schedule.play(tmp_path)
    assert schedule.verdict(run) == ([], {"84, phones with nobody to dial: poor_stable_period": 1})
    unexcused = small_city(Fault("partition", 5, 80, (*phones, "f0"))).verdict(run)
    if deposit_s:  # the boxes' side then serves what the phones have since replaced
        assert [issue.partition(",")[0] for issue in unexcused.known] == ["968"]
    else:
        assert not unexcused.known and unexcused.wrong[0].startswith("poor_stable_period")


def test_a_starved_box_counts_as_paused_only_while_it_is_starved(tmp_path):
    wipe, starve = Fault("wipe", 4, 1, ("p0",)), Fault("starve", 2, 13, ("f0", "f1"))
    schedule = small_city(starve, wipe)
    run = schedule.play(tmp_path)
    rows = [row for row in (run / "events.csv").read_text().splitlines() if "ready,p0" not in row]

    def verdict(ready_s):
        (run / "events.csv").write_text("\n".join([*rows, f"{ready_s},ready,p0"]))
        return schedule.verdict(run)

    assert verdict(19.9) == ([], {f"{STALLED}: late_ready": 1})
    assert [line.partition(":")[0] for line in verdict(20.1).wrong] == ["late_ready"]


@pytest.mark.parametrize(
    ("saved_s", "island", "ways"),
    [(5, ("f2",), [(31, "block"), (60, "unblock")]), (15, ("f2",), []), (5, ("f2", "f0"), [])],
)
def test_a_restored_phone_forgets_only_the_boxes_that_came_after_its_backup(saved_s, island, ways):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(3)] + [Device("p", "phone", 200, False)]
    faults = [
        Fault("save", saved_s, 0, ("p",)),
        Fault("add", 10, 0, ("f2",)),
        Fault("partition", 20, 40, ("p", *island)),
        Fault("old_disk", 30, 1, ("p",)),
    ]
    assert [event[:2] for event in Schedule(0, devices, faults).forgotten_ways()] == ways


def stuck_tables(monkeypatch):
    monkeypatch.setattr(Standing, "inherit", lambda *given: None)


def hasty_losses(monkeypatch):
    monkeypatch.setattr(Tables, "lost", Tables.stuck)


@pytest.mark.long
@pytest.mark.source
@pytest.mark.parametrize(
    ("plant", "seed", "kinds"),
    [(stuck_tables, 26006, {"stuck", "still_labelled"}), (hasty_losses, 26005, {"given_up"})],
)
def test_the_schedules_catch_zones_that_do_not_come_back(plant, seed, kinds, monkeypatch, tmp_path):
    plant(monkeypatch)
    schedule = with_growth(Schedule.draw(seed))
    assert {line.partition(":")[0] for line in schedule.judge(schedule.play(tmp_path))} >= kinds
