"""Hivewise with one part taken out, each as a few patches to the shipped routing.

A patch holds for its whole process, so every run needs a fresh one, on the build from source.
"""

from dataclasses import dataclass
from typing import Final

from hivewise.routing.copies.recruiting import Recruiting
from hivewise.routing.hub.answer.cache import Cache
from hivewise.routing.hub.entry.home_advice import Advice
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.peer import Peer
from hivewise.routing.rpc import calls
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.tries import Budget

Patch = tuple[object, str, object]

_homes, _cost = Advice.homes, Ways._cost


def _nothing(*_):
    """Stands in for a method that is taken out."""


def _homes_by_luck(advice, phone, known, *more):
    return _homes(advice, phone, [], *more)


def _cost_at_usual_delay(ways, seat, zone):
    if (link := ways.link_to(seat)) is None:
        return _cost(ways, seat, zone)
    learned_s, link.rtt_s = link.rtt_s, link.usual_rtt_s
    cost, link.rtt_s = _cost(ways, seat, zone), learned_s
    return cost


LESSONS: Final[dict[str, tuple[Patch, ...]]] = {
    # A link is used until it has been silent for so long that its hub counts as absent.
    "silence": (
        (Neighbour, "usable", property(lambda link: link.open and link.silent_s < PRESENT_S)),
        (Neighbour, "unheard_s", 0.0),
        (Membership, "is_late", lambda members, seat: False),
    ),
    "loss": ((calls, "_LEARNING", 0.0),),
    "delay": ((Ways, "_cost", _cost_at_usual_delay),),
    "load": ((Neighbour, "told_load", _nothing),),
}
"""What replies teach about the next hop, and how to take each out."""

VARIANTS: Final[dict[str, tuple[Patch, ...]]] = {
    "shipped": (),
    "random-homes": ((Advice, "homes", _homes_by_luck),),
    "stale-summaries": ((Peer, "published", _nothing),),
    **{f"no-{lesson}": patches for lesson, patches in LESSONS.items()},
    "no-feedback": tuple(patch for patches in LESSONS.values() for patch in patches),
    "one-try": ((Budget, "earn", _nothing),),
    "no-copies": ((Cache, "keep_at_entry", _nothing), (Recruiting, "_appoint", _nothing)),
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
