"""City links have the stated delay and loss, and the shim adds them to each packet once."""

import asyncio
import statistics
import time
from contextlib import nullcontext
from math import exp
from random import Random

import pytest

from hivewise.lab.citylinks import LOST, NAT_EXPIRY_S, PAGING_S, carrier, delay_s
from hivewise.lab.cluster.board import Board
from hivewise.lab.cluster.shim import Shim, Station
from hivewise.lab.run.cuts import Cuts

FOG, PHONE, HIDDEN, OTHER = (("127.0.0.1", port) for port in range(4))
STATIONS = {
    FOG: Station(0, "fog", True, rank=3),
    PHONE: Station(1, "phone", True, rank=2),
    HIDDEN: Station(2, "phone", False, rank=1),
    OTHER: Station(3, "phone", True, rank=0),
}


class End:
    """One device's shim, with lists in place of its socket and its node."""

    def __init__(self, address, board, links="city"):
        self.sent, self.received = [], []
        self.shim = Shim(
            STATIONS[address],
            STATIONS,
            board,
            links,
            lambda data, to: self.sent.append(data),
            lambda data, source, at: self.received.append(at),
            nullcontext(),
        )

    def hears(self, source, at=None):
        before = len(self.received)
        self.shim.receive(b"", source, time.time() if at is None else at)
        return len(self.received) > before

    def delays_from(self, source, packets=2000):
        """Packets that arrived at time 0 are overdue, so they pass at once, with their due time."""
        for _ in range(packets):
            self.shim.receive(b"", source, 0.0)
        return self.received


@pytest.fixture
def board(tmp_path):
    return Board(tmp_path / "board", len(STATIONS))


@pytest.mark.parametrize(
    ("ends", "mean_s", "loss"),
    [
        (("fog", "fog"), 0.004, 0.0),
        (("phone", "fog"), 0.012 + 0.01 * exp(0.18), 0.01),
        (("phone", "phone"), 0.02 + 0.02 * exp(0.18), 0.0199),
    ],
)
def test_each_end_adds_its_own_delay_and_loss(ends, mean_s, loss):
    uniform = Random(1).random
    draws = [delay_s(*ends, uniform) for _ in range(100_000)]
    assert draws.count(LOST) / len(draws) == pytest.approx(loss, rel=0.1)
    assert statistics.fmean(d for d in draws if d < LOST) == pytest.approx(mean_s, rel=0.01)


async def test_only_the_busier_end_delays_what_it_receives(board):
    assert statistics.median(End(FOG, board).delays_from(PHONE)) == pytest.approx(0.022, rel=0.1)
    assert End(PHONE, board).delays_from(FOG) == [0.0] * 2000


async def test_only_the_busier_end_holds_what_it_sends(board):
    fog, phone = End(FOG, board), End(PHONE, board)
    for _ in range(2000):
        fog.shim.send(b"", PHONE)
        phone.shim.send(b"", FOG)
    assert (len(fog.sent), len(phone.sent)) == (0, 2000)
    while len(fog.sent) < 1900:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.2)
    assert len(fog.sent) < 2000


async def test_a_phone_takes_over_the_delay_from_a_fog_box_started_by_hand(board):
    phone = End(PHONE, board)
    assert phone.hears(FOG, at=0.0)
    board.set_unshimmed(STATIONS[FOG].number, True)
    assert statistics.median(phone.delays_from(FOG)) == pytest.approx(0.022, rel=0.1)


async def test_an_undialable_device_hears_only_those_it_sent_to_lately(board):
    hidden = End(HIDDEN, board, "none")
    assert not hidden.hears(FOG)
    hidden.shim.send(b"", FOG)
    assert hidden.hears(FOG)
    assert not hidden.hears(PHONE)
    assert not hidden.hears(FOG, at=time.time() + NAT_EXPIRY_S + 1)


def test_a_fifth_of_the_phones_have_a_forgetful_nat_and_no_box_has_a_radio():
    expiries_s = [carrier("mobile", "phone", f"phone-{n}")[1] for n in range(5000)]
    assert set(expiries_s) == {20, 60}
    assert expiries_s.count(20) == pytest.approx(1000, rel=0.1)
    assert carrier("mobile", "fog", "f") == carrier("city", "phone", "p") == (None, NAT_EXPIRY_S)


async def test_an_idle_radio_hears_only_after_its_paging_turn(board):
    phone = End(PHONE, board, "mobile")

    async def heard_at(at):
        before = len(phone.received)
        phone.shim.receive(b"", FOG, at)
        while len(phone.received) == before:
            await asyncio.sleep(0.001)
        return phone.received[-1]

    first = await heard_at(100.0)
    assert 100.1 <= first <= 100.1 + PAGING_S
    assert await heard_at(first + 9) == first + 9
    assert await heard_at(first + 20) == pytest.approx(first + 16 * PAGING_S)


async def test_an_idle_radio_holds_what_is_sent_until_it_wakes(board):
    phone, began = End(PHONE, board, "mobile"), time.time()
    phone.shim.send(b"", FOG)
    while not phone.sent:
        await asyncio.sleep(0.001)
    assert time.time() - began > 0.098
    await asyncio.sleep(0.002)
    phone.shim.send(b"", FOG)
    assert len(phone.sent) == 2


async def test_overlapping_partitions_hold_until_each_is_healed(board):
    cuts, phone = Cuts({"a": 1, "b": 2, "c": 3}), End(PHONE, board, "none")

    def change(action, names):
        cuts.apply(action, names)
        board.set_sides(cuts.side)

    def heard():
        sources = {source for source in (FOG, HIDDEN, OTHER) if phone.hears(source)}
        assert sources == {s for s in (FOG, HIDDEN, OTHER) if not cuts.loses(STATIONS[s].number, 1)}
        return sources

    change("partition", ["a", "b"])
    assert heard() == {HIDDEN}
    change("partition", ["a", "c"])
    assert heard() == set()
    phone.shim.send(b"", FOG)
    assert phone.sent == []
    change("heal", ["a", "b"])
    assert heard() == {OTHER}
    change("heal", ["a", "c"])
    assert heard() == {FOG, HIDDEN, OTHER}


async def test_an_impaired_device_is_slow_and_lossy(board):
    board.impair(STATIONS[PHONE].number, delay_s=0.1, loss=0.5)
    delays = End(PHONE, board).delays_from(FOG)
    assert set(delays) == {0.1}
    assert 800 < len(delays) < 1200
