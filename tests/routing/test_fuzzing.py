"""What cannot be decoded changes only a counter. What can raises nothing, whoever sends it."""

from functools import partial
from math import inf, nan

import msgspec
import pytest
from msgspec.structs import replace

from bench.network.churn import bytes_held
from hivewise.lab.sim.story import Story
from hivewise.links.stream import MAX_MESSAGE_BYTES
from hivewise.model.context import SLOT_BITS
from hivewise.routing import greetings as g
from hivewise.routing import messages as m
from hivewise.routing.hub.messages import Post
from hivewise.routing.interface import Observer
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer
from hivewise.routing.saved import Memory
from tests.routing.garble import KINDS, Garbler, decodes
from tests.sim.town import any_seed, entry_of, links_of, listen, mesh_of, named, road, tell, town

ROADS = [road(f"p{n}") for n in range(7)]


class Listener(Observer):
    """Notes the ids in use, and holds an honest node to sending what its peers can decode."""

    def __init__(self, garbler, honest):
        self._garbler, self._honest = garbler, honest
        self.said = []

    def sent(self, to, message):
        if isinstance(message, m.Request):
            self._garbler.ids.append(message.id)
        if not self._honest:
            self.said.append((to, message))
        assert not self._honest or decodes(message), message


def town_with_a_liar(seed, fog, kind):
    story = Story(Peer, seed=seed)
    garbler = Garbler(story)
    names = [f"f{n}" for n in range(fog)] + [f"p{n}" for n in range(7)]
    for n, name in enumerate([*names, "liar"]):
        knows = {ROADS[(n + step) % 7] + 4 * (step == 4): 0.9 - 0.1 * step for step in range(5)}
        kinds = {"f": "fog", "p": "phone", "l": kind.replace("volunteer", "phone")}
        device = story.add(
            name, kinds[name[0]], knows, relay=kind != "phone", live=n % 2 == 0, start=False
        )
        device.observer = Listener(garbler, honest=name != "liar")
        story.start(name)
        story.run(0.2)
    return story, garbler, names


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("kind", ["fog", "volunteer", "phone"])
@pytest.mark.parametrize("fog", [1, 6])
@any_seed
@pytest.mark.long
def test_no_message_in_any_state_raises_or_costs_a_reply(seed, fog, kind):
    story, garbler, honest = town_with_a_liar(seed, fog, kind)
    story.init()
    random, liar, asked = story.random, story.devices["liar"], []

    def lie(router):
        """It makes messages up, and repeats its own with one field changed."""
        links, own = router.parts.links.all, liar.observer.said
        seats = {name: link.member and link.member.seat for name, link in links.items()}
        lies = [(name, garbler.message(seat)) for name, seat in seats.items()]
        lies += [(to, garbler.altered(message)) for to, message in own if random.random() < 0.4]
        for to, message in lies:
            if to in links and (not isinstance(message, g.Goodbye) or random.random() < 0.05):
                random.choice([links[to].cast, links[to].send])(message)
        own.clear()

    def ask(router):
        context = random.choice(ROADS) + random.choice([0, 0, 1])
        waits_s, asked_s = [], story.now
        asked.append(waits_s)

        def done(_):
            waits_s.append(story.now - asked_s)

        router.ask(random.getrandbits(63), context, 0.4, 8, done, random.random() < 0.2)

    for step in range(400):
        if kind == "volunteer" and step % 20 == 0:
            story.network.call(liar, lambda router: router._step_up())
        story.network.call(liar, lie)
        story.network.call(story.devices[random.choice(honest)], ask)
        story.run(0.05)
        if step % 100 == 99:
            story.start("liar")
    story.kill("liar")
    story.run(20)
    assert max(bytes_held(story.devices[name].router) for name in honest) < 4 << 20
    assert all(len(waits_s) == 1 and waits_s[0] < 0.401 for waits_s in asked)
    assert not any(story.status(name).gauges["pending_queries"] for name in honest)


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("liar", ["fog", "volunteer", "leaf"])
@any_seed
def test_every_kind_of_message_is_harmless_from_each_role_to_each(seed, liar):
    """Chance alone leaves some pairs of roles unlinked, and some kinds untried on them."""
    cast = {"fog": ("f0", "f1"), "volunteer": ("p0", "p1"), "leaf": ("p2", "p3")}
    garbler = Garbler(story := Story(Peer, seed=seed))
    for role, names in cast.items():
        for name in names:
            kind, knows = "fog" if role == "fog" else "phone", {road(name): 0.8}
            device = story.add(name, kind, knows, relay=role != "leaf", start=False)
            device.observer = Listener(garbler, honest=name != cast[liar][0])
            story.start(name)
    story.settle()
    for name in cast["volunteer"]:
        story.network.call(story.devices[name], lambda router: router._step_up())
    assert all(story.status(name).role == role for role in cast for name in cast[role])
    sender = story.devices[cast[liar][0]]
    victims = [story.devices[name] for _, name in cast.values()]

    def hear(router, kind):
        link = router.parts.links.all.get(sender.name)
        message = garbler.make(kind)
        if kind is Post and router.parts.links.member and story.random.random() < 0.8:
            message.to = router.parts.links.member.seat
        if link is not None:
            link.receive(b"\x00\x91" + g.encode(message))
            heard.add((router, kind))

    heard = set()
    for kind in story.random.sample(KINDS * 12, 12 * len(KINDS)):
        for name in cast["volunteer"]:  # they retire as soon as they hear a box
            story.network.call(story.devices[name], lambda router: router._step_up())
        for victim in victims:
            if sender.name not in victim.router.parts.links.all:
                story.network.call(victim, lambda router: router.parts.links.dial(sender.address))
                for _ in range(60):  # a phone soon ends a link that a hub has dialled
                    story.run(0 if sender.name in links_of(story, victim.name) else 0.005)
            story.network.call(victim, partial(hear, kind=kind))
        story.run(0.02)
    assert len(heard) == len(victims) * len(KINDS)
    story.kill(sender.name)
    story.run(20)
    assert max(bytes_held(victim.router) for victim in victims) < 4 << 20


