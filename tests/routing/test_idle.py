"""The short form of `bench.network.idle`."""

from statistics import mean

import pytest

from bench.network.idle import first_answers, idle_city, listen
from tests.sim.town import any_seed


def share_of_time_in(radios, least_s):
    silences = [silence_s for radio in radios for silence_s in radio.silences_s]
    return sum(silence_s for silence_s in silences if silence_s >= least_s) / sum(silences)


@any_seed
@pytest.mark.long
def test_idle_phones_let_their_radios_sleep(seed):
    radios = listen(idle_city(hubs=4, phones=12, seed=seed), 1800)
    experts, others = ([r for name, r in radios.items() if name[0] == kind] for kind in "ei")
    assert 0 < mean(radio.megabytes_a_day for radio in experts) <= 1
    # Half an hour is a noisy sample of one phone's day.
    assert max(radio.megabytes_a_day for radio in experts) <= 1.1
    assert share_of_time_in(experts, 20) >= 0.95
    assert share_of_time_in(others[::2], 235) >= 0.95, "with no offer they only follow editions"
    assert max(radio.megabytes_a_day for radio in others[::2]) <= 0.5
    assert max(radio.megabytes_a_day for radio in others) <= 1.1
    assert share_of_time_in(others[1::2], 55) >= 0.95
    assert mean(2 * len(radio.silences_s) for radio in others) <= 60  # wakings an hour


@any_seed
@pytest.mark.long
def test_an_idle_phone_s_first_answer_is_in_time(seed):
    waits = first_answers(idle_city(hubs=4, phones=100, seed=seed), rounds=5)
    assert waits.count(None) <= 0.01 * len(waits)
