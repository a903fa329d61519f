"""Hivewise with one part taken out or changed, each as a few patches to the shipped routing.

A patch holds for its whole process, so every run needs a fresh one, on the build from source.
"""

from dataclasses import dataclass
from typing import Final

from hivewise.routing import next_hop as ways
from hivewise.routing import ring as line
from hivewise.routing.hub import relay as serving
from hivewise.routing.hub.home import advice
from hivewise.routing.hub.keeper import consulting
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.membership import volunteers
from hivewise.routing.interface import Host
from hivewise.routing.messages import Query
from hivewise.routing.neighbours import Links
from hivewise.routing.peer import Peer
from hivewise.routing.phone import home
from hivewise.routing.phone.asking import Asking, Question

Patch = tuple[object, str, object]

_choose, _linked, _hold = advice.Adviser.choose, Links.linked, Leases._hold
_send, _transmit, _on_reply = Question.send, Question._transmit, Asking.on_reply


def _nothing(*_):
    """Stands in for a method that is taken out."""


def _random_homes(self, weights, advise, budget, phone):
    return _choose(self, {}, advise, advice.HOMES, phone)


def _any_neighbour(self, zone):
    """No card says who keeps what, so every neighbour starts with the same estimate."""
    links = self._mesh.neighbours()
    return [ways.Way(link, ways.KEEPS - 0.001 * self._mesh._random.random()) for link in links]


def _copies(twice):
    def linked(self, link):
        _linked(self, link)
        link.twice = twice and (link.twice or link.rtt_s > 0.02)

    return ((Links, "linked", linked),)


_ASKED_AT: Final = {}


def _hold_one(self, fetch, told):
    _hold(self, fetch, told)
    for context in (fetch.context, *[segment << 8 | slot for segment, slot, *_ in told.beside]):
        _ASKED_AT[fetch.holding, context] = fetch.sent_at, self._agenda.now


def _fresh_alone(self, holding, query):
    asked_at, told_at = _ASKED_AT[holding, getattr(query, "target", query.context)]
    return self._agenda.now - asked_at < (1.0 if told_at >= query.began_at else self._lease_s)


def _pending_alone(self, holding, context):
    return next((f for f in self._by_expert.get(holding.expert, ()) if f.context == context), None)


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
        self.spare.cast(Query(self.id, self.context >> 8, self.context & 255, 100, 0))


def _on_either_reply(self, link, reply):
    question = self.pending.get(reply.id)
    if question and question.way and link is question.spare and reply.reason is None:
        question.way.link.calls -= 1
        question.unbroken = link.trusted and question.way.link.trusted
        question.visited.append(link.public(question.zone))
        self.finish(question, reply)
    else:
        _on_reply(self, link, reply)


def _keepers(count):
    return (line, "KEEPERS", count), (volunteers, "ENOUGH_HUBS", -(-count * 10 // 3))


VARIANTS: Final[dict[str, tuple[Patch, ...]]] = {
    "shipped": (),
    "random-homes": ((advice.Adviser, "choose", _random_homes),),
    # The two sides of a trade-off: an expert is asked through a home, or links to each keeper.
    "three-links": ((advice, "_CAPACITY_A_LINK", 1 << 40),),
    "all-links": ((advice, "_CAPACITY_A_LINK", 1), (advice, "EARNS_A_LINK", 1)),
    "summaries-alone": ((ways.Way, "learn", _nothing), (ways, "_LEAD", 0.0)),
    "feedback-alone": (
        (ways.Ways, "_from_cards", _any_neighbour),
        (home, "KEEPS", 1.0),
        (home, "HOP", 0.0),
    ),
    "keepers-3": _keepers(3),
    "keepers-4": _keepers(4),
    "keepers-5": _keepers(5),
    "context-leases": (
        (Leases, "_hold", _hold_one),
        (Leases, "pending", _pending_alone),
        (consulting.Consulting, "_fresh", _fresh_alone),
        (consulting, "_RENEW_FROM", 2.0),
    ),
    "no-asking-ahead": ((consulting, "_RENEW_FROM", 2.0),),
    "no-repeats-at-homes": ((serving, "_Repeat", _nothing),),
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
