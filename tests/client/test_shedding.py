"""The client holds questions back for a starved node, and for nothing else."""

import pytest

from hivewise.api.lag import BEHIND_S, Lag
from hivewise.api.throttle import LIMITED_S, Throttle
from hivewise.routing.interface import Outcome
from hivewise.routing.peer import Peer


def admitted_each_second(lags_s, seconds, slow=lambda number: True):
    """Of 100 questions a second. `lags_s` has the node's reports, by the question's number."""
    throttle, admitted = Throttle(), [0] * seconds
    for number in range(100 * seconds):
        now = 1000 + number / 100
        throttle.replied(now, slow(number))
        if number in lags_s:
            throttle.node_is_behind(now, lags_s[number])
        admitted[number // 100] += throttle.admits(now)
    return admitted


def behind(first, end, lag_s):
    """Reports with every fifth reply. Only the first is long enough to cut the rate."""
    return dict.fromkeys(range(first, end, 5), BEHIND_S) | {first: lag_s}


@pytest.mark.parametrize(
    "slow",
    [lambda n: False, lambda n: n == 50, lambda n: 50 <= n < 55, lambda n: n % 10 == 0],
    ids=["none", "one", "five in a row", "one in ten"],
)
def test_a_node_that_is_behind_is_not_spared_while_few_replies_are_slow(slow):
    assert admitted_each_second(dict.fromkeys(range(300), 0.2), 3, slow) == [100] * 3


def test_cutting_goes_on_while_the_node_is_behind_though_replies_are_in_time_again():
    def slow(number):
        return number < 100

    once = admitted_each_second(behind(99, 300, 0.06), 3, slow)
    twice = admitted_each_second(
        behind(99, 199, 0.06) | behind(219, 300, 0.06) | behind(199, 219, BEHIND_S), 3, slow
    )
    assert twice[2] < 0.7 * once[2]


def test_the_slow_replies_of_an_outage_long_ago_are_forgotten():
    throttle = Throttle()
    for now in [1000.0] * 50 + [1000.0 + LIMITED_S]:
        throttle.replied(now, True)
    throttle.node_is_behind(now, 0.2)
    assert all(throttle.admits(now) for _ in range(50))


def test_a_long_wait_among_slow_replies_cuts_the_rate_which_then_recovers():
    admitted = admitted_each_second(behind(300, 400, 0.06), 7)
    assert 45 < admitted[3] < 65 < admitted[4] <= 100 == admitted[5] == admitted[2]


def test_the_longer_the_wait_the_deeper_the_cut_up_to_a_limit():
    after = [
        admitted_each_second(behind(300, 400, wait_s), 4)[3] for wait_s in (0.04, 0.06, 0.1, 0.9)
    ]
    assert after[0] > after[1] > after[2] == after[3] > 25


def test_the_limit_ends_when_the_lag_does():
    admitted = admitted_each_second(dict.fromkeys(range(100, 200), 0.2), 4, lambda n: n < 200)
    assert admitted[1] < 30 and admitted[2] > 85 and admitted[3] == 100


def test_lag_that_keeps_coming_back_is_held_off_for_longer_each_time():
    admitted = admitted_each_second(dict.fromkeys(range(100, 900, 90), 0.1), 9)
    assert admitted[1] > 70 and admitted[-1] < 10


def test_a_node_that_stays_starved_is_sent_a_trickle():
    assert 1 <= admitted_each_second(dict.fromkeys(range(100, 900, 20), 0.1), 9)[-1] <= 3


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize(
    ("lag_s", "sent"), [(0.0, range(50, 51)), (0.029, range(50, 51)), (0.1, range(6, 40))]
)
async def test_slow_replies_make_a_client_refuse_unsent_only_if_its_node_is_behind(
    box, monkeypatch, lag_s, sent
):
    node, client = box
    node.device.driver.lag.latest_s = lag_s
    monkeypatch.setattr(Lag, "saw", lambda *_: False)
    monkeypatch.setattr(Lag, "lately_s", lambda *_: 0.01)

    def time_out(_router, _id, _context, _left_s, _hop_limit, done, *_):
        done(Outcome(["box"], reason="timeout"))

    monkeypatch.setattr(Peer, "ask", time_out)
    replies = [await client.ask(1, "08:10", "rain", deadline_ms=5000) for _ in range(50)]
    ends = [(reply.reason, reply.path) for reply in replies]
    assert ends.count(("timeout", ["box"])) in sent
    assert ends.count(("timeout", ["box"])) + ends.count(("busy", [])) == 50
