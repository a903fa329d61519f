"""Hivewise with one part taken out or changed, each as a few patches to the shipped routing.

A patch holds for its whole process, so every run needs a fresh one, on the build from source.
"""

from dataclasses import dataclass
from typing import Final

from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.routing import next_hop, ring
from hivewise.routing.calls import thousandths
from hivewise.routing.greetings import Query
from hivewise.routing.hub import relay
from hivewise.routing.hub.home import advice
from hivewise.routing.hub.keeper import consulting
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.packing import unpack
from hivewise.routing.params import LEASE_S, PRESENT_S
from hivewise.routing.peer import Peer
from hivewise.routing.phone import asking
from hivewise.routing.phone.asking import Asking, Question

Patch = tuple[object, str, object]
_LESSONS: Final = "silence", "loss", "delay", "load"

_choose, _linked, _cost = advice.Adviser.choose, Links.linked, Neighbour.cost
_hold, _keep = Leases._hold, Leases._keep
_send, _transmit, _on_reply = Question.send, Question._transmit, Asking.on_reply


def _nothing(*_):
    """Stands in for a method that is taken out."""


def _random_homes(self, weights, advise, budget, phone):
    return _choose(self, {}, advise, advice.HOMES, phone)


def _publish_in_silence(self, contexts):
    """Its answers change, and its leases end, but its offers stay those that it started with."""
    summary, zone_of = self.summary, self._host.city.zone_of
    for zone in {zone_of.get(context >> SLOT_BITS) for context in contexts} & summary.stamps.keys():
        summary.stamps[zone] += 1


_OFFERED: Final = {}
"""By each held answer's identity: the answer, which keeps that unique, and its expert's offer."""


def _keep_at_its_offer(self, holding, context, answer):
    _keep(self, holding, context, answer)
    if answer is not None and (offered := unpack(holding.offers).get(context)):
        _OFFERED[id(answer)] = answer, offered


def _as_offered(answer):
    return _OFFERED[id(answer)][1] if id(answer) in _OFFERED else thousandths(answer)


def _without(*lessons):
    """The score for the next hop, less some of what replies teach it."""

    def cost(link):
        learned = link.fault, link.rtt_s, link.late, link.suspect_since
        if "loss" in lessons:
            link.fault = 0.0
        if "delay" in lessons:
            link.rtt_s = link.usual_rtt_s
        if "silence" in lessons:
            link.late, link.suspect_since = False, None if link.usable else link.suspect_since
        blind = _cost(link)
        link.fault, link.rtt_s, link.late, link.suspect_since = learned
        return blind

    patches = [(Neighbour, "cost", cost)]
    if "silence" in lessons:  # until a link has been silent for so long that state would move
        usable = property(lambda link: link.open and link.silent_s < PRESENT_S)
        patches += [(Neighbour, "usable", usable), (Mesh, "is_late", lambda mesh, seat: False)]
    if "load" in lessons:
        patches += [(module, "load_of", lambda link, now: 0) for module in (next_hop, asking)]
    return tuple(patches)


def _copies(twice):
    def linked(self, link):
        _linked(self, link)
        link.twice = twice and (link.twice or link.rtt_s > 0.02)

    return ((Links, "linked", linked),)


_ASKED_AT: Final = {}


def _hold_one(self, fetch, reply):
    _hold(self, fetch, reply)
    for context in (
        fetch.context,
        *[segment << SLOT_BITS | slot for segment, slot, *_ in reply.beside],
    ):
        _ASKED_AT[fetch.holding, context] = fetch.sent_at, self._agenda.now


def _fresh_alone(self, holding, query):
    asked_at, answered_at = _ASKED_AT[holding, getattr(query, "target", query.context)]
    lease_s = LEASE_S if answered_at >= query.began_at else self._lease_s
    return holding.asked_beside != query.id and self._agenda.now - asked_at < lease_s


def _pending_alone(self, holding, context, call=None):
    fetches = [f for f in self._by_expert.get(holding.expert, ()) if f.context == context]
    return next((f for f in fetches if not (call and f.opinion and f.starter is call)), None)


def _send_reserving(self, way):
    """A second home is named as visited, so that the first cannot pass the query to it."""
    spares = [h.link for h in self.asking._homes.all if h.link is not way.link and h.link.usable]
    self.spare = spares[0] if spares and not self.ways and self.hops_left > 2 else None
    if self.spare is not None:
        self.visited.append(self.spare.public(self.zone))
        self.handed, self.hops_left = self.handed + 1, self.hops_left - 1
    _send(self, way)


def _transmit_hedging(self, way):
    _transmit(self, way)
    if self.tries == 2 and self.spare is not None:  # with no hops, or it might reach the first
        segment, slot = self.context >> SLOT_BITS, self.context & SLOT_MASK
        self.spare.cast(Query(self.id, segment, slot, 100, 0, salt=self.salt))


def _on_either_reply(self, link, reply):
    question = self.pending.get(reply.id)
    if question and question.way and link is question.spare and reply.reason is None:
        question.way.link.calls -= 1
        question.unbroken = link.trusted and question.way.link.trusted
        question.visited.append(link.public(question.zone))
        self.finish(question, reply)
    else:
        _on_reply(self, link, reply)


VARIANTS: Final[dict[str, tuple[Patch, ...]]] = {
    "shipped": (),
    "random-homes": ((advice.Adviser, "choose", _random_homes),),
    # The two sides of a trade-off: an expert is asked through a home, or links to each keeper.
    "three-links": ((advice, "_CAPACITY_A_LINK", 1 << 40),),
    "all-links": ((advice, "_CAPACITY_A_LINK", 1), (advice, "EARNS_A_LINK", 1)),
    "stale-summaries": ((Peer, "published", _publish_in_silence),),
    "no-corrections": (
        (Leases, "_keep", _keep_at_its_offer),
        (consulting, "thousandths", _as_offered),
    ),
    **{f"no-{lesson}": _without(lesson) for lesson in _LESSONS},
    "no-feedback": _without(*_LESSONS),
    "keepers-3": ((ring, "KEEPERS", 3),),
    "keepers-5": ((ring, "KEEPERS", 5),),
    "context-leases": (
        (Leases, "_hold", _hold_one),
        (Leases, "pending", _pending_alone),
        (consulting.Consulting, "_fresh", _fresh_alone),
        (consulting, "_RENEW_FROM", 2.0),
    ),
    "no-asking-ahead": ((consulting, "_RENEW_FROM", 2.0),),
    "no-repeats-at-homes": ((relay, "_Repeat", _nothing),),
    "no-opinions": ((consulting, "OPINIONS", 0),),
    "always-twice": _copies(True),
    "never-twice": _copies(False),
    "second-home": (
        (Question, "send", _send_reserving),
        (Question, "_transmit", _transmit_hedging),
        (Asking, "on_reply", _on_either_reply),
    ),
}


@dataclass(frozen=True)
class Ablated:
    """A router factory that can be sent to real nodes."""

    names: tuple[str, ...]

    def __call__(self, host: Host) -> Peer:
        for name in self.names:
            for patch in VARIANTS[name]:
                setattr(*patch)
        return Peer(host)
