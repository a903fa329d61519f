"""A node never serves more than its capacity, and never refuses much less."""

from bisect import bisect_right
from random import Random
from types import SimpleNamespace

import pytest

from hivewise.links.agenda import Agenda
from hivewise.routing.rpc.pressure import MAX_WAIT_S, NEW, Load, Pace, Spacing


def admitted(load, agenda, times):
    def admit(now):
        agenda.now = now
        return load.admit(0.0)

    return [now for now in times if admit(now)]


@pytest.mark.parametrize("capacity", [1, 7, 49, 200, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_no_second_holds_more_than_capacity(capacity, seed):
    random, now = Random(seed), 1e5
    agenda, times = Agenda(now), []
    for _ in range(150):
        now += random.choice([0.001, 0.05, 0.0999, 0.1, 0.5, 0.999, 1.0, 1.1, 1e4])
        for _ in range(random.choice([1, capacity // 3, 2 * capacity])):
            now += random.random() * 1e-4
            times.append(now)
    served = admitted(Load(agenda, capacity), agenda, times)
    fullest = max(bisect_right(served, at + 1) - index for index, at in enumerate(served))
    assert fullest == capacity


@pytest.mark.parametrize(("rate", "least"), [(180, 180), (400, 190), (4000, 190)])
def test_overload_does_not_reduce_what_is_served(rate, least):
    agenda = Agenda(0.0)
    served = admitted(Load(agenda, 200), agenda, [n / rate for n in range(22 * rate)])
    assert len(served) >= 22 * least


def test_demand_counts_refusals_and_fades_when_they_stop():
    load = Load(agenda := Agenda(0.0), 200)
    admitted(load, agenda, [n / 400 for n in range(1200)])
    assert load.percent == pytest.approx(200, rel=0.05)
    agenda.now = 8.0
    load.advance()
    assert load.percent == 0


def test_what_has_waited_too_long_behind_other_requests_is_refused():
    load = Load(agenda := Agenda(0.0), 200)
    agenda.waited_s = MAX_WAIT_S + 0.01
    assert max(admitted(load, agenda, [n / 100 for n in range(100)])) < 3 * MAX_WAIT_S
    agenda.waited_s = 0.0
    assert load.admit(0.0)


def test_an_idle_node_refuses_nothing_for_its_stalls():
    load = Load(agenda := Agenda(0.0), 200)
    for stall in range(1, 6):
        for number in range(50):
            agenda.now, agenda.waited_s = stall + number / 1000, 0.9 - number / 100
            assert load.admit(NEW)


def test_a_reserve_is_kept_for_more_pressing_work():
    load = Load(Agenda(0.0), 200)
    assert sum(load.admit(0.25) for _ in range(300)) == 150
    assert sum(load.admit(0.0) for _ in range(300)) == 50


def gap_after(seconds, surplus, spacing, agenda):
    """It takes 100 questions a second, and drops so many for each."""
    for number in range(round(100 * seconds)):
        agenda.now, agenda.shed = agenda.now + 0.01, agenda.shed + surplus
        spacing.note(f"phone-{number % 20}", True)
    return spacing.gap_ms


def test_only_drops_that_last_set_a_gap_and_it_ends_soon_after_them():
    spacing = Spacing(agenda := Agenda(0.0))
    assert gap_after(0.2, 50, spacing, agenda) == gap_after(1, 0, spacing, agenda) == 0
    assert gap_after(3, 9, spacing, agenda) == pytest.approx(200, rel=0.1)  # equal shares
    assert gap_after(2, 0, spacing, agenda) == 0


@pytest.mark.source
def test_a_hub_that_stalls_for_two_seconds_is_not_taken_to_be_crowded():
    pace, hub = Pace(agenda := Agenda(0.0), Random(1)), SimpleNamespace(name="hub")
    for number in range(400):
        agenda.now = number / 100
        assert pace.admits(hub) and not pace.overloaded
        if number < 200:
            pace.unanswered(hub)


@pytest.mark.source
def test_an_app_that_asks_in_bursts_is_soon_sent_all_of_each_after_a_flood():
    pace, hub = Pace(agenda := Agenda(0.0), Random(1)), SimpleNamespace(name="hub")
    for number in range(10_000):
        agenda.now = number / 2000
        if pace.admits(hub):
            pace.unanswered(hub)
    assert pace.is_crowded(hub)
    sent = []
    for second in range(6, 17):
        agenda.now = float(second)
        sent.append(sum(pace.admits(hub) for _ in range(30)))
        pace.heard(hub, 0)
    assert sent[6:] == [30] * 5
