import asyncio

import pytest

from hivewise.node import pacer
from hivewise.node.pacer import LONG_NAP_S, LONGEST_NAP_S, SHORT_NAP_S, Pacer


async def naps(monkeypatch, *stretches):
    """The naps taken in the last of some (seconds, packets a second, lag) stretches."""
    taken, now, paced = [], 0.0, Pacer()
    monkeypatch.setattr(pacer.time, "sleep", taken.append)
    for seconds, rate, lag_s in stretches:
        taken.clear()
        for _ in range(seconds * rate):
            now += 1 / rate
            paced.packets += 1
            paced.turn_ended(now, lag_s)
            await asyncio.sleep(0)
    return set(taken)


@pytest.mark.parametrize(
    ("rate", "lag_s", "expected"),
    [(5, 0.01, set()), (100, 0.0, set()), (100, 0.004, {LONG_NAP_S}), (900, 0.01, {SHORT_NAP_S})],
)
async def test_a_node_naps_only_when_that_saves_wake_ups(monkeypatch, rate, lag_s, expected):
    assert await naps(monkeypatch, (1, rate, lag_s), (1, rate, lag_s)) == expected


async def test_naps_grow_to_a_limit_while_input_still_waits(monkeypatch):
    assert await naps(monkeypatch, (3, 100, 0.01), (1, 100, 0.01)) == {LONGEST_NAP_S}


async def test_long_naps_end_once_processors_are_free_again(monkeypatch):
    assert await naps(monkeypatch, (1, 100, 0.01), (6, 100, 0.0), (1, 100, 0.0)) == set()


async def test_a_node_that_is_asked_over_http_takes_no_long_naps():
    paced = Pacer()
    paced.turn_ended(0.0, 0.01)
    paced.packets = 100
    paced.turn_ended(1.0, 0.01)
    assert paced.nap_s == LONG_NAP_S
    paced.be_prompt(1.0)
    assert paced.nap_s < LONG_NAP_S
    paced.packets = 100
    paced.turn_ended(2.0, 0.01)
    assert paced.nap_s == 0
