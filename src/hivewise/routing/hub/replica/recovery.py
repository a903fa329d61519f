"""What a keeper's disk remembers of the network's past, and what follows for a table that no whole
fellow can fill. "I know of no receipt" never counts as "there was none".

| A table's beginning is          | If                                                           |
| ------------------------------- | ------------------------------------------------------------ |
| the network's first record      | a quorum remembers under which list that came                |
| the operator's word of a loss   | it has dropped the deposits whose withdrawal may be lost     |

A zone that an edition adds starts sound on a disk that was whole while no hub had that edition.
"""

from functools import partial
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.pki.hublist import Entry
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.membership.remarks import Remarks
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Annals, Met
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.storage.disk import Disk, keepers_rows
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import LONGEST_LEASE_S, Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.records import LIVE_S
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rule import SETTLE_S, Hearing, Spell, Whereabouts, has_a_third

_NO_RECORD: Final = 1 << 40
"""Later than any list."""
_PROVING_S: Final = 10.0
"""A table is given up as lost only once it has had this long to become whole."""
_DISKS: Final = 4
_LOOKED_UP: Final = 1000
"""In one review, a zone's keepers by an earlier list are worked out so many times."""


def _upgrade(annals: Annals, last_list: int) -> None:
    """0.7.0 deleted the zones that a list took away, whether or not anyone had them. So its disk is
    intact only from its last list on, or from the next if an earlier disk may have had that.
    """
    last_list = max(last_list, annals.quorum_list)
    if annals.intact:
        annals.mapped_list = annals.quorum_list
        annals.intact_from = 0 if annals.first_list == _NO_RECORD else last_list
    elif annals.quorum_list:
        annals.intact, annals.intact_from = True, last_list + 1


def _recall(host: Host, shelved: dict[bytes, bytes], disk: Disk) -> Annals:
    settings = host.settings
    annals = None if settings.restored else saved.read(shelved.get(saved.ANNALS, b""), Annals)
    if annals is not None and not disk.had_other_map:
        if not annals.disk:
            _upgrade(annals, disk.header.list_number)
        return annals
    # What an earlier release wrote cannot be read. It took no deposits, so none is lost.
    upgraded = bool(host.memory) and saved.read(host.memory, saved.Memory) is None
    if annals is None:
        is_new = (settings.newcomer or upgraded) and not (
            settings.restored or keepers_rows(shelved)
        )
    elif annals.lapsed_by is None:
        is_new = annals.first_list == _NO_RECORD
    else:  # the other map's deposits are lost, if there were any
        is_new = annals.first_list > 0 and not annals.lapsed_by
    fresh = Annals([], is_new and settings.kind == "fog", _NO_RECORD if is_new else 0)
    fresh.lapsed_by = 0 if annals is None else annals.lapsed_by or 0
    if not (settings.restored or keepers_rows(shelved)):
        fresh.fresh_from = settings.fresh_from * (settings.kind == "fog")
    fresh.deposit_s = 0.0 if upgraded else None
    return fresh


