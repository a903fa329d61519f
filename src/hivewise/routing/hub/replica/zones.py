"""A keeper's tables: which zones it has, and how each of them stands.

changes.py                  the records that enter and leave them
sync.py                     how fellow keepers pull each other's changes
recovery.py, handover.py    tables that it has yet to have whole, and those it no longer keeps
origins.py                  whose tables each may merge
"""

import logging
from collections.abc import Callable, Iterator
from functools import partial, reduce
from itertools import islice
from math import inf
from operator import or_
from typing import Final

from hivewise.model.context import SLOT_MASK, SLOTS, Context
from hivewise.routing import saved
from hivewise.routing.clock import AGREED_S
from hivewise.routing.greetings import Range, encode
from hivewise.routing.hub.membership.remarks import Remarks
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import COMPARED
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.replica.causes import CAUSES
from hivewise.routing.hub.replica.changes import Filing
from hivewise.routing.hub.replica.handover import Handover
from hivewise.routing.hub.replica.origins import Origins
from hivewise.routing.hub.replica.recovery import Past
from hivewise.routing.hub.storage.disk import Disk
from hivewise.routing.hub.storage.table import Held, Rankings, Table
from hivewise.routing.interface import Host
from hivewise.routing.messages import Record
from hivewise.routing.origin import Origin
from hivewise.routing.params import GRACE_S, PRESENT_S, TRUST_S
from hivewise.routing.records import LIVE_S
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import EVERYTHING, NOTHING, seats_in
from hivewise.routing.rule import Hearing, Spell, Standing, has_a_third, has_two_thirds

_STUCK_S: Final = 30.0
"""A table that is not whole so long after its fellows had more to give needs missing disks."""
_CALM_S: Final = 5.0
"""While every table is whole, they are gone over only this often."""
_MOST_NAMED: Final = 5
_MOST_SEEN: Final = 150
"""Hubs that are looked at to find those to name, since every status does so."""
_log = logging.getLogger(__name__)


