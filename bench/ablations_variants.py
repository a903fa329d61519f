"""Hivewise with one part taken out, each as a few patches to the shipped routing.

A patch holds for its whole process, so every run needs a fresh one, on the build from source.
"""

from dataclasses import dataclass
from random import Random
from typing import Final

from hivewise.routing.copies.recruiting import Recruiting
from hivewise.routing.hub.answer.cache import Cache
from hivewise.routing.hub.entry.home_advice import Advice
from hivewise.routing.hub.entry.shortcuts import Shortcuts
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.placement import next_hop
from hivewise.routing.interface import Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.peer import Peer
from hivewise.routing.phone import first_hop
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rpc import calls
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.tries import Budget

Patch = tuple[object, str, object]

_homes = Advice.homes
_SKEW: Final = 1.3


def _nothing(*_):
    """Stands in for a method that is taken out."""


def _homes_by_luck(advice, phone, known, *more):
    return _homes(advice, phone, [], *more)


def _overdue_s(link):
    return max(link.unheard_s - 2 * link.rtt_s, 0.0)


def _skewed_homes(advice, phone, known):
    """A power law over the boxes, by which the top 1% of nodes hold over 30% of the links."""
    boxes = sorted(item for item in advice._members.directory.items() if item[0] >= FIRST_LISTED)
    odds = [(rank + 1) ** -_SKEW for rank in range(len(boxes))]
    return [(seat, box.address) for seat, box in Random(phone).choices(boxes, odds)]


_unskewed: list[object] = []


def skew_homes(on: bool) -> None:
    """While a city settles. Its own advice would never let it get so far."""
    if on:
        _unskewed.append(Advice.homes)
        Advice.homes = _skewed_homes
    elif _unskewed:
        Advice.homes = _unskewed.pop()


LESSONS: Final[dict[str, tuple[Patch, ...]]] = {
    # A link is used until it has been silent for so long that its hub counts as absent.
    "silence": (
        (Neighbour, "usable", property(lambda link: link.open and link.silent_s < PRESENT_S)),
        (Neighbour, "unheard_s", 0.0),
        (Membership, "is_late", lambda members, seat: False),
    ),
    "loss": ((calls, "_LEARNING", 0.0),),
    "delay": ((Neighbour, "delay_s", property(_overdue_s)),),
    "confidence": ((next_hop, "learn", _nothing), (first_hop, "learn", _nothing)),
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
    "no-shortcuts": ((Shortcuts, "on_relayed", _nothing),),
    "no-handover": ((Advice, "is_due", _nothing),),
    "no-volunteers": ((Recruiting, "_appoint", _nothing),),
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
