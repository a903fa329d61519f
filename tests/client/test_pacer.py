import asyncio
import socket

import pytest

from hivewise.node.driver import clock
from hivewise.node.pacer import LONG_NAP_S, LONGEST_NAP_S, SHORT_NAP_S, Pacer
from tests.client.town import ASK, eventually, http


async def naps(monkeypatch, *stretches):
    """The naps taken in the last of some (seconds, packets a second, lag) stretches."""
    taken, now, paced = [], 0.0, Pacer()
    monkeypatch.setattr(Pacer, "_sleep", lambda _, seconds: taken.append(seconds))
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


async def test_a_node_takes_no_long_naps_for_just_as_long_as_a_caller_relies_on_it():
    paced = Pacer()
    paced.turn_ended(0.0, 0.01)
    paced.packets = 100
    paced.turn_ended(1.0, 0.004)
    assert paced.nap_s == LONG_NAP_S
    paced.be_prompt(until=1.1)
    assert paced.nap_s == 0
    for now, nap_s in [(1.05, 0), (1.15, LONG_NAP_S)]:
        paced.turn_ended(now, 0.004)
        assert paced.nap_s == nap_s


async def test_a_new_connection_ends_a_nap_and_puts_off_the_next(box):
    node, _ = box
    driver, (host, port) = node.device.driver, node.api.removeprefix("http://").split(":")
    driver.pacer = paced = Pacer(driver.listeners)
    with socket.create_connection((host, port)):
        paced._sleep(3600)
        await eventually(prompt(paced, 0))
    assert not await prompt(paced, 30)()
    await http(node.api + ASK, token=node.token, headers={"Connection": "keep-alive"})
    assert await prompt(paced, 30)()


def prompt(paced, in_s):
    async def check():
        return paced._prompt_until > (clock() + in_s if in_s else 0)

    return check