@pytest.mark.parametrize("name", ["f0", "p0", "p2"])
@any_seed
def test_a_node_starts_whatever_its_memory_holds(seed, name):
    story = town(fog=2, phones=3, seed=seed)
    garbler = Garbler(story)
    for _ in range(30):
        story.start(name, g.encode(garbler.make(Memory)))
        story.run(0.5)
    story.start(name, story.random.randbytes(40))
    story.run(20)
    assert story.ask(name, road("p1")).node == "p1"


def unreadable(garbler, random):
    """Casts that are random, cut short or damaged, and frames that are too short."""
    union = m.Question
    for kind in KINDS:
        union |= kind
    decode = msgspec.msgpack.Decoder(list[union]).decode

    def frame(kind, body):
        return bytes([kind]) + len(body).to_bytes(2) + body

    yield from (b"\x01\x00", b"\x03", b"\x00\x00\x02\x90")
    yield from (frame(kind, b"\x00") for kind in (1, 2, 3, 4))
    yield frame(1, b"\xff\xff\xff\xff\x00\x00")
    for array in b"\x91" * 1100, b"\xdd\xff\xff\xff\xff", b"\x91\x92\x06\xa1\xff":
        yield frame(0, array)
    for _ in range(1000):
        body = bytearray(msgspec.msgpack.encode(garbler.message())[:1100])
        body[random.randrange(len(body))] = random.randrange(256)
        for cast in body, body[: random.randrange(len(body))], random.randbytes(len(body)):
            try:
                decode(b"\x91" + cast)
            except (msgspec.DecodeError, UnicodeError):
                yield frame(0, b"\x91" + cast)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize(("victim", "sender"), [("f0", "p0"), ("p0", "f0")])