class Past:
    def __init__(
        self, host: Host, members: Membership, remarks: Remarks, keepers: Keepers, hearing: Hearing,
        disk: Disk, shelved: dict[bytes, bytes],
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._members, self._keepers = host, host.agenda, members, keepers
        self._hearing, self._disk, self._started_at = hearing, disk, host.agenda.now
        self.deposit_s = host.settings.deposit_s if host.settings.kind == "fog" else 0.0
        annals = self.annals = _recall(host, shelved, disk)
        self._on_disk = Annals([], False, 0)
        self._list_number, self._seating = -1, members.seating
        self._lost_at: dict[int | None, int] = {}
        if annals.loss is None:
            losses = self._losses().values()
            annals.loss = max([0, *[at for at in losses if at <= (annals.quorum_list or at)]])
        annals.disk = annals.disk or host.random.getrandbits(48) + 1
        hearing.lists.hear(annals.succession)
        has_lost_disk = not (annals.first_list or annals.quorum_list)
        self._remarks, remarks.first_list = remarks, annals.first_list
        remarks.forgetful = has_lost_disk and host.settings.kind == "fog"
        self._where = Whereabouts(self._started_at, remarks.forgetful)
        self._quorum_in: Spell | None = None
        """The spell in which it had a quorum under `quorum_list`."""
        self._writes: dict[int, tuple[int, int]] = {}
        """For each disk that it has met: the run in which that had taken most, and how many."""
        self._writes_at_start = disk.writing.count
        self._mapped_at = self._remapped_at = -inf
        """When it last knew `mapped_list` to hold, and when it last heard of a newer map."""
        self._news_at = inf
        self._given_up: set[int] = set()
        """Zones that have not been whole since a loss."""
        self._lists: dict[tuple[int, int], list[tuple[int, list[int]]]] = {}
        self._room = _LOOKED_UP

    def save(self) -> None:
        annals = self.annals
        self._follow_list()
        annals.succession, self._remarks.first_list = self._hearing.lists.told(), annals.first_list
        self._remarks.forgetful &= not self._hearing.spell.lasts(self._agenda.now)
        annals.saw_init |= self._hearing.born_at >= self._started_at
        if annals != self._on_disk:
            self._on_disk = replace(annals)
            self._disk.writing.put(saved.ANNALS, encode(annals))

    def _follow_list(self) -> None:
        now, hearing, seating = self._agenda.now, self._hearing, self._members.seating
        if seating.number > self._seating.number:
            hearing.take_list(self._members.present, self._seating, seating, now)
        self._seating = seating
        hearing.is_needed = has_a_third(1 << self._members.seat, hearing.lists.held(seating))
        holds_up = partial(hearing.lists.is_held_up_by, seating=seating)
        if hearing.lists.settled < seating.number and holds_up(self._members.present):
            hearing.hold_up(self._members.heard_at(holds_up), now)

    def is_lost(self) -> bool:
        """Whether it has lately lost its disk, and so labels what it asks, as any device does."""
        self._where.born_at = self._hearing.born_at
        return self._where.is_lost(self._agenda.now)

    # Leases

    def reading(self) -> float:
        return self._agenda.now + self._disk.clock.ahead_s

    @property
    def lease_s(self) -> float:
        """The longest that any record may have left, whatever this box's own setting."""
        left_s = (self.annals.lapsed_by or -inf) - self.reading()
        return max(self.deposit_s, LIVE_S, min(left_s, LONGEST_LEASE_S))

    @property
    def has_deposits(self) -> bool:
        """Whether any that it has heard of may still last."""
        return (self.annals.lapsed_by or -inf) > self.reading()

    def note_record(self) -> None:
        self.annals.first_list = min(self.annals.first_list, self._members.seating.number)

    def note_deposit(self, left_s: float) -> None:
        """With some to spare, so that the annals are seldom written."""
        if self.reading() + left_s > (self.annals.lapsed_by or 0):
            self.hear_of_deposits(int(self.reading() + 1.04 * left_s) + 1)

    def hear_of_deposits(self, lapsed_by: int, voided_at: int = 0) -> None:
        if self.annals.voided_at < voided_at <= self.reading():
            self.annals.voided_at = voided_at
        self.annals.lapsed_by = max(self.annals.lapsed_by or 0, lapsed_by)

    def note_lease(self) -> None:
        """Once the clock is known. A shorter lease has cut deposits down that still last."""
        annals = self.annals
        if annals.deposit_s is not None and annals.deposit_s < self.deposit_s:
            self.note_leap(inf)
        annals.deposit_s = self.deposit_s
        clock, header = self._disk.clock, self._disk.header
        if header.era and clock.era != header.era:
            self.note_leap(self.reading() - header.read_at + clock.doubt_s - header.doubt_s)

    def note_leap(self, leap_s: float) -> None:
        """Deposits have aged so much, by a guess. Phones that disagree would renew too late."""
        if leap_s > self.deposit_s / 4 > 0:
            self.annals.voided_at = max(int(self.reading()), 0)

    # Blank tables

    def note_damage(self) -> None:
        """The disk has lost records that it had confirmed."""
        self.annals.intact, self.annals.fresh_from = False, 0

    @property
    def intact_from(self) -> int | None:
        """Another box may have had its seat before."""
        entry = self._entry(self._members.seat)
        return max(self.annals.intact_from, entry.added) if entry and self.annals.intact else None

    def _entry(self, seat: int) -> Entry | None:
        seats, place = self._host.hubs.current.contents.seats, seat - FIRST_LISTED
        return seats[place] if 0 <= place < len(seats) else None

    def _tenure(self, seat: int) -> str:
        """A name that gets another seat is another box's."""
        return f"{entry.name} {entry.added}" if (entry := self._entry(seat)) else ""

    def is_blank(self, table: Table | None) -> bool:
        return table is None or not table.standing.sound or table.zone in self._given_up

    def met(self, seat: int) -> Met:
        name, annals = self._tenure(seat), self.annals
        if name not in annals.first_disks:
            return (), 0, 0
        disks = annals.first_disks[name], *annals.later_disks.get(name, ())
        run, writes = self._writes.get(disks[-1], (0, 0))
        return disks, run, writes

    def meet(self, seat: int, disk: int, run: int, writes: int) -> None:
        name, annals, disks = self._tenure(seat), self.annals, self.met(seat)[0]
        if name and not disks:
            annals.first_disks = annals.first_disks | {name: disk}
        elif name and disk not in disks:
            self._writes.pop(disks[-1], None)
            annals.later_disks = annals.later_disks | {name: (*disks[1:], disk)[-_DISKS:]}
        if name and writes > self._writes.get(disk, (0, 0))[1]:
            self._writes[disk] = run, writes

    def hear_of_own_disk(self, met: Met, own_run: int) -> bool:
        """Returns whether its tables count for nothing: its disk image has been rolled back,
        another has run in its place, or an `init` came too late.
        """
        annals, (disks, run, writes) = self.annals, met
        had = self._disk.writing.count if run == own_run else self._writes_at_start
        if annals.disk in disks and (annals.disk != disks[-1] or writes > had):
            annals.disk, annals.is_first = self._host.random.getrandbits(48) + 1, False
            annals.first_list = annals.mapped_list = annals.quorum_list = 0
            return True
        if not disks or disks[0] == annals.disk or not annals.is_first:
            return False
        annals.is_first, annals.fresh_from = False, 0
        if annals.saw_init or (annals.intact and (annals.registers or not annals.intact_from)):
            annals.intact, annals.first_list, annals.mapped_list = False, 0, 0
        return annals.saw_init

    def note_whole(self, zone: int) -> None:
        self._given_up.discard(zone)

    def is_new_zone(self, zone: int) -> bool:
        """Of one that this hub keeps, and its disk has never had."""
        number = self.annals.mapped_list
        return number > 0 and self._keepers.has_kept(zone, number)

    def begin_zone(self, table: Table) -> None:
        """A new one. It needs no fellow if it is in any two thirds, and none have met since."""
        table.standing.sound, hearing = True, self._hearing
        table.count_from(self.annals.mapped_list, 0)
        met_at = max(hearing.spell.began_at, hearing.most_at, hearing.joined_at)
        if hearing.is_needed and met_at < self._mapped_at:
            table.standing.make_whole(hearing)

    def hear_of_map(self, revision: int) -> None:
        if revision > self.annals.newest_map:
            was_mapped = self._remapped_at <= self._mapped_at
            self.annals.newest_map = revision
            self._remapped_at = self._agenda.now if was_mapped else self._remapped_at

    def note_list(self, before: int, number: int) -> None:
        """The zones of an edition that comes with a list have had no receipt under the last."""
        annals, lately = self.annals, self._agenda.now - PRESENT_S
        was_mapped = annals.mapped_list == before and self._hearing.spell.began_at < self._mapped_at
        if was_mapped and not self._mapped_at < self._remapped_at < lately:
            annals.mapped_list = number

    def has_quorum(self) -> bool:
        spell = self._hearing.spell
        return spell.lasts(self._agenda.now) and spell.heard_at >= spell.began_at + SETTLE_S

    def review(self, unsure: list[Table], has_caught_up: bool) -> set[int]:
        """Call once the disk has been read. Returns the former keepers that it needs to merge."""
        annals, number = self.annals, self._members.seating.number
        if not self.has_quorum():
            return set()
        if not annals.intact:
            annals.intact, annals.intact_from = True, number + 1
        if self.has_news_of_loss():
            return self._begin(unsure, None)
        if has_caught_up:  # if it lost its disk, it cannot say when records began
            annals.first_list = annals.first_list or 1
        # A quorum includes a hub of any two thirds that gave a receipt.
        heard = [e.first_list for e in self._members.epochs_since(self._agenda.now - PRESENT_S)]
        if annals.first_list:
            annals.first_list = min([annals.first_list, *[first for first in heard if first]])
        remembered = bool(annals.first_list) and all(heard)
        if remembered and has_caught_up and annals.newest_map <= revision_of(self._host.city):
            annals.mapped_list, self._mapped_at = number, self._agenda.now
        annals.quorum_list, self._quorum_in = number, self._hearing.spell
        if not (remembered and unsure):
            return self._begin(unsure, 1)
        return self._begin(unsure, min(annals.first_list, number, self._first_forgotten_list()))

    def _first_forgotten_list(self) -> int:
        """Boxes that have left a list are needed for no quorum, but may be all who remember it."""
        listed, contents = self._members.seating.listed, self._host.hubs.current.contents
        struck = [one for one in contents.formers if one.flips]
        for at, members in self._keepers.history(contents.told_from):
            if at >= self.annals.first_list:
                break
            reused = sum({1 << one.seat + FIRST_LISTED for one in struck if one.until > at})
            same = self._members.present & ~reused
            if members & (reused | ~listed) and not has_a_third(same, [members]):
                return at
        return _NO_RECORD

    def _begin(self, unsure: list[Table], first_list: int | None) -> set[int]:
        """With no `first_list`, tables can only be inherited."""
        wanted, own, hearing = set[int](), self.intact_from, self._hearing
        self._room = _LOOKED_UP
        for table in unsure:
            zone, standing = table.zone, table.standing
            if own is not None and self.is_blank(table):
                standing.merged_blank(
                    hearing, self._agenda.now, self._members.seat, own, self.annals.fresh_from
                )
            standing.merged_former(hearing, self._members.seat, standing.sound_until)
            if standing.has_heard_most(self._keepers.listed(zone)):
                beginning = 0 if first_list is None else max(first_list, self._loss_in(zone))
                handed = self._lists_since(zone, table.whole_list)
                if handed:
                    standing.inherit(hearing, handed)
                begun = [] if beginning < table.whole_list else self._lists_since(zone, beginning)
                standing.begin(hearing, begun)
                wanted.update([seat for _, seats in handed + begun for seat in seats])
        return wanted

    def _lists_since(self, zone: int, number: int) -> list[tuple[int, list[int]]]:
        if number and (zone, number) not in self._lists and self._room > 0:
            self._lists[zone, number] = self._keepers.since(zone, number)
            self._room -= self._keepers.work_since(number)
        return self._lists.get((zone, number), [])

    # The operator's word

    def _losses(self) -> dict[int | None, int]:
        """The number of each zone's latest loss. None stands for every zone."""
        hubs = self._host.hubs.current
        if hubs.number != self._list_number:
            self._list_number, self._lost_at, self._lists = hubs.number, {}, {}
            for loss in hubs.contents.losses:
                self._lost_at |= dict.fromkeys(loss.zones or [None], loss.number)
        return self._lost_at

    def _loss_in(self, zone: int) -> int:
        losses = self._losses()
        return max(losses.get(zone, 0), losses.get(None, 0))

    @property
    def come_through(self) -> int:
        """The latest loss on its list for which it has given up what it must."""
        losses = self._host.hubs.current.contents.losses
        return min(self.annals.loss or 0, losses[-1].number if losses else 0)

    def has_news_of_loss(self) -> bool:
        losses = self._host.hubs.current.contents.losses
        is_news = bool(losses) and losses[-1].number > (self.annals.loss or 0)
        self._news_at = min(self._news_at, self._agenda.now) if is_news else inf
        return is_news

    def giving_up(self, tables: list[Table], busy_at: float) -> dict[Table, float] | None:
        """Once merging has had its chance: the lost tables, each with the time since which a device
        must have told it itself. Tables were last being filled at `busy_at`.
        """
        spell, now = self._hearing.spell, self._agenda.now
        if not (self.has_news_of_loss() and self.has_quorum()):
            return None
        lost, since = dict[Table, float](), min(spell.began_at, self._news_at)
        for table in tables:
            standing = table.standing
            if self._loss_in(table.zone) <= (self.annals.loss or 0) or standing.is_whole(now):
                continue
            moved_at = table.left_at if table.left_at < inf else standing.kept_at
            if now < max(spell.began_at, moved_at, busy_at) + _PROVING_S:
                return None
            # One that was whole when the word came has every erase that the lost disks had.
            was_whole = max(standing.watermark, table.last_watermark) + PRESENT_S >= self._news_at
            lost[table] = -inf if was_whole else since
        return lost

    def give_up(self, table: Table) -> None:
        """If it had a quorum before the operator spoke, its disk is older than every receipt that
        still holds. If that spell goes on, each of those has waited for it.
        """
        zone, number = table.zone, self._loss_in(table.zone)
        self._given_up.add(zone)
        if table.left_at == inf and number > self.annals.quorum_list > 0:
            kept = self._keepers.has_kept(zone, number)
            table.standing.sound |= kept
            table.count_from(number, 0)
            stands_in = self._members.seat not in self._keepers.listed(zone)
            if self._hearing.spell is self._quorum_in and (kept or stands_in):
                table.standing.make_whole(self._hearing)
