"""A keeper makes the replies of the zones that it lends, and sends each borrower what has changed.

A borrower is sent nothing while much is still to go to it. So a slow one is sent less.
"""

from heapq import nlargest
from math import inf
from typing import Final

from hivewise.model.context import is_coarse, split
from hivewise.routing.copies.holding import Key
from hivewise.routing.copies.messages import Copy, Ready, WantCopy, ZoneCopy
from hivewise.routing.copies.renewing import Renewing, Watched
from hivewise.routing.greetings import in_ms
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.present_times import Timing
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.table import Held, Table
from hivewise.routing.interface import Host
from hivewise.routing.params import LEASE_S, PRESENT_S
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rule import Hearing

_CONTEXTS: Final = 512
"""A copy has so many of a zone's best known contexts, and so many others that have been asked."""
_TIERS: Final = 12, 6, 3, 2
"""Contexts with so many experts draw most of the questions, so every zone's are sent first."""
_BATCH: Final = 800
"""About so many replies are made in one tick, and a quarter of that is sent in one message."""
_RANKED: Final = 4000
"""Offers that one making may rank. The other contexts are left out until the next."""
_BACKLOG_BYTES: Final = 30_000
_BEAT_S: Final = 0.2
"""The least time between two messages to a borrower, or two makings of a zone's replies."""
_REMAKE_S: Final = 3.0
"""They are made anew this often even if no record changes, since opinions age."""
_VOICES: Final = 6
"""A context is lent once the live experts among so many of its best have been asked."""


class Borrower:
    def __init__(self, run: int) -> None:
        self.run, self.demand = run, 0
        self.has: dict[int, tuple[_Lent, int, int]] = {}
        """For each zone, the last change that it was sent, and how many tiers."""
        self.heard_at = self.sent_at = -inf
        self.ahead_s = 0.0
        """Its clock is at least this far ahead."""


class _Lent:
    def __init__(self, table: Table) -> None:
        self.table = table
        self.replies: dict[Key, tuple[int, int, Ready]] = {}
        """Each after the number of the change that made it, and its tier."""
        self.asked_for: dict[Key, None] = {}
        self.experts: dict[Held, Watched] = {}
        self.changes = 0
        self.made_from: object = None
        self.made_in = -1, False
        """The table's generation, and whether it vouched."""
        self.made_at = self.stood_at = -inf
        self.asked: list[tuple[str, float]] = []
        """When the replies last stood, and when their live experts had then been asked."""


