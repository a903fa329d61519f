"""The simulated network does to packets what it says, shown with a router that only listens."""

from statistics import median

import pytest

from hivewise.lab.citylinks import NAT_EXPIRY_S, Radio
from hivewise.lab.sim.network import SOCKET_PACKETS
from hivewise.lab.sim.story import Story
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PAYLOAD
from hivewise.routing.interface import Outcome


class Probe:
    """Dials its seeds, and notes what happens and how long after its start."""

    def __init__(self, host):
        self.host, self.began = host, host.agenda.now
        self.sessions, self.heard, self.opened_s, self.failed_s = {}, [], [], []
        self.pending = []
        host.wire.listener = self
        host.remember(b"remembered")
        for seed in host.settings.seeds:
            host.wire.dial(seed)

    @property
    def age_s(self):
        return self.host.agenda.now - self.began

    def opened(self, session):
        self.sessions[session.name] = session
        self.opened_s.append(self.age_s)
        session.receiver = self

    def dial_failed(self, address):
        self.failed_s.append(self.age_s)

    def receive(self, payload):
        self.heard.append((self.age_s, payload))

    def ask(self, query_id, context, deadline_s, hop_limit, done, *more):
        self.pending.append(done)


def pair(links="none", dialable=True):
    story = Story(Probe, links=links)
    story.fog("a")
    story.phone("b", dialable=dialable)
    story.run(2)
    return story, story.devices["a"].router, story.devices["b"].router


def arrives(story, sender, receiver):
    before = len(receiver.heard)
    sender.sessions[receiver.host.settings.name].send(b"hello")
    story.run(0.01)
    return len(receiver.heard) > before


def test_a_handshake_takes_two_round_trips_and_the_called_end_opens_first():
    story = Story(Probe)
    called, caller = story.fog("a").router, story.fog("b").router
    story.run(1)
    assert called.opened_s == [pytest.approx(0.012)]
    assert caller.opened_s == [pytest.approx(0.016)]
    assert caller.sessions["a"].dialled and not called.sessions["b"].dialled


def test_every_dial_ends_once_and_in_time_whatever_happens_to_its_packets():
    story = Story(Probe)
    called = story.fog("a").router
    story.impair("a", loss=0.5, duplication=0.5, reordering=0.5)
    callers = [story.phone(f"p{n}", seeds=["a"]).router for n in range(200)]
    story.run(10)
    ends = [caller.opened_s + caller.failed_s for caller in callers]
    assert all(len(end) == 1 and end[0] <= DIAL_TIMEOUT_S + 1e-6 for end in ends)
    assert 0 < sum(len(caller.failed_s) for caller in callers) < 200
    assert len(called.opened_s) == len(called.sessions)


def test_city_links_delay_and_lose_as_stated():
    story, a, b = pair("city")
    for _ in range(5000):
        a.sessions["b"].send(b"")
        story.run(0.25)
    assert 25 < 5000 - len(b.heard) < 75
    assert median((at_s - 2) % 0.25 for at_s, _ in b.heard) == pytest.approx(0.022, abs=0.001)


def test_duplicated_and_reordered_packets_are_delivered_once():
    story, a, b = pair()
    story.impair("a", duplication=0.5, reordering=0.5)
    sent = [n.to_bytes(2) for n in range(500)]
    for payload in sent:
        a.sessions["b"].send(payload)
        story.run(0.002)
    story.run(1)
    heard = [payload for _, payload in b.heard]
    assert heard != sent
    assert sorted(heard) == sent


def test_a_payload_over_the_limit_is_an_error():
    _, a, _ = pair()
    a.sessions["b"].send(bytes(MAX_PAYLOAD))
    with pytest.raises(ValueError, match="over the limit"):
        a.sessions["b"].send(bytes(MAX_PAYLOAD + 1))


def test_sessions_die_with_a_restart_and_memory_survives_all_but_a_wipe():
    story, a, _ = pair()
    old = a.sessions["b"]
    story.start("b")
    story.run(1)
    b = story.devices["b"].router
    old.send(b"stale")
    assert arrives(story, b, a) and arrives(story, a, b)
    assert [payload for _, payload in b.heard] == [b"hello"]
    assert b.host.memory == b"remembered"
    story.wipe("b")
    assert story.devices["b"].router.host.memory == b""


