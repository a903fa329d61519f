"""Which hubs an operator may restart together. journal/rollout.md has the measurements.

A restarted keeper labels for two minutes, and questions go to a fellow keeper that kept running. So
batches part the keepers of each zone. The hubs outside a batch should also be two thirds of the
list, or phones get no receipts meanwhile.

Batches cannot help with a map that has no edition, since boxes that differ refuse each other.
"""

from collections import defaultdict
from collections.abc import Collection
from typing import Final, NamedTuple

from hivewise.api.errors import BadRequest
from hivewise.model.citymap import CityMap
from hivewise.pki.hublist import HubList
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.ring import Seating, seats_in
from hivewise.routing.rule import has_a_third, has_two_thirds

PAUSE_S: Final = TRUST_S + GRACE_S
"""From when a batch is running again until it vouches, and so until the next may begin."""
BATCHES: Final = 10
"""Fewer would label more answers at a time, and more would take longer."""
MOST_BATCHES: Final = 20
"""These still fit in an hour, with 40 s for each to restart."""


class Plan(NamedTuple):
    batches: list[list[str]]
    wait_s: float
    """After each batch is running again."""
    supermajority: bool
    """Whether the hubs that stay up are two thirds, during every batch."""
    vouches: bool
    """Whether they also go on vouching."""


def plan_new_map(old: CityMap, new: CityMap, hubs: HubList, down: Collection[str] = ()) -> Plan:
    restart = plan_restart(old, hubs, down)
    if old.digest == new.digest:
        return restart
    everyone = sorted(name for batch in restart.batches for name in batch)
    return Plan([everyone], PAUSE_S, supermajority=False, vouches=False)


def plan_restart(city: CityMap, hubs: HubList, down: Collection[str] = ()) -> Plan:
    """Every listed hub but those that are `down`. The same input gives the same batches."""
    seating = Seating(hubs)
    if strangers := sorted(set(down) - seating.seat_of.keys()):
        raise BadRequest(f"not on the list of hubs: {' '.join(strangers)}")
    up = seating.listed & ~sum([1 << seating.seat_of[name] for name in set(down)])
    if not up:
        raise BadRequest("no listed hub is left to restart")
    fellows = defaultdict[int, int](int)
    for zone in city.zones:
        keepers = seating.keepers(city.place_of[zone], seating.listed)
        for seat in keepers:
            fellows[seat] |= sum([1 << keeper for keeper in keepers])

    def deal(count: int) -> list[int]:
        batches = [0] * count
        for seat in (seat for seat in seating.order if up >> seat & 1):
            *_, best = min(
                (
                    bool(batch & fellows[seat]),
                    not has_two_thirds(up & ~batch & ~(1 << seat), seating.lists),
                    batch.bit_count(),
                    number,
                )
                for number, batch in enumerate(batches)
            )
            batches[best] |= 1 << seat
        return [batch for batch in batches if batch]

    def plan(batches: list[int]) -> Plan:
        quorum = all(has_a_third(up & ~batch, seating.lists) for batch in batches)
        return Plan(
            [sorted(seating.names[seat] for seat in seats_in(batch)) for batch in batches],
            PAUSE_S,
            all(has_two_thirds(up & ~batch, seating.lists) for batch in batches),
            quorum,
        )

    def parts_keepers(batches: list[int]) -> bool:
        return all(
            one & fellows[seat] in (0, 1 << seat) for one in batches for seat in seats_in(one)
        )

    dealt = map(deal, range(BATCHES, MOST_BATCHES))
    usual = plan(next((one for one in dealt if parts_keepers(one)), []) or deal(MOST_BATCHES))
    smaller = usual if usual.supermajority else plan(deal(MOST_BATCHES))
    return smaller if smaller.supermajority else usual