def test_undecodable_input_changes_only_a_counter(victim, sender):
    story = town(fog=2, phones=3, relay=False, deposit_s=0)
    device, before = story.devices[victim], story.status(victim)
    link, entries = device.router.parts.links.all[sender], device.router.entries()
    link._send = None  # so that any reply raises
    story.on_sent = lambda *sent: pytest.fail(f"it sent {sent}")
    payloads = list(unreadable(Garbler(story), story.random))
    for payload in payloads:
        link.receive(payload)
    link.receive(b"\x09\x00\x01\x90")  # a later release's kind of frame is skipped, and not counted
    before.counters["malformed"] += len(payloads)
    assert story.status(victim) == before and device.router.entries() == entries


@pytest.mark.parametrize("host", ["cafe.de", "1..2", "10.0.0.1\n", "1.2.3", "", "f" * 40 + ".be"])
def test_a_peer_cannot_name_a_host_that_a_resolver_would_be_asked_about(host):
    assert not decodes(g.Hello(g.MapName("", 0, []), b"", 200, (host, 7000), False))


@pytest.mark.parametrize("host", ["10.0.0.1", "::1", "2001:db8::7", "::ffff:10.0.0.1"])
def test_a_peer_may_name_any_numeric_address(host):
    assert decodes(g.Hello(g.MapName("", 0, []), b"", 200, (host, 7000), False))


@pytest.mark.parametrize(
    "field", ["seconds", "low_s", "high_s", "confidence", "variance", "entropy"]
)
@pytest.mark.parametrize("value", [nan, inf])
@pytest.mark.parametrize("liar", ["f0", "p1"])
def test_an_answer_that_json_cannot_carry_never_reaches_an_app(liar, field, value):
    story = town(fog=1, phones=2, relay=False, lease_s=0, links="none", deposit_s=0)

    def spoil(sender, _, message):
        if sender == liar and isinstance(message, m.Reply) and message.answer:
            estimate = replace(message.answer.estimate, **{field: value})
            message.answer = replace(message.answer, estimate=estimate)

    assert story.ask("p1", road("p0")).node == "p0"
    story.on_sent = spoil
    assert story.ask("p0", road("p1")).node is None


PLACES = [(f"10.9.{n >> 8}.{n & 255}", 7000) for n in range(5000)]  # simulated, and nobody's
NOWHERE = g.Roster(list(enumerate(PLACES)), PLACES, True, 0, True)
STRANGERS = [g.Member(n, 0, f"h{n}", 1, place, 5000, b"") for n, place in enumerate(PLACES)]


VIEW = m.View(m.LEVEL, 0, 32, 0, 0, 1, (0, 0))


@pytest.mark.parametrize(
    "message",
    [
        replace(VIEW, homes=list(enumerate(PLACES))),
        replace(VIEW, roster=g.encode(NOWHERE)),
        replace(VIEW, roster=g.encode(NOWHERE), absent=list(range(len(PLACES)))),
        g.Members(STRANGERS),
        m.Carry(b"", PLACES),
    ],
    ids=["homes", "roster", "missing", "strangers", "carry"],
)
def test_one_message_cannot_start_a_flood_of_dials(message):
    story, packets = town(fog=1, phones=0), []
    phone = story.phone("ann", {road("p0"): 0.8})
    story.run(1)
    tell(story, "f0", "ann", message)
    story.run(5)
    story.kill("f0")
    phone.on_packet = packets.append
    story.ask("ann", road("p1"))
    story.run(5)
    assert len(packets) < 1000


def last_record(story, phone):
    said = listen(story)
    story.publish(phone, {road(phone): 0.7})
    story.run(3)
    story.on_sent = None
    return [one.records[0][0] for by, _, one in said if by == phone and type(one) is m.Deposit][-1]


def test_a_phone_s_answers_count_only_in_their_own_zones_and_on_the_map():
    story = town(fog=1, phones=2, relay=False)
    true = last_record(story, "p1")
    sure = replace(true.items[0], estimate=replace(true.items[0].estimate, confidence=0.99))
    items = [replace(sure, segment=segment) for segment in (road("p0") >> SLOT_BITS, -1)]
    before = bytes_held(story.devices["f0"].router)
    zones = [*story.network.city.zones, *range(10**6, 10**6 + 5000)]
    records = [replace(true, zone=zone, number=true.number + 1, items=items) for zone in zones]
    tell(story, "p1", "f0", m.Deposit(m.LEVEL, [(record, 10**6) for record in records]))
    story.run(15)
    asked = story.ask("f0", road("p0"))
    assert (asked.node, asked.outcome.consensus.experts) == ("p0", 1)
    assert bytes_held(story.devices["f0"].router) < before + 200_000