def test_a_nat_admits_only_replies_and_forgets_an_idle_link():
    story, a, b = pair(dialable=False)
    stranger = story.fog("c", seeds=["b"]).router
    assert arrives(story, a, b)
    port = a.sessions["b"].address[1]
    story.run(NAT_EXPIRY_S)
    assert stranger.failed_s and not stranger.sessions
    assert not arrives(story, a, b)
    assert arrives(story, b, a) and arrives(story, a, b)
    assert a.sessions["b"].address[1] != port


def test_a_session_follows_a_device_that_moves():
    story, a, b = pair()
    story.move("b")
    assert not arrives(story, a, b)
    assert arrives(story, b, a) and arrives(story, a, b)


def test_a_paused_node_finds_a_full_socket_and_late_timers():
    story, a, b = pair()
    fired = []
    b.host.agenda.at(b.began + 3, lambda: fired.append(b.age_s))
    story.pause("b")
    for _ in range(SOCKET_PACKETS + 50):
        a.sessions["b"].send(b"")
    story.run(5)
    assert not b.heard and not fired
    story.resume("b")
    story.run(0.01)
    assert len(b.heard) == SOCKET_PACKETS
    assert fired == [pytest.approx(7)]


def test_a_starved_node_reads_everything_late_and_then_recovers():
    story, a, b = pair()
    story.starve("b", stall_s=0.5, for_s=10)
    for _ in range(120):
        a.sessions["b"].send(b"")
        story.run(0.1)
    late_s = [at_s - 2 - n / 10 for n, (at_s, _) in enumerate(b.heard)]
    assert len(late_s) == 120 and 0.05 < median(late_s[:100]) < max(late_s) < 0.51
    assert max(late_s[101:]) < 0.001 and b.host.agenda.lag_s == 0


def test_overlapping_partitions_heal_one_by_one():
    story, a, b = pair()
    heal_a, heal_b = story.partition("a"), story.partition("b")
    heal_a()
    assert not arrives(story, a, b) and not arrives(story, b, a)
    heal_b()
    assert arrives(story, a, b) and arrives(story, b, a)


def test_a_one_way_cut_leaves_the_other_way_open():
    story, a, b = pair()
    mend = story.cut(["a"], ["b"])
    assert not arrives(story, a, b) and arrives(story, b, a)
    mend()
    assert arrives(story, a, b)


def test_a_sleeping_radio_holds_up_only_the_first_packets():
    story, a, b = pair()
    story.devices["b"].radio = Radio(wake_s=0.6)
    assert not arrives(story, a, b)
    story.run(1)
    assert b.heard[0][0] == pytest.approx(2.6, abs=0.001)
    assert arrives(story, a, b)


def test_on_mobile_links_an_idle_phone_waits_to_be_paged_and_its_nat_forgets():
    story = Story(Probe, links="mobile")
    box = story.fog("a").router
    started_s = {}
    for n in range(300):
        started_s[story.phone(f"p{n}", dialable=False).router] = story.now
        story.run(0.01)
    phones = list(started_s)

    def delays_s(after_s):
        """Of one packet to each phone."""
        story.run(after_s)
        sent_s = story.now
        for phone in phones:
            phone.heard.clear()
            box.sessions[phone.host.settings.name].send(b"")
        story.run(2)
        return [phone.heard[0][0] + started_s[phone] - sent_s for phone in phones if phone.heard]

    assert max(delays_s(4)) < 0.15
    paged_s = delays_s(10)
    assert len(paged_s) > 285 and min(paged_s) > 0.11 and 1.3 < max(paged_s) < 1.5
    assert median(paged_s) == pytest.approx(0.64 + 0.122, abs=0.12)
    assert len(delays_s(8)) == pytest.approx(240, abs=20)
    assert not delays_s(40)
    sent_s = story.now
    phones[0].sessions["a"].send(b"")
    story.run(1)
    assert 0.11 < box.heard[-1][0] - sent_s < 0.2


def test_no_two_nodes_share_a_clock():
    _, a, b = pair()
    assert abs(a.began - b.began) > 1


@pytest.mark.parametrize("fault", [Story.kill, Story.pause, lambda story, name: None])
def test_the_app_gets_a_refusal_in_time_from_a_dead_paused_or_mute_node(fault):
    story, _, _ = pair()
    fault(story, "b")
    asked = story.ask("b", story.context(1))
    assert asked.outcome.reason == "unavailable" and asked.wait_s < 0.4


def test_a_router_that_replies_twice_is_caught():
    story, _, b = pair()
    story.send("b", story.context(1))
    b.pending[0](Outcome(["b"], reason="unknown"))
    with pytest.raises(AssertionError, match="replied twice"):
        b.pending[0](Outcome(["b"], reason="unknown"))
