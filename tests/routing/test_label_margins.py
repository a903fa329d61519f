"""Rules of `labels.py` whose cases are too narrow for a story to hit on every seed."""

from math import inf

import pytest

from hivewise.routing.labels import AskerTrust, Contact, HubTrust, known_to_all
from hivewise.routing.params import BREAK_S, EPOCH_S, GRACE_S, PRESENT_S, SPLIT_S, TRUST_S

NEVER = -inf


def heard(*silences_s):
    """Heard each second, but for these silences. It returns the contact, and the time."""
    contact, now = Contact(0.0), 0.0
    for gap_s in [1.0] * round(TRUST_S + 1) + list(silences_s):
        now += gap_s
        contact.hear(now, PRESENT_S)
    return contact, now


def test_after_a_short_silence_contact_is_doubted_until_the_grace_is_over():
    waited = round(GRACE_S - PRESENT_S)
    for seconds in range(waited + 1):
        contact, now = heard(BREAK_S - 1, *[1.0] * seconds)
        assert contact.unbroken(now, PRESENT_S, NEVER) == (seconds == waited)


@pytest.mark.parametrize(("between_s", "broken"), [(1, True), (round(GRACE_S), False)])
def test_short_silences_in_a_row_add_up_to_a_break(between_s, broken):
    contact, now = heard(4.0, *[1.0] * between_s, 4.0, *[1.0] * 20)
    assert contact.unbroken(now, PRESENT_S, NEVER) != broken


def is_steady_after(*turns):
    """Each turn is the hubs that are heard for half an epoch. The last then goes on for 20 s."""
    trust, now = HubTrust(0.0), 0.0
    for present in [0b1111] * 300 + [*turns] + [turns[-1]] * 40:
        now += EPOCH_S / 2
        trust.judge(now, present, now, now, troubled=False, listed=4)
    return trust.steady


@pytest.mark.parametrize(("absences", "steady"), [(1, True), (2, False)])
def test_a_hub_that_comes_and_goes_is_trouble_for_the_others(absences, steady):
    assert is_steady_after(*([0b0111] * 4 + [0b1111] * 2) * absences) == steady


@pytest.mark.parametrize(("back", "steady"), [(0b1111, True), (0b0111, False)])
def test_a_short_absence_is_forgiven_only_if_all_that_went_together_return(back, steady):
    assert is_steady_after(*[0b0011] * 4, back) == steady


@pytest.mark.parametrize(
    ("trouble_s", "held_up", "lost_track"),
    [(2, False, False), (10, True, False), (110, True, True)],
)
def test_the_longer_the_trouble_the_more_tenures_begin_again(trouble_s, held_up, lost_track):
    trust = HubTrust(0.0)
    for turn in range(1, 800):
        now = turn / 2
        trust.judge(now, 0b1111, now, now, troubled=200 < now <= 200 + trouble_s, listed=4)
    assert (trust.held_up_at > 200, trust.lost_track_at > 200) == (held_up, lost_track)
    assert trust.experts_may_sleep(now) and not trust.experts_may_sleep(now, owing=True)


def test_experts_sleep_only_once_a_supermajority_has_lasted_a_grace():
    trust = HubTrust(0.0)
    for now in range(1, 130):
        trust.judge(now, 0b1111, now, now if now >= 100 else NEVER, troubled=False, listed=4)
        assert trust.experts_may_sleep(now) == (now >= 100 + GRACE_S)


def asker():
    trust = AskerTrust(0.0, recently_partitioned=False, oldest_list=5)
    trust.add("home", 0.0)
    return trust


def hear(trust, home, since, until, split=False, list_number=5):
    for turn in range(round(2 * since), round(2 * until) + 1):
        trust.hear([(home, turn / 2, True, list_number)], split, turn / 2)


@pytest.mark.parametrize(("silent_s", "trusted"), [(6.5, True), (7, False)])
def test_an_asker_allows_for_the_time_that_its_home_takes_to_miss_a_side(silent_s, trusted):
    trust = asker()
    hear(trust, "home", silent_s, 30)
    assert trust.trusts("home", 30, False, 5) == trusted


@pytest.mark.parametrize(("split_s", "trusted"), [(SPLIT_S / 2, True), (2 * SPLIT_S, False)])
def test_an_asker_that_has_found_a_second_side_has_had_a_break(split_s, trusted):
    trust = asker()
    hear(trust, "home", 0, 10)
    trust.add("other", 10)
    hear(trust, "home", 10, 10 + split_s, split=True)
    hear(trust, "home", 10.5 + split_s, 30)
    assert trust.trusts("home", 30, False, 5) == trusted


@pytest.mark.parametrize(("outnumbered", "trusted"), [("other", True), ("home", False)])
def test_a_home_whose_word_stood_for_others_takes_it_back(outnumbered, trusted):
    trust = asker()
    trust.add("other", 0.0)
    trust.add("third", 0.0)
    for now in range(1, 20):
        heard = [("home", now, True, 5), ("other", now, False, 5), ("third", NEVER, False, 5)]
        trust.hear(heard, False, now)
    trust.outnumbered(outnumbered, ["third"], now)
    assert trust.trusts("third", now, False, 5) == trusted


@pytest.mark.parametrize(("list_number", "trusted"), [(5, True), (4, False)])
def test_a_supermajority_of_a_forgotten_list_stands_for_no_other_home(list_number, trusted):
    trust = asker()
    hear(trust, "home", 0, 20, list_number=list_number)
    trust.add("other", 20)
    hear(trust, "other", 20, 30)
    assert trust.trusts("other", 30, False, 5) == trusted


@pytest.mark.parametrize(("shared_at", "known"), [(30.0, True), (1.0, False)])
def test_an_offer_is_not_known_to_all_while_its_home_owes_a_keeper(shared_at, known):
    assert known_to_all(0.0, shared_at, told_at=30.0, rejoined_at=NEVER, now=31.0) == known


@pytest.mark.parametrize(("silent_s", "trusted"), [(0.1, True), (20, False)])
def test_a_silence_before_an_asker_falls_idle_still_counts(silent_s, trusted):
    """With a hub on its side of a cut it is never alone, and only this silence tells of the cut."""
    trust = AskerTrust(0.0, recently_partitioned=False, oldest_list=0)
    trust.add("home", 0.0)
    trust.active_until = silent_s
    trust.excuse(100.0, 0.0)
    trust.hear([("home", 100.1, True, 0)], False, 100.1)
    assert trust.trusts("home", 100.1, False, 0) == trusted
