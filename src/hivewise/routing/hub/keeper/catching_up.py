"""A new keeper gets its live offers from their agents. From an older keeper it gets what they no
longer hold: the offers of experts that were lost, and the cut-offs that have fallen.
"""

from itertools import islice
from math import inf
from typing import Final

from hivewise.model.context import SLOT_BITS
from hivewise.routing import messages as m
from hivewise.routing.hub.keeper.keeper import Keeper, Zone
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.packing import unpack_ranks
from hivewise.routing.params import FULL_MESH, KEEPERS, REFRESH_S, RETRY_S, SPREAD_S, UNAIDED_S
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import FIRST_LISTED, IN_CHARGE

_ZONES: Final = 128
"""Asked for at once."""


class CatchingUp:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths, keeper: Keeper) -> None:
        self._agenda, self._host = host.agenda, host
        self._mesh, self._paths, self._keeper = mesh, paths, keeper
        self._handed: set[tuple[int, int]] = set()
        """To whom and which zone, since the last tick. A handover costs far more than a request."""
        self._settled_at = host.agenda.now + REFRESH_S
        """A far agent may not notice a quick restart until then."""
        self._given: set[int] = set()
        """The zones that were handed to it before then."""

    def tick(self) -> None:
        self._handed.clear()
        now, mesh, trust = self._agenda.now, self._mesh, self._mesh.trust
        unsure, wanted, room = self._keeper.unsure, dict[int, list[tuple[int, int, int]]](), _ZONES
        # Before `init`, and in a network's first minutes, nobody has anything to hand over.
        if self._agenda.behind or not (mesh.age.initialised or any(p.steady for p in mesh.peers)):
            room = 0
        useful_at = max(now, trust.steady_at() + SPREAD_S)
        for number, zone in list(unsure.items()):
            tenure = zone.tenure
            # The list's number falls if the authority that signed it is dropped.
            zone.list_number = min(zone.list_number, mesh.directory.seating.number)
            tenure.agree(now, mesh.agreed_list, zone.list_number, trust.has_quorum)
            sure_at = tenure.sure_at(trust.born_at)
            if now >= sure_at:
                del unsure[number]
            elif room and now >= zone.catch_up_at and sure_at > useful_at:
                giver = self._next_giver(number, zone) if tenure.may_catch_up(now) else -1
                if giver >= 0:
                    times = _ms(now - tenure.since), _ms(sure_at - now)
                    wanted.setdefault(giver, []).append((number, *times))
                    room -= 1
        restarted = now < self._settled_at and mesh.directory.seating.count > FULL_MESH
        for giver, zones in wanted.items():
            blank = [number for number, _, _ in zones if restarted and number not in self._given]
            self._paths.send(giver, m.CatchUp(zones, blank, revision_of(self._host.city)))

    def _next_giver(self, number: int, zone: Zone) -> int:
        """Its fellows in turn, and then those next to them, which may just have handed it on."""
        mesh = self._mesh
        near = list(islice(mesh.ring.nearest(number), 3 * KEEPERS))
        seats = [*mesh.ring.keepers(number), *near]
        seats += [seat - FIRST_LISTED for seat in near if seat - FIRST_LISTED < IN_CHARGE]
        givers = [s for s in dict.fromkeys(seats) if s != mesh.seat and mesh.is_present(s)]
        rounds, turn = divmod(zone.tries, len(givers) or 1)
        pause_s = min(SPREAD_S * 2 ** min(rounds, 4), REFRESH_S)
        zone.catch_up_at = self._agenda.now + (RETRY_S / 2 if turn + 1 < len(givers) else pause_s)
        zone.tries += 1
        return givers[turn] if givers else -1

    def on_catch_up(self, origin: int, catch_up: m.CatchUp) -> None:
        now, keeper, trust = self._agenda.now, self._keeper, self._mesh.trust
        if catch_up.revision < revision_of(self._host.city):
            return
        self._mesh.catch_up_with_clock()
        blank = catch_up.blank[:_ZONES] if now >= self._settled_at else []
        for number, kept_ms, unsure_ms in catch_up.zones[:_ZONES]:
            zone = keeper.zones.get(number) or keeper.others.get(number)
            if (
                zone is not None
                and trust.may_hand_over(now)
                and (origin, number) not in self._handed
            ):
                vouches_at = zone.tenure.hand_over(trust, now - kept_ms / 1000)
                sooner = vouches_at < now + unsure_ms / 1000 - SPREAD_S or vouches_at <= now
                if sooner or (number in blank and vouches_at < inf):
                    self._handed.add((origin, number))
                    self._paths.send(origin, self.handover(number, zone, vouches_at))

    def handover(self, number: int, zone: Zone, vouches_at: float) -> m.Handover:
        now, table = self._agenda.now, self._keeper.table
        reports = [held.report(number, held.offers, now) for held in zone.holdings.values()]
        cut_offs = [
            (context, cut_off)
            for context in table.with_fallen_cut_offs(zone.holdings.values())
            if self._host.city.zone_of.get(context >> SLOT_BITS) == number
            and (cut_off := table.rows[context].fallen_cut_off(now))
        ]
        standing = zone.cut_offs.since(0)[1]
        handover = m.Handover(number, _ms(vouches_at - now), reports, m.pack(cut_offs), standing)
        lately = sorted(self._mesh.new_roads.until.items())[: m.MAX_LINEAGE]
        handover.revisions = [(revision, _ms(until - now)) for revision, until in lately]
        return handover

    def on_handover(self, origin: int, handover: m.Handover) -> None:
        now, keeper = self._agenda.now, self._keeper
        if (zone := keeper.unsure.get(handover.zone)) is not None:
            keeper.take(handover.reports)
            for revision, left_ms in handover.revisions:
                self._mesh.new_roads.note(revision, now + min(left_ms / 1000, UNAIDED_S))
                self._mesh.oldest_revision = min(self._mesh.oldest_revision, revision)
            if now < self._settled_at:
                self._given.add(handover.zone)
            for context, cut_off in m.unpack(handover.cut_offs).items():
                keeper.table.remember_cut_off(context, cut_off, now)
            for context, rank in unpack_ranks(handover.standing).items():
                if (row := keeper.table.rows.get(context)) is not None:
                    row.level = rank  # it may have been full before this keeper saw it
            zone.tenure.catch_up(
                now + handover.unsure_ms / 1000, self._mesh.trust, 1 << origin, now
            )


def _ms(seconds: float) -> int:
    return int(min(max(seconds, 0.0), 10 * UNAIDED_S) * 1000)
