"""A receipt from several sides, where a phone reaches hubs that cannot reach each other.

The phone deposits on each side. A giver that is stuck has it carry a `Poll` to the others, whose
givers reply with their `Word`s. The sides then count as one, if they all spoke within `POLL_S`.
They must have one list, so a side with an older one is sent the newer in reply.

A phone also remembers which list was settled, for hubs that have lost that with their disks.
It has a box's signed word for that, which then counts for every phone.
"""

from functools import partial
from typing import Final

from msgspec.structs import replace

from hivewise.pki.hublist import Settlement
from hivewise.routing import saved
from hivewise.routing.greetings import Members, encode, pack_seats, unpack_seats
from hivewise.routing.hub.entry.outbox import Pending, Sender
from hivewise.routing.hub.entry.receipts import FEW_HUBS, Intake
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import NOTES, Note, Poll, Tally, Word
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.interface import Host
from hivewise.routing.messages import Carry
from hivewise.routing.params import PRESENT_S, ROSTER_HUBS
from hivewise.routing.ring import FIRST_LISTED, seats_in
from hivewise.routing.rpc.pressure import STRAINED
from hivewise.routing.rule import LISTEN_S, POLL_S, WORD_S, Hearing, Succession, are_half

_STUCK_S: Final = 1.0
"""A sound network has given the receipt by then."""
_SLOWER: Final = 3
"""Polls are so much rarer where no other side answers them, as when those boxes are dead."""
_NAMED: Final = 4
"""Of the keepers that a giver cannot get to, the phone tries so many at a time."""
_CARRIED_BYTES: Final = 2000
"""No phone is given a longer list. Only in a small network are all boxes restored together."""


class Round:
    """One poll."""

    def __init__(self, now: float, asked: list[Pending], heard: int, company: int) -> None:
        self.began_at, self.asked, self.heard = now, asked, heard
        self.hubs = [company] * len(asked)
        """For each record, the hubs of the sides that wait for no keeper."""


