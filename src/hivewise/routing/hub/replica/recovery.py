"""What a keeper's disk remembers of the network's past, and what follows for a table that no whole
fellow can fill. "I know of no receipt" never counts as "there was none".

Each disk has a random name, its *epoch*, which is drawn anew whenever it may have lost something.
The operator's word of a loss lists the epochs that had been seen by then. So it holds for those
disks whenever it arrives, and never for one that was wiped or restored since.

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
from hivewise.routing.hub.storage.disk import Disk
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import LONGEST_LEASE_S, Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.records import LIVE_S
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rule import SETTLE_S, Hearing, Spell, Whereabouts, has_a_third

_LOST, _CAUGHT_UP, _NEW = 0, 1, 1 << 40
"""What a disk knows of the network's past. Releases up to 0.8.0 wrote any list's number for 1."""
_PROVING_S: Final = 10.0
"""A table is given up as lost only once it has had this long to become whole."""
_VETTING_S: Final = 2.0
"""A box that starts has been pulled from, or has had a reply, by then. It is ready soon after."""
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
        annals.intact_from = 0 if annals.past == _NEW else last_list
    elif annals.quorum_list:
        annals.intact, annals.intact_from = True, last_list + 1


def _recall(host: Host, shelved: dict[bytes, bytes], disk: Disk) -> Annals:
    settings = host.settings
    annals = None if settings.restored else saved.read(shelved.get(saved.ANNALS, b""), Annals)
    if annals is not None and not disk.had_other_map:
        if not annals.disk:
            _upgrade(annals, disk.header.list_number)
        return annals
    if annals is None:
        is_new = settings.newcomer and not (settings.restored or saved.keepers_rows(shelved))
        fresh = Annals([], is_new and settings.kind == "fog", _NEW if is_new else _LOST)
    else:  # the other map's deposits are lost, but it still knows the list and the lease
        fresh = Annals([], False, annals.past)
    fresh.outlived = 0 if annals is None else annals.outlived
    fresh.lapsed_by = 0 if annals is None else annals.lapsed_by or 0
    if not (settings.restored or saved.keepers_rows(shelved)):
        fresh.fresh_from = settings.fresh_from * (settings.kind == "fog")
    # A release whose memory cannot be read kept no deposits, so phones must send theirs again.
    if host.memory and saved.read(host.memory, saved.Memory) is None:
        fresh.deposit_s = 0.0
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
        if annals.loss is None:
            losses = [loss.number for loss in host.hubs.current.contents.losses]
            annals.loss = max([0, *[at for at in losses if at <= (annals.quorum_list or at)]])
        self._is_vetted = not annals.first_disks or host.settings.kind != "fog"
        annals.disk = annals.disk or self._new_epoch()
        outlived = members.seating.oldest if annals.outlived is None else annals.outlived
        hearing.lists.hear((*annals.succession, outlived))
        has_lost_disk = not (annals.past or annals.quorum_list)
        self._remarks, remarks.lacks_past = remarks, annals.past == _LOST
        remarks.forgetful = remarks.lacks_past and host.settings.kind == "fog"
        self._may_lack_list = remarks.forgetful
        self._where = Whereabouts(self._started_at, remarks.forgetful and has_lost_disk)
        self._quorum_in: Spell | None = None
        """The last spell in which it had a quorum, and no word of a new loss."""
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
        if self.has_quorum() and not self.has_news_of_loss():  # even with its disk unread
            self._quorum_in = self._hearing.spell
        settled, left, annals.outlived = self._hearing.lists.told()
        annals.succession = settled, left
        self._remarks.lacks_past = annals.past == _LOST
        spell = self._hearing.spell
        is_told = spell.lasts(self._agenda.now) and spell.heard_at > self._hearing.leaned_at
        self._may_lack_list &= self._remarks.lacks_past and not is_told
        # By its first quorum, a fellow that knew of an earlier disk has said so.
        is_new = bool(annals.fresh_from and annals.quorum_list)
        self._remarks.forgetful = self._may_lack_list and not is_new
        annals.saw_init |= self._hearing.born_at >= self._started_at
        if annals != self._on_disk:
            self._on_disk = replace(annals)
            self._disk.writing.put(saved.ANNALS, encode(annals))

    def _follow_list(self) -> None:
        now, hearing, seating = self._agenda.now, self._hearing, self._members.seating
        if seating.number > self._seating.number:
            hearing.take_list(self._members.present, self._seating, seating, now)
        if (settled := self._host.hubs.current.contents.settled) > hearing.lists.settled:
            hearing.lists.hear((settled, {}))
        if self.has_quorum():
            hearing.lists.outlive(seating.oldest)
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

    @property
    def may_wait(self) -> bool:
        """Whether it may take a table for whole once the lease has passed. Phones that are hubs
        take no deposits, and only they can end their network's labels.
        """
        leans = self._agenda.now <= self._hearing.leaned_at + PRESENT_S
        has_past = self.annals.past not in (_LOST, _NEW)
        return (has_past and not leans) or self._host.settings.kind != "fog"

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
        annals = self.annals
        annals.intact, annals.fresh_from = False, 0
        annals.disk, annals.is_first = self._new_epoch(), False

    def _new_epoch(self) -> int:
        return self._host.random.getrandbits(48) + 1

    @property
    def intact_from(self) -> int | None:
        """Another box may have had its seat before."""
        entry = self._entry(self._members.seat)
        return max(self.annals.intact_from, entry.added) if entry and self.annals.intact else None

    @property
    def fresh_from(self) -> int:
        entry, number = self._entry(self._members.seat), self.annals.fresh_from
        return max(number, entry.added) if entry and number else 0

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

    @property
    def may_have_gone_back(self) -> bool:
        """Whether a fellow may be about to say that its disk image was rolled back. Its own offers
        wait for that, since they could be ones that it has erased.
        """
        return not self._is_vetted and self._agenda.now < self._started_at + _VETTING_S

    def hear_of_own_disk(self, met: Met, own_run: int) -> bool:
        """Returns whether its tables count for nothing: its disk image has been rolled back,
        another has run in its place, or an `init` came too late. Then call `note_damage`.
        """
        annals, (disks, run, writes) = self.annals, met
        self._is_vetted |= writes > 0
        had = self._disk.writing.count if run == own_run else self._writes_at_start
        if annals.disk in disks and (annals.disk != disks[-1] or writes > had):
            annals.past = annals.mapped_list = annals.quorum_list = 0
            self._host.rolled_back()  # its own store has gone back too, perhaps past an erase
            return True
        if not disks or disks[0] == annals.disk or not annals.is_first:
            return False
        annals.is_first, annals.fresh_from = False, 0
        if annals.saw_init or (annals.intact and (annals.registers or not annals.intact_from)):
            annals.intact, annals.past, annals.mapped_list = False, 0, 0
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

    def review(self, unsure: list[Table], has_whole: bool) -> set[int]:
        """Call once the disk has been read. Returns the former keepers that it needs to merge."""
        annals, number = self.annals, self._members.seating.number
        if not self.has_quorum():
            return set()
        has_caught_up = has_whole or not unsure
        if has_whole:
            annals.past, annals.used_by = _CAUGHT_UP, annals.used_by or number
        elif has_caught_up and self._agenda.now > self._hearing.leans_until:
            annals.past = annals.past or _NEW  # with no zone it lacks nothing, and learns nothing
        # Until a lost disk has caught up, an earlier one may have confirmed under a later list.
        if not annals.intact or (annals.past == _LOST and annals.intact_from):
            annals.intact, annals.intact_from = True, number + 1
        if not self.has_news_of_loss():
            # A quorum includes a hub of any two thirds that gave a receipt under a newer map.
            epochs = self._members.epochs_since(self._agenda.now - PRESENT_S)
            remembered = has_caught_up and not any(epoch.lacks_past for epoch in epochs)
            if remembered and annals.newest_map <= revision_of(self._host.city):
                annals.mapped_list, self._mapped_at = number, self._agenda.now
            annals.quorum_list = number
        return self._begin(unsure)

    def _begin(self, unsure: list[Table]) -> set[int]:
        has_news, seat = self.has_news_of_loss(), self._members.seat
        wanted, own, hearing = set[int](), self.intact_from, self._hearing
        self._room = _LOOKED_UP
        if self._list_number != self._members.seating.number:
            self._list_number, self._lists = self._members.seating.number, {}
        for table in unsure:
            zone, standing = table.zone, table.standing
            if own is not None and self.is_blank(table):
                loss, now = self.loss_for(zone, self.annals.disk), self._agenda.now
                fresh_from, used_by = self.fresh_from, self.annals.used_by
                standing.merged_blank(hearing, now, seat, own, fresh_from, loss, used_by)
            standing.merged_former(hearing, seat, standing.sound_until)
            if standing.has_heard_most(self._keepers.listed(zone)):
                beginning = 0 if has_news else self._loss_in(zone)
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

    def _latest_loss(self, zone: int) -> tuple[int, frozenset[int]]:
        return self._host.hubs.current.loss_in(zone)

    def _loss_in(self, zone: int) -> int:
        return self._latest_loss(zone)[0]

    def loss_for(self, zone: int, epoch: int) -> tuple[int, bool]:
        """The zone's latest loss, or 0 until this box has come through it, and whether that names
        the disk with this epoch.
        """
        number, named = self._latest_loss(zone)
        return number if number <= (self.annals.loss or 0) else 0, epoch in named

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
        lost = dict[Table, float]()
        for table in tables:
            standing = table.standing
            if self._loss_in(table.zone) <= (self.annals.loss or 0) or standing.is_whole(now):
                continue
            moved_at = table.left_at if table.left_at < inf else standing.kept_at
            if now < max(spell.began_at, moved_at, busy_at) + _PROVING_S:
                return None
            # One that was whole when the word came has every erase that the lost disks had.
            was_whole = max(standing.watermark, standing.left_with) + PRESENT_S >= self._news_at
            # Receipts have waited for this hub only while it kept the zone.
            awaited_from = inf if table.left_at < inf else max(spell.began_at, standing.kept_at)
            lost[table] = -inf if was_whole else min(awaited_from, self._news_at)
        return lost

    def give_up(self, table: Table) -> None:
        """If the operator has named its disk, that is older than every receipt that still holds.
        If a spell from before the word goes on, each of those has waited for it.
        """
        zone, (number, named) = table.zone, self._latest_loss(table.zone)
        self._given_up.add(zone)
        table.standing.forget_blanks()
        if table.left_at == inf and self.annals.disk in named:
            kept = self._keepers.has_kept(zone, number)
            table.standing.sound |= kept
            table.count_from(number, 0)
            stands_in = self._members.seat not in self._keepers.listed(zone)
            if self._hearing.spell is self._quorum_in and (kept or stands_in):
                table.standing.make_whole(self._hearing)