class Lending:
    def __init__(
        self, host: Host, hearing: Hearing, tables: Tables, consulting: Consulting,
        renewing: Renewing, timing: Timing,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._hearing, self._tables = host, host.agenda, hearing, tables
        self._consulting, self._renewing, self._timing = consulting, renewing, timing
        self.borrowers: dict[Neighbour, Borrower] = {}
        self._lent: dict[int, _Lent] = {}

    def on_want(self, link: Neighbour, want: WantCopy) -> None:
        borrower = self.borrowers.get(link)
        if borrower is None or borrower.run != want.run:
            borrower = self.borrowers[link] = Borrower(want.run)
            link.send(Copy(want.run, []))  # it may have copies that this hub has forgotten
        borrower.demand = want.demand
        stamp = min(max(want.stamp, -(1 << 49)), 1 << 49)  # so that times by it fit the wire
        borrower.heard_at, borrower.ahead_s = self._agenda.now, stamp / 1000 - self._agenda.now

    def add(self, zone: int, key: Key) -> None:
        """A question has come that a copy may have lacked."""
        lent = self._lent.get(zone)
        if lent is not None and key not in lent.replies and lent.table.has(key[0]):
            lent.asked_for[key], lent.made_from = None, None
            if len(lent.asked_for) > _CONTEXTS:
                del lent.asked_for[next(iter(lent.asked_for))]

    def tick(self, zones: list[int]) -> None:
        now, lent, room = self._agenda.now, dict[int, _Lent](), _BATCH
        for link, borrower in list(self.borrowers.items()):
            if not link.open or now > borrower.heard_at + PRESENT_S:
                del self.borrowers[link]
        for zone in zones if self.borrowers else ():
            table, old = self._tables.kept(zone), self._lent.get(zone)
            if table is not None and table.standing.is_whole(now):
                lent[zone] = old if old is not None and old.table is table else _Lent(table)
        self._lent = lent
        self._renewing.tick([one for each in lent.values() for one in each.experts.values()])
        for one in sorted(lent.values(), key=lambda one: one.made_at):
            stands = one.made_from == self._sources(one)
            if room > 0 and now >= one.made_at + (_REMAKE_S if stands else _BEAT_S):
                self._make(one)
                room, stands = room - len(one.replies), True
            if stands:
                one.stood_at = min(now, one.made_at + _REMAKE_S)
                one.asked = [(h.record.node, e.asked_at) for h, e in one.experts.items()]
        for link, borrower in self.borrowers.items():
            if link.backlog_bytes < _BACKLOG_BYTES and now >= borrower.sent_at + _BEAT_S:
                self._send(link, borrower)

    def _sources(self, lent: _Lent) -> object:
        now, table = self._agenda.now, lent.table
        table.go_by(self._host.calendar())
        experts = [
            (one.digest, one.pages, one.lost, one.leads > 0 and now < one.asked_at + LEASE_S)
            for one in lent.experts.values()
        ]
        return table.generation, table.standing.vouches(self._hearing, now), experts

    def _make(self, lent: _Lent) -> None:
        earlier, old = lent.experts, lent.replies
        asked = [context for context in lent.table.contexts() if not is_coarse(context)]
        best = nlargest(_CONTEXTS, asked, key=lent.table.offer_count)
        keys: dict[Key, None] = lent.asked_for | {(context, None): None for context in best}
        lent.experts, lent.changes = {}, lent.changes + 1
        for expert in earlier.values():
            expert.leads, expert.lent = 0, {}
        now, table, before = self._agenda.now, lent.table, lent.made_in
        lent.made_in = table.generation, table.standing.vouches(self._hearing, now)
        room, has_all = _RANKED, True
        for key in list(keys):
            if (work := table.work_to_rank(key[0])) <= room:
                room -= work
            else:
                del keys[key]
                has_all = False
        for key in [*keys, *[key for key in old if key not in keys]]:
            is_same = before == lent.made_in and key in keys and key in old and old[key][2].reply
            if is_same and all(offer.deposited for offer in table.ranking(key[0], now)):
                continue  # only live experts' answers age, and judging is most of the work
            segment, slot = split(key[0])
            ready = Ready(segment, slot, key[1])
            if key in keys and self._has_heard(lent, key[0], earlier):
                reply, pooled = self._consulting.ready(lent.table, key[0], key[1])
                reply.keeper, reply.age_ms = "", reply.age_ms * reply.deposited
                if reply.answer is not None:  # or the keeper has a nearby one to look for
                    behind = [] if self._host.observer is None else pooled
                    ready = Ready(
                        segment, slot, key[1], reply, [(a.node, a.version) for a in behind]
                    )
            if key in old and old[key][2] != ready:
                old[key] = lent.changes, old[key][1], ready
            elif key not in old and ready.reply is not None:
                offers = lent.table.offer_count(key[0])
                old[key] = lent.changes, sum([offers < least for least in _TIERS]), ready
        lent.made_at, lent.made_from = self._agenda.now, self._sources(lent) if has_all else None

    def _has_heard(self, lent: _Lent, context: int, earlier: dict[Held, Watched]) -> bool:
        """Whether the keeper would ask no live expert before it replied. It notes them all."""
        now, heard, led = self._agenda.now, True, False
        ranking = lent.table.ranking(context, now)
        for place, offer in enumerate(ranking):
            if offer.deposited:
                led = True
                continue
            held = offer.held
            one = lent.experts.get(held) or earlier.get(held) or Watched(context, offer)
            lent.experts[held], one.lent[context] = one, offer
            one.leads += 0 if led else len(ranking)
            asked_at = min(one.asked_at, offer.asked_at)
            heard &= place >= _VOICES or one.lost or asked_at > (-inf if led else now - LEASE_S)
            led |= not one.lost
        return heard

    def _send(self, link: Neighbour, borrower: Borrower) -> None:
        now, room, zones = self._agenda.now, _BATCH // 4, []
        had, borrower.has, ahead_s = borrower.has, {}, borrower.ahead_s
        for zone in sorted(self._lent, key=lambda zone: had[zone][2] if zone in had else 0):
            lent = self._lent[zone]
            source, since, tiers = had.get(zone, (lent, 0, 0))
            if source is not lent or not lent.changes or (room <= 0 and not since):
                continue
            more = room > 0 and tiers <= len(_TIERS)
            changes = [
                ready
                for change, tier, ready in (
                    lent.replies.values() if more or since < lent.changes else ()
                )
                if (tier < tiers and change > since) or (more and tier == tiers)
            ]
            fresh = [(node, at) for node, at in lent.asked if now < at + LEASE_S]
            asked = [(node, int((at + ahead_s) * 1000)) for node, at in fresh]
            watermark = int((lent.stood_at + ahead_s) * 1000)
            words = self._timing.zones.get(zone, {}).values()
            timed = [(one.node, int((one.asked_at + ahead_s) * 1000), one.roads) for one in words]
            zones.append(ZoneCopy(zone, watermark, True, changes, asked, timed))
            borrower.has[zone], room = (lent, lent.changes, tiers + more), room - len(changes)
        filled = all(tiers > len(_TIERS) for _, _, tiers in borrower.has.values())
        borrower.sent_at = now if filled else -inf
        link.send(Copy(borrower.run, zones, in_ms(self._host.settings.lease_s)))