class Gathering:
    def __init__(
        self, host: Host, members: Membership, keepers: Keepers, hearing: Hearing, intake: Intake
    ) -> None:
        self._host, self._agenda, self._members = host, host.agenda, members
        self._keepers, self._hearing, self._intake = keepers, hearing, intake
        self._rounds: dict[int, Round] = {}
        self._turn, self._list_at = 0, host.agenda.now
        self._settled = hearing.lists.settled
        self._word: Settlement | None = None
        intake.on_stuck = self._poll_all

    def _poll_all(self, pending: list[Pending]) -> None:
        now, stuck = self._agenda.now, dict[Sender, list[Pending]]()
        tallies = dict[Sender, Tally]()
        self._rounds = {n: one for n, one in self._rounds.items() if now <= one.began_at + POLL_S}
        # Polls are dear. Between phones, a keeper that has many batches to take seems silent.
        spared = self._members.is_strained or not self._members.has_boxes
        for one in () if spared or self._members.seat < FIRST_LISTED else pending:
            sender, link, listed = one.sender, one.sender.link, self._keepers.listed(one.key[0])
            if now <= one.stuck_since + _STUCK_S:
                continue
            self._recall(one, sender.settled if link is None else link.settled)
            if not sender.is_phone or (link is not None and not link.usable):
                continue
            if self._hearing.has_most(now) and not any(map(self._intake.is_silent, listed)):
                continue  # slow keepers would be given every record once more, by another entry
            if not one.tallied:
                one.tallied, had = True, (one.record.zone, one.record.number, sorted(one.have))
                tallies.setdefault(sender, Tally([])).had.append(had)
            if not (self._hearing.has_listened(now) and are_half(one.saved, listed) and one.whole):
                stuck.setdefault(sender, []).append(one)
        for sender, tally in tallies.items():
            sender.carry(Carry(self._note(tally), keep=True))
        heard, company = self._side() if stuck else (0, 0)
        self._turn += 1
        unsettled = now < self._hearing.most_at + LISTEN_S
        for sender, asked in stuck.items():
            hopeful = any(one.answered or now < one.began_at + _STUCK_S for one in asked)
            if (
                (hopeful or unsettled) and 2 * self._members.load < STRAINED
            ) or not self._turn % _SLOWER:
                self._poll(sender, Round(now, asked, heard, company))

    def list_for(self, settled: int) -> bytes:
        """A phone has named the last settled list that it knows. Returns any for it to keep."""
        own, hubs = self._hearing.lists.settled, self._host.hubs
        if settled >= own or not self._has_changed_since(0):
            return b""
        if self._word is None or self._word.number != own:
            word = hubs.attest(own)
            self._word = word if self._is_short() else replace(word, signed_list=b"")
        return encode(self._word)

    def has_news(self) -> bool:
        """Whether a change of boxes has just been settled, which even an idle phone is to hear. A
        long list changes daily, so its phones hear only when they next check in.
        """
        before, self._settled = self._settled, self._hearing.lists.settled
        return 0 < before < self._settled and self._is_short() and self._has_changed_since(before)

    def _is_short(self) -> bool:
        hubs = self._host.hubs.current
        return len(hubs.contents.seats) <= ROSTER_HUBS and len(hubs.signed) <= _CARRIED_BYTES

    def _has_changed_since(self, number: int) -> bool:
        """Whether boxes have come or gone."""
        hubs = self._host.hubs.current
        struck = [one.until for one in hubs.contents.formers if one.flips]
        return max([at for at, _ in hubs.versions[1:]] + struck, default=0) > number

    def _recall(self, one: Pending, settled: int) -> None:
        """A phone's word that a list was settled bears on no other phone's records. It does on this
        box's own, but those are asked live, so a false word revives nothing.
        """
        seating, zone = self._members.seating, one.record.zone
        is_news = self._hearing.lists.settled < settled <= seating.number
        if not (is_news and self._list_number()) or self._waits(one):
            return
        lists = Succession()
        lists.hear((settled, self._hearing.lists.told()[1]))
        heard, company = self._side()
        if lists.has_most(heard, seating):
            self._hearing.joined_at = self._agenda.now
        lacking = any(one.lacks(seat) for seat in self._keepers.owed(zone))
        most = lists.has_most(company if lacking else heard, seating)
        if most and are_half(one.saved, self._keepers.listed(zone)):
            one.gathered = True
            self._intake.stir(one)

    def _poll(self, sender: Sender, round: Round) -> None:
        random, directory = self._host.random, self._members.directory
        number, silent = random.getrandbits(48), set[int]()
        self._rounds[number], unspoken = round, self._unspoken_for(round)
        for place, one in enumerate(round.asked):
            lacking = [seat for seat in self._keepers.listed(one.record.zone) if one.lacks(seat)]
            silent.update([s for s in lacking if s in directory and self._intake.is_silent(s)])
            if self._waits(one):
                round.hubs[place] = 0
        named = random.sample(sorted(silent), min(len(silent), _NAMED))
        others = [seat for seat in seats_in(unspoken) if seat in directory and seat not in silent]
        named += random.sample(others, min(len(others), _NAMED))
        poll = Poll(number, [(one.record.zone, one.record.number) for one in round.asked])
        sender.carry(Carry(self._note(poll), [directory[seat].address for seat in named]))

    def _unspoken_for(self, round: Round) -> int:
        """The hubs that must speak for themselves, as this one has not heard them throughout."""
        hubs = self._members.seating.listed & ~(round.hubs[0] | 1 << self._members.seat)
        overdue = any(round.began_at > one.stuck_since + PRESENT_S for one in round.asked)
        return hubs if overdue and hubs.bit_count() <= FEW_HUBS else 0

    def _side(self) -> tuple[int, int]:
        heard = self._members.heard_since(self._agenda.now - WORD_S)
        return heard, heard & self._hearing.company(self._agenda.now)

    def _waits(self, one: Pending) -> bool:
        lacking = self._intake.awaited(one)
        return any(self._hearing.awaits(seat, self._agenda.now, POLL_S) for seat in lacking)

    def _note(self, body: Poll | Word | Tally) -> bytes:
        return encode(Note(NOTES, self._list_number(), body))

    def _list_number(self) -> int:
        """0 unless all of this side has the same list."""
        number = self._members.seating.number
        epochs = self._members.epochs_since(self._agenda.now - WORD_S)
        return number if all(e.oldest_list == number == e.newest_list for e in epochs) else 0

    def on_note(self, sender: Sender, carried: bytes) -> None:
        """A note is signed, or bears only on its carrier's own records."""
        note, own = saved.read(carried, Note), self._list_number()
        if note is None and (theirs := saved.read(carried, Members)) is not None:
            self._take_list(theirs.signed_list)
        elif note is None and (word := saved.read(carried, Settlement)) is not None:
            self._take_list(word.signed_list)
            is_news = self._hearing.lists.settled < word.number <= self._members.seating.number
            if is_news and self._host.hubs.believes(word):
                self._hearing.lists.hear((word.number, {}))
        elif note is not None and 0 < note.list_number < own and self._agenda.now > self._list_at:
            self._list_at = self._agenda.now + POLL_S  # the phone may be the only way to that side
            sender.carry(Carry(encode(Members([], self._host.hubs.current.signed))))
        if note is None or not own or (note.protocol, note.list_number) != (NOTES, own):
            return
        if isinstance(note.body, Poll):
            self._on_poll(sender, note.body)
        elif isinstance(note.body, Word):
            self._on_word(sender, note.body)
        else:  # after the deposit that it came with
            self._agenda.chore(partial(self._on_tally, sender, note.body), False)

    def _take_list(self, signed: bytes) -> None:
        """A box that it retires would step down, and could leave its side with no hub. One that has
        lost its seat must, since the others give receipts as if it were off.
        """
        hubs, name = self._host.hubs, self._host.settings.name
        if (newer := hubs.verify(signed)) is not None:
            seats = newer.contents.seats
            if name in newer.seat_of or not any(e and e.name == name for e in seats):
                hubs.accept(signed)

    def _on_tally(self, sender: Sender, tally: Tally) -> None:
        for zone, number, have in tally.had:
            one = self._intake.pending.get((zone, sender.aliases.get(zone, "")))
            if one is not None and not one.earlier:
                one.earlier = [(number, set(have), set())]

    def _on_poll(self, sender: Sender, poll: Poll) -> None:
        heard, company = self._side()
        word = Word(poll.number, pack_seats(heard), pack_seats(company), [])
        for place, (zone, number) in enumerate(poll.records):
            one = self._intake.pending.get((zone, sender.aliases.get(zone, "")))
            if one is not None and one.record.number == number:
                word.held.append(
                    (place, sorted(one.have), sorted(one.saved), one.whole, self._waits(one))
                )
        if word.held or sender.link is not None:  # the entry says who is on this side
            sender.carry(Carry(self._note(word)))

    def _on_word(self, sender: Sender, word: Word) -> None:
        round, seating = self._rounds.get(word.number), self._members.seating
        if round is None or self._agenda.now > round.began_at + POLL_S:
            return
        round.heard |= unpack_seats(word.heard)
        if self._hearing.lists.has_most(round.heard, seating):
            self._hearing.joined_at = self._agenda.now
        for place, have, on_disk, whole, waits in word.held:
            if place < len(round.asked) and (one := round.asked[place]).sender is sender:
                one.elsewhere.update(have)
                one.saved.update(on_disk)
                one.whole, one.answered = one.whole or whole, True
                round.hubs[place] |= 0 if waits else unpack_seats(word.company)
                zone = one.record.zone
                lacking = any(one.lacks(seat) for seat in self._keepers.owed(zone))
                most = self._hearing.lists.has_most(
                    round.hubs[place] if lacking else round.heard, seating
                )
                one.gathered |= most and are_half(one.saved, self._keepers.listed(zone))
                self._intake.stir(one)
