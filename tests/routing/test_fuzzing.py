"""What cannot be decoded changes only a counter. What can raises nothing, whoever sends it."""

from math import inf, nan

import msgspec
import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.estimate import Estimate
from hivewise.routing import messages as m
from hivewise.routing.interface import Answer, Observer
from hivewise.routing.peer import Peer
from tests.routing.garble import KINDS, Garbler, decodes
from tests.sim.town import road, town

ROADS = [road(f"p{n}") for n in range(7)]


class Listener(Observer):
    """Notes the ids in use, and holds an honest node to sending what its peers can decode."""

    def __init__(self, garbler, honest):
        self._garbler, self._honest = garbler, honest

    def sent(self, to, message):
        if isinstance(message, m.Query | m.Ask | m.Find):
            self._garbler.ids.append(message.id)
        assert not self._honest or decodes(message), message


def town_with_a_liar(seed, kind):
    story = Story(Peer, seed=seed)
    garbler = Garbler(story)
    names = [f"f{n}" for n in range(1 + seed % 6)] + [f"p{n}" for n in range(7)]
    for n, name in enumerate([*names, "liar"]):
        knows = {ROADS[(n + step) % 7] + 4 * (step == 4): 0.9 - 0.1 * step for step in range(5)}
        kinds = {"f": "fog", "p": "phone", "l": kind}
        device = story.add(name, kinds[name[0]], knows, start=False)
        device.observer = Listener(garbler, honest=name != "liar")
        story.start(name)
        story.run(0.2)
    return story, garbler, names


@pytest.mark.parametrize("kind", ["fog", "phone"])
@pytest.mark.parametrize("seed", [0, 2, 5])
def test_no_message_in_any_state_raises_or_costs_a_reply(seed, kind):
    story, garbler, honest = town_with_a_liar(seed, kind)
    random, liar, asked = story.random, story.devices["liar"], []

    def lie(router):
        router.overlay.endpoint.encode = lambda message: msgspec.msgpack.encode(
            garbler.altered(message) if random.random() < 0.4 else message
        )
        for link in list(router.overlay.neighbours.values()):
            message = garbler.message()
            if not isinstance(message, m.Goodbye | m.Release) or random.random() < 0.05:
                random.choice([link.cast, link.send])(message)

    def ask(router):
        context = random.choice(ROADS) + random.choice([0, 0, 1])
        waits_s, asked_s = [], story.now
        asked.append(waits_s)

        def done(_):
            waits_s.append(story.now - asked_s)

        router.ask(random.getrandbits(63), context, 0.4, 8, done, random.random() < 0.2)

    for step in range(400):
        story.network.call(liar, lie)
        story.network.call(story.devices[random.choice(honest)], ask)
        story.run(0.05)
        if step % 100 == 99:
            story.start("liar")
    story.kill("liar")
    story.run(20)
    assert all(len(waits_s) == 1 and waits_s[0] < 0.401 for waits_s in asked)
    assert not any(story.status(name).gauges["pending_queries"] for name in honest)


def unreadable(garbler, random):
    """Casts that are random, cut short or damaged, and packets of no known kind."""
    union = m.Query
    for kind in KINDS:
        union |= kind
    decode = msgspec.msgpack.Decoder(list[union]).decode
    yield from (b"", b"\x01\x00", b"\x02\x00", b"\x03", b"\x01\xff\xff\xff\xff\x00\x00")
    yield from (b"\x00" + b"\x91" * 1100, b"\x00\xdd\xff\xff\xff\xff", b"\x00\x91\x92\x07\xa1\xff")
    for _ in range(1000):
        body = bytearray(msgspec.msgpack.encode(garbler.message())[:1100])
        body[random.randrange(len(body))] = random.randrange(256)
        for cast in body, body[: random.randrange(len(body))], random.randbytes(len(body)):
            try:
                decode(b"\x91" + cast)
            except (msgspec.DecodeError, UnicodeError):
                yield b"\x00\x91" + cast


@pytest.mark.parametrize(("victim", "sender"), [("f0", "p0"), ("p0", "f0")])
def test_undecodable_input_changes_only_a_counter(victim, sender):
    story = town(fog=2, phones=3)
    device, before = story.devices[victim], story.status(victim)
    link, entries = device.router.overlay.neighbours[sender], device.router.entries()
    link.session = None  # so that any reply raises
    story.on_sent = lambda *sent: pytest.fail(f"it sent {sent}")
    payloads = list(unreadable(Garbler(story), story.random))
    for payload in payloads:
        link.receive(payload)
    before.counters["malformed"] += len(payloads)
    assert story.status(victim) == before and device.router.entries() == entries


@pytest.mark.parametrize("host", ["cafe.de", "1..2", "10.0.0.1\n", "1.2.3", "", "f" * 40 + ".be"])
def test_a_peer_cannot_name_a_host_that_a_resolver_would_be_asked_about(host):
    assert not decodes(m.Hello(200, (host, 7000), False, None, None))


@pytest.mark.parametrize("host", ["10.0.0.1", "::1", "2001:db8::7", "::ffff:10.0.0.1"])
def test_a_peer_may_name_any_numeric_address(host):
    assert decodes(m.Hello(200, (host, 7000), False, None, None))


@pytest.mark.parametrize(
    "field", ["seconds", "low_s", "high_s", "confidence", "variance", "entropy"]
)
@pytest.mark.parametrize("value", [nan, inf])
def test_an_answer_that_json_cannot_carry_never_reaches_an_app(field, value):
    sound = Estimate(60.0, 45.0, 80.0, 0.8, 12, 0.05, -1.0)
    unsound = msgspec.structs.replace(sound, **{field: value})
    assert decodes(m.Reply(1, 0, Answer("ann", 1, sound), None))
    assert not decodes(m.Reply(1, 0, ("ann", 1, unsound), None))


def test_one_message_cannot_start_a_flood_of_dials():
    card = m.Card("f", 0, ("10.0.0.1", 7000), 200, "fog", 0, (0, 0), (0, 0))
    assert decodes(m.Found(1, [card] * 12, m.Confidences.of(())))
    assert not decodes(m.Found(1, [card] * 1000, m.Confidences.of(())))
