"""Which hubs an operator may restart together. journal/rollout.md has the measurements.

A restarted keeper catches up from a fellow keeper that kept running. So no batch holds two keepers
of one zone. The hubs outside a batch should also be a supermajority, or idle phones wake up.

Batches cannot help with a map that was not built after the last: all label while any two differ.
"""

from collections import defaultdict
from collections.abc import Collection
from typing import Final, NamedTuple

from hivewise.api.errors import BadRequest
from hivewise.model.citymap import CityMap
from hivewise.pki.hublist import HubList
from hivewise.routing.labels import is_quorum, is_supermajority
from hivewise.routing.params import GRACE_S, TRUST_S, UNAIDED_S
from hivewise.routing.ring import Ring, Seating, seats_in

OFF_S: Final = GRACE_S
"""How long each hub should stay stopped. A shorter absence is not counted as a break, so when many
hubs have one together, all the others label instead."""
PAUSE_S: Final = TRUST_S + GRACE_S
"""From when a batch is running again until it vouches, and so until the next may begin."""
AFRESH_S: Final = UNAIDED_S + GRACE_S
"""The same for hubs that have nobody to catch up from."""
BATCHES: Final = 10
"""Fewer would label more answers at a time, and more would take longer."""
MOST_BATCHES: Final = 20
"""These still fit in an hour, with 40 s for each to restart."""


class Plan(NamedTuple):
    batches: list[list[str]]
    wait_s: float
    """After each batch is running again."""
    supermajority: bool
    """Whether the hubs that stay up are one, during every batch."""
    vouches: bool
    """Whether they also go on vouching."""


def plan_new_map(old: CityMap, new: CityMap, hubs: HubList, down: Collection[str] = ()) -> Plan:
    restart = plan_restart(old, hubs, down)
    if old.digest in new.lineage:
        return restart
    everyone = sorted(name for batch in restart.batches for name in batch)
    return Plan([everyone], AFRESH_S, supermajority=False, vouches=False)


def plan_restart(city: CityMap, hubs: HubList, down: Collection[str] = ()) -> Plan:
    """Every listed hub but those that are `down`. The same input gives the same batches."""
    seating = Seating(hubs)
    if strangers := sorted(set(down) - seating.seat_of.keys()):
        raise BadRequest(f"not on the list of hubs: {' '.join(strangers)}")
    up = seating.listed & ~sum([1 << seating.seat_of[name] for name in set(down)])
    if not up:
        raise BadRequest("no listed hub is left to restart")
    ring, fellows = Ring(city, seating, up), defaultdict[int, int](int)
    for keepers in map(ring.keepers, city.zones):
        for seat in keepers:
            fellows[seat] |= sum([1 << keeper for keeper in keepers])

    def deal(count: int) -> list[int]:
        batches = [0] * count
        for seat in (seat for seat in seating.order if up >> seat & 1):
            *_, best = min(
                (
                    bool(batch & fellows[seat]),
                    not is_supermajority(up & ~batch & ~(1 << seat), seating.lists),
                    batch.bit_count(),
                    number,
                )
                for number, batch in enumerate(batches)
            )
            batches[best] |= 1 << seat
        return [batch for batch in batches if batch]

    def plan(batches: list[int]) -> Plan:
        quorum = all(is_quorum(up & ~batch, seating.lists) for batch in batches)
        return Plan(
            [sorted(seating.names[seat] for seat in seats_in(batch)) for batch in batches],
            PAUSE_S if quorum else AFRESH_S,
            all(is_supermajority(up & ~batch, seating.lists) for batch in batches),
            quorum,
        )

    usual = plan(deal(BATCHES))
    smaller = usual if usual.supermajority else plan(deal(MOST_BATCHES))
    return smaller if smaller.supermajority else usual
