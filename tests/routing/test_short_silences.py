"""Silences too short to be a break. Other rules cover for these in most stories."""

from math import inf

import pytest

from hivewise.routing.labels import Contact, HubTrust
from hivewise.routing.params import BREAK_S, EPOCH_S, GRACE_S, PRESENT_S, TRUST_S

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


@pytest.mark.parametrize(("absences", "steady"), [(1, True), (2, False)])
def test_a_hub_that_comes_and_goes_is_trouble_for_the_others(absences, steady):
    trust, now = HubTrust(0.0), 0.0
    turns = [0b1111] * 300 + ([0b0111] * 4 + [0b1111] * 2) * absences + [0b1111] * 40
    for present in turns:
        now += EPOCH_S / 2
        trust.judge(now, present, now, now, troubled=False, listed=4)
    assert trust.steady == steady