def true_record(story, name):
    return story.devices[name].router.parts.links.member


def record_of(story, name, at):
    return mesh_of(story, at).directory.members[true_record(story, name).seat]


@pytest.mark.parametrize(
    "versions", [[1000], [1 << 32], [1 << 32, 2 << 32], [1 << 48], [1 << 62], [(1 << 64) - 1]]
)
def test_a_hub_outlives_records_that_say_in_its_name_that_it_has_moved(versions):
    story = town(fog=3, phones=0)
    lies = [replace(true_record(story, "f0"), version=v, address=PLACES[0]) for v in versions]
    tell(story, "f1", "f2", g.Members(lies))
    story.run(10)
    assert story.status("f2").gauges["hubs"] == 3
    assert record_of(story, "f0", at="f2").address == story.devices["f0"].address


@pytest.mark.parametrize("field", ["version", "term"])
@pytest.mark.parametrize("value", [1 << 32, 1 << 62])
def test_a_volunteer_ignores_a_record_of_its_own_that_could_not_be_followed(field, value):
    story = town(fog=1, phones=0)
    ann = story.phone("ann")
    story.run(1)
    story.network.call(ann, lambda router: router._step_up())
    story.run_until(lambda: mesh_of(story, "ann").peers, 2)
    said = listen(story)
    tell(story, "f0", "ann", g.Members([replace(true_record(story, "ann"), **{field: value})]))
    story.run(1)
    assert story.status("f0").gauges["hubs"] == 2 and all(decodes(one) for _, _, one in said)


@pytest.mark.parametrize(
    "lie",
    [
        g.Heartbeat(0, 0, True, 0, [], network_age_ms=1 << 40),
        g.Heartbeat(0, 0, True, 0, [g.Epoch(1 << 39, 1 << 40, 0, 0, b"\xff" * 8)]),
        g.Heartbeat(0, 0, True, 0, [g.Epoch(1 << 62, 0, 0, 0, b"\xff" * 8)]),
    ],
    ids=["age of the network", "age of an epoch", "number of an epoch"],
)
def test_no_figure_at_the_end_of_its_range_spoils_the_heartbeats_that_pass_it_on(lie):
    story = town(fog=4, phones=2, relay=False)
    said = listen(story)
    tell(story, "f1", "f0", lie)
    story.run(10)
    assert all(decodes(message) for _, _, message in said)
    assert [story.status(name).gauges["hubs_missing"] for name in named(story, "f")] == [0] * 4


def test_a_hub_s_false_view_does_not_label_a_phone_s_answers_for_good():
    story = town(fog=3, phones=2, relay=False)
    story.ask("p0", road("p1"))
    liar = entry_of(story, "p0")
    tell(story, liar, "p0", replace(VIEW, list_number=1 << 62, clock_ms=1 << 50, steady=True))
    story.run(1)
    story.kill(liar)
    story.start("p0")
    assert story.load(["p0"], [road("p1")], 0.5, 2 * TRUST_S)[-1].vouched


def test_a_phone_s_huge_deposit_costs_no_link_between_hubs():
    story = town(fog=2, phones=2, relay=False, links="none")
    link, size = links_of(story, "f0")["f1"], MAX_MESSAGE_BYTES // 2 + 1000
    true = last_record(story, "p1")
    for more in 1, 2:
        huge = replace(true, number=true.number + more, homes=[1 << 19] * (size // 5))
        tell(story, "p1", entry_of(story, "p1"), m.Deposit(m.LEVEL, [(huge, 10**6)]))
    story.run(10)
    assert link.open and links_of(story, "f0")["f1"] is link
