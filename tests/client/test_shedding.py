"""The client holds questions back for a starved node, and for nothing else."""

import asyncio
import time

import pytest

from hivewise.api.throttle import SLOW_S, TOLERATED_S, Throttle
from hivewise.routing.interface import Outcome
from hivewise.routing.peer import Peer


def admitted_each_second(waits_s, seconds, slow=True):
    """Of 100 questions a second. `waits_s` has the node's reports, by the question's number."""
    throttle, admitted = Throttle(), [0] * seconds
    for number in range(100 * seconds):
        now = 1000 + number / 100
        throttle.replied(now, slow)
        throttle.heard(now, waits_s.get(number, 0.0))
        admitted[number // 100] += throttle.admits(now)
    return admitted


@pytest.mark.parametrize("wait_s", [TOLERATED_S, 5.0])
def test_short_waits_and_pauses_hold_nothing_back(wait_s):
    assert admitted_each_second(dict.fromkeys(range(300), wait_s), 3) == [100] * 3


def test_long_waits_hold_nothing_back_while_replies_are_in_time():
    assert admitted_each_second(dict.fromkeys(range(300), 0.2), 3, slow=False) == [100] * 3


def test_a_long_wait_among_slow_replies_cuts_the_rate_which_then_recovers():
    admitted = admitted_each_second({300: 0.06}, 7)
    assert 45 < admitted[3] < 65 < admitted[4] <= 100 == admitted[5] == admitted[2]


def test_the_longer_the_wait_the_deeper_the_cut_up_to_a_limit():
    after = [admitted_each_second({300: wait_s}, 4)[3] for wait_s in (0.04, 0.06, 0.1, 0.9)]
    assert after[0] > after[1] > after[2] == after[3] > 25


def test_a_node_that_stays_starved_is_sent_a_trickle():
    assert 1 <= admitted_each_second(dict.fromkeys(range(100, 900, 20), 0.1), 9)[-1] <= 3


async def test_slow_replies_from_a_node_that_is_not_starved_hold_nothing_back(box, monkeypatch):
    node, client = box
    monkeypatch.setattr("hivewise.node.runtime.driver.Driver.unwilled_s", lambda *_: 0.0)
    node.device.driver.lag.saw(0, 0)

    def time_out(_router, _id, _context, _left_s, _hop_limit, done, _explain):
        done(Outcome(["box"], reason="timeout"))

    monkeypatch.setattr(Peer, "ask", time_out)
    replies = [await client.ask(1, "08:10", "rain", deadline_ms=5000) for _ in range(50)]
    assert [(reply.reason, reply.path) for reply in replies] == [("timeout", ["box"])] * 50


async def test_a_node_that_is_kept_from_running_makes_its_client_refuse_unsent(box):
    _, client = box
    await client.connect()
    replies = []
    client.submit(1, "08:10", "rain", replies.append, deadline_ms=5000)
    await asyncio.sleep(0)  # it is sent, and then the node does not get the processor
    time.sleep(SLOW_S)
    while not replies:
        await asyncio.sleep(0.001)
    client.submit(1, "08:10", "rain", replies.append)
    assert (replies[1].reason, replies[1].path) == ("busy", [])
