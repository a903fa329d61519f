"""Privacy on machines whose clocks differ: skew alone breaks nothing, and hides nothing."""

from itertools import permutations

import pytest

from hivewise.lab.check import CheckError, check_run, render
from hivewise.routing import messages
from tests.check.runs import deposit, faults, passed_on

MACHINES = [["fog", "a"], ["b", "c"], ["d", "e"]]
SKEWS_S = [-0.7, -0.3, -0.055, 0.0, 0.055, 0.3, 0.7]
TRIP_S = 0.02
LEAK = {"unpublished_confidence": 1}


class Machines:
    """Takes true times, and records what each clock read. Only the fog box's machine is off."""

    def __init__(self, run, ahead_s, drift=0.0):
        self.run, self._ahead_s, self._drift, self._queries = run, ahead_s, drift, 0
        run.machine_of = {name: n for n, names in enumerate(MACHINES) for name in names}

    def reads(self, name, true_s):
        return true_s + (self._ahead_s + self._drift * true_s) * (name in MACHINES[0])

    def query(self, asker, to, true_s, trip_s=TRIP_S):
        self._queries += 1
        self.run.node(asker, self.reads(asker, true_s)).visited(self._queries, None)
        self.run.node(to, self.reads(to, true_s + trip_s)).visited(self._queries, True)

    def traffic(self, seconds=range(20)):
        for second in seconds:
            for asker, to in permutations("acd", 2):
                self.query(asker, to, second + 0.1, TRIP_S + 0.15)  # resent
                self.query(asker, to, second + 0.2)

    def publish(self, name, true_s, road=0):
        self.run.observe(name, 3, road=road)
        return self.run.publish(name, 0.8, self.reads(name, true_s), road)

    def send(self, name, true_s, message):
        self.run.node(name, self.reads(name, true_s)).sent("e", message)

    def relay(self, name, true_s, road=0):
        self.send(name, true_s, passed_on(road))


@pytest.mark.sweep(quick_every=11)
@pytest.mark.parametrize("ahead_s", SKEWS_S)
@pytest.mark.parametrize(("owner", "relay"), [("b", "fog"), ("a", "c")])
@pytest.mark.parametrize("published_s", [-20, 10], ids=["before any query", "among queries"])
@pytest.mark.parametrize(("after_s", "expected"), [(TRIP_S, {}), (0.002, {}), (-0.002, LEAK)])
def test_a_relay_is_judged_by_true_time(run, ahead_s, owner, relay, published_s, after_s, expected):
    machines = Machines(run, ahead_s)
    machines.traffic()
    machines.publish(owner, published_s)
    machines.relay(relay, published_s + after_s)
    assert faults(run.check()) == expected


@pytest.mark.parametrize("ahead_s", SKEWS_S)
@pytest.mark.sweep(quick_every=5)
def test_what_shares_a_clock_with_the_publisher_gets_no_allowance(run, ahead_s):
    machines = Machines(run, ahead_s)
    machines.traffic()
    for road, sent_s in enumerate((10 - 2e-6, 10)):
        offer = deposit(road)
        run.observe("a", 3, road=road)
        answer = run.publish("a", 0.8, machines.reads("a", 10), road, seconds=60 + road)
        machines.send("a", sent_s, offer)
        machines.send("a", sent_s, messages.Reply(1, answer=answer))
        machines.relay("fog", sent_s, road)
    assert faults(run.check()) == {"unpublished_confidence": 2, "unpublished_answer": 1}


def test_no_skew_excuses_what_was_never_published(run):
    machines = Machines(run, -0.3)
    machines.traffic()
    machines.publish("b", 5)
    machines.relay("fog", 10, road=1)
    assert faults(run.check()) == LEAK


def test_one_machines_skew_excuses_nothing_between_two_others(run):
    machines = Machines(run, -0.3)
    machines.traffic()
    machines.publish("b", 10)
    machines.relay("d", 9.998)
    assert faults(run.check()) == LEAK


@pytest.mark.parametrize("at_s", [5, 595])
@pytest.mark.parametrize(("after_s", "expected"), [(0.002, {}), (-0.002, LEAK)])
def test_a_drifting_clock_is_followed(run, at_s, after_s, expected):
    machines = Machines(run, -0.1, drift=300e-6)
    machines.traffic(range(600))
    machines.publish("b", at_s)
    machines.relay("fog", at_s + after_s)
    assert faults(run.check()) == expected


def test_a_spell_of_delay_one_way_is_not_taken_for_skew(run):
    machines = Machines(run, 0.0)
    machines.traffic([*range(5), *range(20, 25)])
    for second in range(5, 20):
        machines.query("a", "c", second, 0.3)
        machines.query("c", "a", second)
    machines.publish("b", 12)
    machines.relay("fog", 11.995)
    assert faults(run.check()) == LEAK


@pytest.mark.parametrize("way_back_s", [None, 5.0], ids=["one way only", "held up"])
def test_clocks_that_cannot_be_measured_excuse_nothing(run, way_back_s):
    machines = Machines(run, -0.3)
    machines.query("c", "a", 1)
    if way_back_s:
        machines.query("a", "c", 1, way_back_s)
    machines.publish("b", 10)
    machines.relay("fog", 10.1)
    report = run.check()
    assert faults(report) == LEAK
    assert "the clocks of machines 0 and 1" in render(report)


@pytest.mark.parametrize(("ahead_s", "warnings"), [(0.04, 0), (-0.3, 2)])
def test_the_report_says_how_far_apart_the_clocks_were(run, ahead_s, warnings):
    Machines(run, ahead_s).traffic()
    report = run.check()
    expected = {"apart_ms": 1000 * abs(ahead_s), "error_ms": 1000 * TRIP_S}
    assert report["clocks"] == pytest.approx(expected, abs=0.5)
    assert report["warnings"]["clocks_apart"]["count"] == warnings
    assert f"up to {1000 * abs(ahead_s):.0f} ms apart" in render(report)


def test_a_run_on_one_machine_has_one_clock_whatever_its_visits_say(run):
    for query, (asker, to, trip_s) in enumerate([("b", "fog", -0.3), ("fog", "b", 0.34)]):
        run.node(asker, 1).visited(query, None)
        run.node(to, 1 + trip_s).visited(query, True)
    run.observe("b", 3)
    run.publish("b", 0.8, at_s=10)
    bar = passed_on()
    run.node("fog", 10 - 1e-6).sent("a", bar)
    report = run.check()
    assert faults(report) == LEAK
    assert report["clocks"] == {"apart_ms": None, "error_ms": None}


def test_a_transit_that_is_no_number_is_refused(run):
    world = run.finish()
    (run.folder / "transits.csv").write_text("second,sender,receiver,least_s\n1,0,1,-inf\n")
    with pytest.raises(CheckError, match="not a number"):
        check_run(run.folder, world)