class Tables:
    def __init__(
        self, host: Host, members: Membership, remarks: Remarks, keepers: Keepers, hearing: Hearing,
        shelved: dict[bytes, bytes],
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._members = host, host.agenda, members
        self._remarks = remarks
        self._keepers, self._hearing = keepers, hearing
        self.all: dict[int, Table] = {}
        self.unsure: list[Table] = []
        """Those that it keeps, and that were not whole at the last review."""
        self._unsure_written = self._unsure_saved = 0
        """How many those were by its latest write, and by the latest that the disk has taken."""
        self.leaving: list[Table] = []
        """Those that it no longer keeps."""
        self.fellows: set[int] = set()
        self.heirs: set[int] = set()
        self.others: set[int] = set()
        """Those that it hands zones to, and the same with the former keepers that it needs."""
        self.range: Range = NOTHING
        self.filled_at = self.compared_at = self.drained_at = -inf
        """When it last had more to read or fetch, more to read or compare, and an heir had that."""
        self.gave_up_at = -inf
        """What it asked for before then may be what it has given up since."""
        self.on_gain: Callable[[], None] = lambda: None
        self._rankings = Rankings()
        self._disk = disk = Disk(host, shelved)
        self.past = Past(host, members, remarks, keepers, hearing, disk, shelved)
        self.filing = Filing(host, disk, self.past, self.all, self._table_for)
        self.origins = Origins(
            host.agenda, hearing, disk.clock, self.past, self.filing, self._pull_anew
        )
        self.handover = Handover(host, members, keepers)
        self.writing, self.clock, self.seals = disk.writing, disk.clock, self.filing.seals
        self.is_loaded = False
        self._settled = disk.clock.settled
        self._dropping: set[Table] = set()
        self._announced, self._today = (0, False), host.today()
        self._go_over_at, self._maps_agreed_at = -inf, host.agenda.now
        self._calm_in: Spell | None = None
        self._list_number, self._gone_over_by = members.seating.number, 0
        self._map, self.mapped_at = host.city.digest, -inf
        self._started_at, self._logged = host.agenda.now, dict[str, str]()

    def _pull_anew(self) -> None:
        self.on_gain()

    # Which zones

    def place(self) -> None:
        """After a change in the list, the map, or who is present."""
        if self._host.city.digest != self._map:
            self._map, self.mapped_at = self._host.city.digest, self._agenda.now
        keepers, zones = self._keepers, self._keepers.own_zones()
        number, own = self._members.seating.number, set(zones)
        for zone, table in self.all.items():
            if table.left_at == inf and (zone not in own or number != self._list_number):
                self._leave_unless_kept(table, zone in own)
        changed_at, mapped = max(self._members.seating.changes, default=0), self._host.city.place_of
        for zone, table in self.all.items() if number != self._list_number else ():
            # Only these are placed again, since that is dear.
            is_recent = table.standing.sound_until >= changed_at and zone in mapped
            if not (is_recent and self._members.seat in keepers.formers(zone)):
                table.standing.release()
        self.fellows = {seat for zone in zones for seat in keepers.of(zone)} - {self._members.seat}
        gained = [zone for zone in zones if self.kept(zone) is None]
        for zone in gained if number == self._list_number else zones:
            self._take_on(zone)
        before, self._list_number, self.range = self._list_number, number, NOTHING
        if run := keepers.own_run():
            everything = len(run) == len(self._host.city.zones)
            self.range = EVERYTHING if everything else (run[0], run[-1] + 1)
        if gained:
            self._announced = 0, False
            self.on_gain()
        self._calm_in = None
        self.review()
        self.past.note_list(before, number)  # any sooner, and the gained zones would pass for new

    def _leave_unless_kept(self, table: Table, is_own: bool) -> None:
        """By every list since its last, or as a stand-in for the same keepers."""
        keepers, zone, number = self._keepers, table.zone, self._list_number
        if not is_own or not (
            len(keepers.since(zone, number)) == 1 or keepers.has_kept(zone, number)
        ):
            table.left_at = self._agenda.now
            until = keepers.kept_until(zone, number)
            table.standing = table.standing.after_leaving(until, table.left_at)
            self.handover.begin(table.zone, self.filing.log.cursor)

    def _table_for(self, zone: int) -> Table:
        if zone not in self.all:
            table = self.all[zone] = Table(
                zone, Standing(self._agenda.now, False), 0, self._rankings
            )
            table.left_at = self._agenda.now
            if not self.is_loaded and (kept := self._disk.standings.get(zone)) is not None:
                table.origin = Origin(kept.origin[0], kept.origin[1])
        return self.all[zone]

    def _take_on(self, zone: int) -> None:
        table, listed = self._table_for(zone), self._keepers.listed(zone)
        if table.left_at < inf:
            table.left_at, table.standing.kept_at = inf, self._agenda.now
            self._dropping.discard(table)
            self.handover.end(zone)
        table.keepers = max(table.keepers, len(listed))
        table.owed |= self._members.seat in listed

    def _announce(self) -> None:
        """For the lab. A hub with no quorum may have a list that was replaced long ago."""
        observer, seating = self._host.observer, self._members.seating
        state = seating.number, self._hearing.lists.settled >= seating.number
        if observer and state != self._announced and self._hearing.spell.lasts(self._agenda.now):
            self._announced = state
            observer.keeps(None, list(seating.seat_of))
            for zone, table in self.all.items():
                if self._is_listed(table):
                    observer.keeps(zone, [seating.names[s] for s in self._keepers.listed(zone)])

    def _is_listed(self, table: Table) -> bool:
        return table.left_at == inf and self._members.seat in self._keepers.listed(table.zone)

    def kept(self, zone: int) -> Table | None:
        table = self.all.get(zone)
        if table is None:
            return None
        table.judge_on(self._today)
        if table.is_due(self._agenda.now):
            self.filing.age(table)
        return table if table.left_at == inf else None

    def taking(self, zone: int) -> Table | None:
        """One that it keeps, or is handing over while receipts still wait for it."""
        table = self.kept(zone)
        if table is None and zone in self.all:
            table = self.all[zone]
            if not table.standing.is_awaited(self._agenda.now):
                table.standing.release()  # for good, since givers remember that
                return None
        return table

    # Records

    def take(
        self, table: Table, record: Record | saved.Packed, left_s: float, checked_by: int
    ) -> Held | None:
        """From its device. Returns what it now holds of that, which may be a later record."""
        return self.filing.take(table, record, left_s, checked_by)

    @property
    def checked_by(self) -> int:
        """The revocations that the tables have been checked against."""
        return self.seals.checked_by

    @property
    def saving(self) -> bool:
        """Whether what it takes will outlast a restart."""
        return self._disk.is_dated and not self.past.has_news_of_loss()

    @property
    def read_until(self) -> int:
        """The first zone that it is still reading from its disk. Earlier ones may be merged."""
        if self.is_loaded or not self._disk.is_dated:
            return COMPARED
        if self.clock.lost_s > AGREED_S or self._settled != self.clock.settled:
            return 0  # what it has read is to be dated anew
        return next(iter(self._disk.unread), COMPARED)

    def load(self) -> bool:
        """Reads the disk, if it can and has yet to. Returns whether that is still under way."""
        if self.clock.known and not self._disk.is_dated:
            self.past.note_lease()
            self.clock.lost_s = 0.0
            self._disk.date()
            self.filing.slices.start(self._load())
        lost_s = self.clock.lost_s if self.clock.lost_s > AGREED_S else 0.0
        if self.is_loaded and (lost_s or self._settled != self.clock.settled):
            self.clock.lost_s -= lost_s
            self._settled = self.clock.settled
            self.past.note_leap(lost_s)
            for table in list(self.all.values()):
                self.filing.slices.start(self.filing.backdating(table, lost_s))
        return self._disk.is_dated and not self.is_loaded

    def _load(self) -> Iterator[int]:
        yield from self.filing.loading()
        for zone, kept in list(self._disk.standings.items()):
            table = self._table_for(zone)
            table.owed, table.revision = table.owed or kept.owed, kept.revision
            standing, number = table.standing, self._disk.header.list_number
            until = self._keepers.kept_until(zone, number) if kept.sound else 0
            standing.sound_until = max(standing.sound_until, kept.sound_until, until)
            standing.sound |= kept.sound and self._keepers.has_kept(zone, number)
            table.count_from(kept.whole_list or number * kept.sound, kept.keepers)
            yield 4
        for zone, table in self.all.items():
            if table.left_at < inf:
                self.handover.begin(zone, self.filing.log.cursor)
        self.is_loaded = True
        self.filled_at = self.compared_at = self._agenda.now

    # Each second

    def review(self) -> None:
        now, spell = self._agenda.now, self._hearing.spell
        self._today = self._host.today()
        self._announce()
        self.load()
        if self.clock.known:
            self._host.hubs.common_s = self.past.reading()
        self.filing.review()
        self._follow_maps()
        if self.seals.is_shut_out:  # it deletes its records, and may then be given a new key
            self.disown()
        calm = spell is self._calm_in and spell.lasts(now)
        if not calm or now >= self._go_over_at or self._gone_over_by < self._settled_list():
            self._go_over()
            done = self.is_loaded and self.saving and self.past.has_quorum()
            busy = self.unsure or self.leaving or not done
            self._calm_in, self._go_over_at = None if busy else spell, now + _CALM_S
        if self.is_loaded:
            self.past.annals.checked_by = self.checked_by
        self.past.save()
        unsure = len(self.unsure) if self.is_loaded else len(self.all) - len(self.leaving)
        if unsure != self._unsure_written:
            self._unsure_written = unsure
            self.writing.then(partial(self._note_saved, unsure))
        self.writing.flush()

    def _settled_list(self) -> int:
        return min(self._hearing.lists.settled, self._list_number)

    def _note_saved(self, unsure: int) -> None:
        self._unsure_saved = unsure

    def _go_over(self) -> None:
        now, hearing, own, past = self._agenda.now, self._hearing, self._members.seat, self.past
        lease_s, self.unsure, self.leaving = past.lease_s, [], []
        # Until a list is settled its new boxes may not have started, and the handover is to come.
        settled = self._gone_over_by = self._settled_list()
        for zone, table in list(self.all.items()):
            standing = table.standing
            if self.kept(zone) is None:
                self.leaving.append(table)
            elif standing.is_whole(now):
                table.keepers = len(self._keepers.listed(zone))
                table.whole_list = max(table.whole_list, settled)
                past.note_whole(zone)
            else:
                self.unsure.append(table)
                if self.is_loaded and zone not in self._disk.standings and past.is_new_zone(zone):
                    table.revision = revision_of(self._host.city)
                    past.begin_zone(table)
                    if standing.is_whole(now):
                        self.origins.share(table, next(iter(self.all.values())))
                disk = 1 << own if self.is_sound(table) else 0
                standing.merged(hearing, now, -inf, disk, table.keepers)
                if not standing.is_whole(now):
                    standing.review(hearing, lease_s, now, past.may_wait)
                    if standing.is_whole(now) and now >= hearing.spell.began_at + lease_s:
                        self.origins.begin(table, lease_s)
        self.heirs = {seat for table in self.leaving for seat in self.handover.to_pull_from(table)}
        self.others = set(self.heirs)
        if not self.is_loaded:
            return
        busy_at = max(self.compared_at, self.drained_at)
        lost = past.giving_up([*self.unsure, *self.leaving], busy_at)
        if self.gave_up_at < inf and lost is not None:
            self.gave_up_at = inf
            number = self._host.hubs.current.contents.losses[-1].number
            self.filing.slices.start(self._give_up(lost, number))
        has_whole = len(self.unsure) + len(self.leaving) < len(self.all)
        self.others |= past.review(self.unsure, has_whole)
        for table in self.leaving:
            is_needed = table.standing.sound_until > settled  # its heirs still count from before
            if (
                not is_needed
                and table not in self._dropping
                and self.handover.is_done(table, lease_s)
            ):
                self._dropping.add(table)
                table.standing = Standing(now, False)
                self.filing.slices.start(self._drop(table))
        self._save_standings()

    def _save_standings(self) -> None:
        standings = {
            zone: saved.Kept(
                t.keepers,
                self.is_sound(t),
                t.standing.sound_until,
                t.whole_list,
                t.owed,
                t.revision,
                self.origins.of(t),
            )
            for zone, t in self.all.items()
        }
        self._disk.save_standings(standings, self._list_number)

    def _give_up(self, lost: dict[Table, float], number: int) -> Iterator[int]:
        """An erase may have been on the lost disks alone, so no older deposit can be served."""

        def is_unproved(since: float, held: Held) -> bool:
            return held.told_at < since and (held.has_figures or held.is_cut)

        for table, since in lost.items():
            # An asker that it has lately given such a deposit would take its end for a withdrawal.
            now, held = self._agenda.now, table.all_held()
            told_at = [one.told_at for one in held if is_unproved(since, one)]
            if told_at and table.standing.serves(max(told_at), now - TRUST_S):
                table.standing.missed_at = now
            yield from self.filing.dropping(table, partial(is_unproved, since))
            self.past.give_up(table)
            self.origins.begin_anew(table)
            yield 4
        self.past.annals.loss, self.gave_up_at = number, self._agenda.now
        self.past.save()
        self.on_gain()

    def _drop(self, table: Table) -> Iterator[int]:
        """It ends early if the zone comes back."""
        yield from self.filing.dropping(table, lambda held: table in self._dropping)
        if table in self._dropping and not table.record_count:
            del self.all[table.zone]
            self.handover.end(table.zone)
        self._dropping.discard(table)

    def _follow_maps(self) -> None:
        """An entry drops the records of a zone that its map lacks."""
        now, own = self._agenda.now, revision_of(self._host.city)
        peers = [link.hello for link in self._members.peers if link.usable and not link.foreign]
        revisions = [own, *[hello.map.revision for hello in peers if hello is not None]]
        self.past.hear_of_map(max(revisions))
        self._remarks.revision = own
        epochs = self._members.epochs_since(now - PRESENT_S)
        oldest = min([own, *[epoch.oldest_map for epoch in epochs]])
        if oldest == own:
            self._maps_agreed_at = now
        for table in self.all.values() if now > self._maps_agreed_at + GRACE_S / 2 else ():
            if table.revision > oldest:
                table.standing.missed_at = now

    def disown(self) -> None:
        """From now on its disk counts as one that was wiped."""
        self.past.note_damage()
        for table in self.all.values():
            table.standing = Standing(self._agenda.now, False)
        self._disk.spoil_all()
        self._calm_in = None

    def is_sound(self, table: Table) -> bool:
        return table.standing.sound and self._is_listed(table)

    # For the hub

    def catching_up(self) -> int:
        """A zone counts until the disk says that it is whole, or a restart would undo that."""
        return max(len(self.unsure), self._unsure_written, self._unsure_saved)

    def lacks_own(self) -> bool:
        """Whether some zone that the list gives this hub is not whole."""
        return any(self._is_listed(table) for table in self.unsure)

    def is_steady(self) -> bool:
        """Whether it vouches in every zone that is whole. One that it has gained takes time."""
        now, hearing = self._agenda.now, self._hearing
        whole = [t.standing for t in self.all.values() if t.standing.is_whole(now)]
        return hearing.is_steady(now) and all(one.vouches(hearing, now) for one in whole)

    def doubts(self) -> dict[str, str]:
        """Each cause for which it does not vouch in some zone, with its sentence."""
        now, hearing = self._agenda.now, self._hearing
        zones: dict[str, list[int]] = {hearing.doubt(now): []}
        for zone, table in self.all.items():
            if table.left_at == inf:
                zones.setdefault(table.standing.doubt(hearing, now), []).append(zone)
        return dict([self.describe(cause, its, []) for cause, its in zones.items() if cause])

    def log_doubts(self) -> None:
        if (doubts := self.doubts()) != self._logged:
            self._logged, why = doubts, "; ".join(doubts.values())
            _log.info(f"not vouching: {why}" if why else "vouching in all its zones")

    def describe(self, cause: str, zones: list[int], witnesses: list[int]) -> tuple[str, str]:
        """The rule's cause, narrowed down where the hub knows more, and its sentence."""
        members, hearing, seats, how = self._members, self._hearing, list[int](), "waiting for"
        unseen = 0
        if cause == "break" and hearing.spell.began_at <= self._started_at + GRACE_S:
            cause = "started"
        elif cause == "no_quorum":
            missing = members.missing | self._retired_and_gone()
            seats = [*islice(seats_in(missing), _MOST_SEEN)]
            unseen = missing.bit_count() - len(seats)
        elif cause == "not_whole":
            fellows = {seat for zone in zones for seat in self._keepers.of(zone)} - {members.seat}
            seats = [seat for seat in fellows if not members.is_present(seat)] or [*fellows]
        elif cause == "apart":
            seats = [s for s in witnesses if not hearing.has_been_with(s, self._agenda.now)]
        elif cause in ("shut", "backlog", "missed"):  # heartbeats do not say whose change it is
            listed = members.seating
            near = listed.listed if listed.count <= _MOST_SEEN else listed.neighbours(members.seat)
            seats = [s for s in seats_in(near) if members.is_flapping(s)]
            seats, how = [*seats, *seats_in(members.of_other_protocol)], "look first at"
        names = sorted({name for seat in seats if (name := members.seating.holders.get(seat))})
        unnamed = len(names) + unseen - _MOST_NAMED
        more = f" and {unnamed} more" if unnamed > 0 else ""
        named = f" ({how} {', '.join(names[:_MOST_NAMED])}{more})" if names else ""
        return cause, CAUSES[cause] + named

    def _retired_and_gone(self) -> int:
        """Those that are on some list which still counts for a quorum."""
        seating = self._members.seating
        counted = reduce(or_, self._hearing.lists.held(seating), 0)
        return counted & ~seating.listed & ~self._members.present

    def is_empty(self) -> bool:
        return not (self.all or self._disk.unread) and (self.is_loaded or not self._disk.is_dated)

    def stuck(self) -> list[int]:
        """The zones that wait for missing disks, or for the operator's word."""
        now, spell, past = self._agenda.now, self._hearing.spell, self.past
        # Keepers with another map or protocol have their disks, and `ca lost` would give those up.
        waits = self._members.is_shut or (self._disk.is_dated and not self.is_loaded)
        if waits or not spell.lasts(now) or (past.may_wait and past.lease_s <= LIVE_S):
            return []
        since = max(spell.began_at, self.compared_at)
        return [t.zone for t in self.unsure if now > max(since, t.standing.kept_at) + _STUCK_S]

    def lost(self) -> list[int]:
        """The stuck zones that `ca lost` may give up. The others only wait for boxes that are down,
        which may have their disks.
        """
        now, seating, stuck = self._agenda.now, self._members.seating, set(self.stuck())
        heard, found = self._hearing.company(now), []
        if now < self._hearing.leans_until:  # no disks count, till over a third of them are heard
            forgetful = reduce(
                or_, [e.forgetful for e in self._members.epochs_since(now - PRESENT_S)], 0
            )
            if has_a_third(~(forgetful & heard), self._hearing.lists.held(seating)):
                return []
        for table in [table for table in self.unsure if table.zone in stuck]:
            keepers = self._keepers.listed(table.zone)
            lists = self._keepers.since(table.zone, table.whole_list) if table.whole_list else []
            seats = {*keepers, *[seat for _, formers in lists for seat in formers]}
            unheard = [seat for seat in seats if seat in seating.holders and not heard >> seat & 1]
            if not table.standing.would_be_whole_with(unheard, keepers):
                found.append(table.zone)
        return found

    def warnings(self) -> list[str]:
        found = []
        if stuck := self.stuck():
            found.append(
                f"answers in {len(stuck)} of this box's zones are labelled, since half of their "
                "keepers' disks are missing. Start those boxes. If the disks are lost, give the "
                "output of `hivewise fleet --json` to `hivewise ca lost CA --fleet FILE`. If the "
                "network is new, run `hivewise init`"
            )
        seating, present = self._members.seating, self._members.present
        gone = [seating.holders[seat] for seat in seating.retired if not present >> seat & 1]
        is_held_up = gone and not self._hearing.lists.has_most(present, seating)
        if is_held_up and has_two_thirds(present, [seating.listed]):
            found.append(
                "no change gets a receipt, since retired boxes may be cut off with an earlier "
                "list. Start them, or if they are off for good run `hivewise ca retire CA "
                f"--switched-off {' '.join(gone)}`"
            )
        elif has_a_third(present, [seating.listed]) and (awaited := self._retired_and_gone()):
            held = self._hearing.lists.held(seating)
            if not has_a_third(present, held) and has_a_third(present | awaited, held):
                names = " ".join([seating.holders[seat] for seat in seats_in(awaited)])
                found.append(
                    f"all answers are labelled, since some phones may know only the retired hubs "
                    f"{names}. Once every phone has been online since the change, run `hivewise ca "
                    "publish CA --phones-know`. If those hubs are off for good, `hivewise ca "
                    "retire CA --switched-off` with their names ends it too"
                )
        if self._members.seat in seating.retired:
            found.append("this box is retired, but is still handing over deposits. Keep it running")
        return found

    def report_holdings(self) -> None:
        if (observer := self._host.observer) is not None:
            for zone, table in self.all.items():
                own = table.held(self._host.settings.name)
                hourly = [c for c in own.contexts if c & SLOT_MASK < SLOTS] if own else []
                alone = [c for c in hourly if table.offer_count(c) == 1]
                observer.holds(zone, table.context_count - len(alone))

    def leaders(self) -> dict[Context, str]:
        now, first = self._agenda.now, dict[Context, str]()
        for table in self.all.values():
            for context in table.contexts():
                if context & SLOT_MASK < SLOTS and (ranking := table.ranking(context, now)):
                    first[context] = ranking[0].node
        return first

    def clear(self) -> dict[bytes, bytes]:
        """It is a hub no longer. Returns the rows by which a box remembers a full handover."""
        has_handed_over = self._host.settings.kind == "fog" and self.is_empty()
        left = self._disk.clear(encode(self.past.annals) if has_handed_over else None)
        self._host.hubs.common_s = inf
        for table in self.all.values():
            for held in table.all_held():
                self._disk.delete(held.zone, held.node)
        self.all.clear()
        self.writing.flush()
        return left
