"""A simulated node with a processor falls behind, loses packets, and knows how late it is."""

import pytest

from hivewise.lab.sim import processor as prices
from hivewise.lab.sim.processor import Processor
from hivewise.lab.sim.story import Story
from hivewise.links.handshake import Kind
from tests.sim.test_network import Probe

SPEED = 0.01
READ_S = (prices.PACKET_IN_S + 24 * prices.BYTE_IN_S) / SPEED


class Timed(Probe):
    def __init__(self, host):
        super().__init__(host)
        self.waits_s = []

    def receive(self, payload):
        super().receive(payload)
        self.waits_s.append(self.host.agenda.waited_s)

    def cork(self):
        pass

    def uncork(self):
        pass


@pytest.fixture
def pair():
    story = Story(Timed, links="none")
    story.fog("slow")
    story.fog("quick")
    story.run(2)
    story.set_speed("slow", speed=SPEED)
    return story, story.devices["slow"], story.devices["quick"].router.sessions["slow"]


def flood(session, packets):
    for _ in range(packets):
        session.send(b"")


def test_each_packet_waits_for_those_before_it_and_the_node_is_told(pair):
    story, slow, session = pair
    flood(session, 1000)
    story.run(1)
    assert 0 < len(slow.router.heard) < 1000 and slow.agenda.lag_s > 0.02
    story.run(3)
    waits_s = slow.router.waits_s
    assert waits_s == sorted(waits_s) and waits_s[-1] == pytest.approx(1000 * READ_S, rel=0.01)
    assert slow.router.heard[-1][0] == pytest.approx(2 + waits_s[-1], abs=0.01)
    assert slow.processor.busy_s == pytest.approx(waits_s[-1], rel=0.01)
    for _ in range(20):
        flood(session, 1)
        story.run(0.1)
    assert slow.agenda.lag_s < 0.001 and waits_s[-1] < 0.003


def test_timers_get_their_turn_between_batches(pair):
    story, slow, session = pair
    fired = []
    slow.agenda.at(slow.router.began + 2.1, lambda: fired.append(len(slow.router.heard)))
    flood(session, 1000)
    story.run(4)
    assert len(fired) == 1 and 0.1 / READ_S < fired[0] < 300


@pytest.mark.parametrize("paused", [False, True])
def test_a_full_buffer_loses_the_newest_packets(pair, paused):
    story, slow, session = pair
    slow.processor.buffer_bytes = 100 * 832
    if paused:
        story.pause("slow")
    flood(session, 300)
    story.run(1)
    story.resume("slow")
    story.run(1)
    assert len(slow.router.heard) == 101 - paused == 300 - slow.processor.lost
    assert (slow.router.waits_s[0] > 0.99) == paused


def test_what_a_node_sends_leaves_after_the_work_before_it(pair):
    story, slow, _ = pair
    story.network.call(slow, lambda router: flood(router.sessions["quick"], 100))
    story.run(1)
    last_s, _ = story.devices["quick"].router.heard[-1]
    assert last_s - 2 == pytest.approx(100 * prices.PACKET_OUT_S / SPEED, rel=0.15)


def test_handshakes_put_a_box_behind_until_it_turns_callers_away(pair):
    story, slow, _ = pair
    for n in range(20):
        story.phone(f"p{n}", seeds=["slow"])
        story.run(0.01)
    story.run(5)
    opened = len(slow.router.sessions) - 1
    assert 0 < opened < 20 and slow.wire.turned_away >= 20 - opened
    assert slow.processor.busy_s > opened * 0.001 / SPEED


def test_a_restart_empties_the_buffer(pair):
    story, slow, session = pair
    flood(session, 1000)
    story.run(0.1)
    story.start("slow")
    assert not slow.processor.inbox and slow.processor.free_at == pytest.approx(2.1, abs=0.01)


@pytest.mark.parametrize(
    ("kind", "size", "kept"),
    [(Kind.KNOCK, 28, 1575), (Kind.RESUME, 287, 1024), (Kind.HELLO, 1200, 568)],
)
def test_callers_are_charged_by_their_size(kind, size, kept):
    processor = Processor(short=True)
    for _ in range(2000):
        processor.queue((0, 0, 0, b"", -kind, 0, 0, 0, size))
    assert len(processor.callers) == kept == 2000 - processor.shed
    while processor.callers:
        list(processor.batch())
    assert processor.short_bytes == [0, 0]
