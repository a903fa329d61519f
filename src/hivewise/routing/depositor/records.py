"""A device's own records: what each says, and what has a receipt. Boxes have them too.

outstanding.py knows what may be out, and send_queue.py when to send what. Whatever concerns many
zones is done a slice at a time, and nothing is sent for a zone until that has reached it.
"""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from hashlib import blake2s
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import digest_until
from hivewise.model.confidence import idle_of
from hivewise.model.context import Context, split, zone_for
from hivewise.model.estimate import Published
from hivewise.pki.identity import key_mark
from hivewise.routing.asker.questions import Expert
from hivewise.routing.clock import AGREED_S
from hivewise.routing.depositor.outstanding import BLIND, Ledger
from hivewise.routing.depositor.send_queue import (
    ADDS,
    BATCH_BYTES,
    REFRESH_S,
    RENEWS,
    REPLACES,
    RESEND_S,
    TAKES_BACK,
    Pacer,
    Turn,
)
from hivewise.routing.greetings import encode, in_ms
from hivewise.routing.interface import Host
from hivewise.routing.messages import LEVEL, Deposit, Item, Leased, Offered, Receipt, Record
from hivewise.routing.params import GRACE_S, LAST_RESORT_S, PRESENT_S, SOONEST_S, TRUST_S
from hivewise.routing.records import LEAST_SHARE, LIVE_S, seal_of, size_of
from hivewise.routing.revisions import revision_of
from hivewise.routing.rpc.neighbours import Links

_SOONEST_S: Final = 1.0
_LONGEST_WAIT_S: Final = 3600.0
"""After a refusal, which only an upgrade is likely to end."""
_HIGHEST: Final = 1 << 61
"""No clock gives a higher number, and to outbid one could leave the wire's range."""
_LOWEST: Final = 1
_ALL_DUE: Final = 0.4
"""A share of the lease that is past any zone's renewal, and half of the least that one lasts."""
_TRIES_KEPT: Final = 6
_SHORT_BACKLOG: Final = 256
"""Up to so many waiting zones are all named in each batch, as a hub of 0.7.0 needs."""
CONTEXTS_A_TURN = 2000
"""After so many contexts or zones, the node serves others for a turn."""
_WITNESS_S: Final = 3600.0
"""A run's first change renews the witness, and so does the first after this long."""


class Own:
    """This device's record in one zone."""

    def __init__(self, key: bytes, zone: int) -> None:
        secret = int.from_bytes(blake2s(b"lease %d" % zone, key=key, digest_size=8).digest())
        # Numbers and expiries are on keepers' disks. If they agreed, they would join the aliases.
        self.shift, self.share = secret >> 24, LEAST_SHARE + 0.15 * (secret & 0xFFFFFF) / 0xFFFFFF
        self.renewal = 0.26 + 0.12 * (secret & 0xFFF) / 0xFFF
        """The share of the lease after which it is renewed, so that records fall out of step."""
        self.turn = Turn(zone, self.share, 1 + (secret & 0xFFF) / 0xFFF)
        self.dating = 0, 0
        """The day on which it was last sent, and the digest of the calendar until then."""
        self.contexts: dict[Context, int] = {}
        """Each with a hash of its answer, or 0 if that has changed since the zone's review."""
        self.has_lost = False
        """Whether a context has gone since that review."""
        self.offers: dict[Context, Offered] = {}
        """Kept while it is asked live, since it then renews them each minute."""
        self.digest = -1
        self.is_blind = False
        """Whether it is swept on a guess, and nothing is known to have been sent for it."""
        self.tries: dict[int, tuple[float, float]] = {}
        """For each recent record with the present answers: when it was sent, and the lease."""
        self.matters_until = -inf
        """Till then a keeper that missed the last change may serve what that replaced."""
        self.skew_s: int | None = None
        """As in its row. It names midnights by the wall clock, which may yet be put right."""
        self.safe_until = -inf
        """Till then the keepers have its offers, and would label for them two minutes later."""


class Depositing:
    def __init__(
        self, host: Host, expert: Expert, links: Links, shelved: dict[bytes, bytes]
    ) -> None:
        self._host, self._agenda, self._expert, self._links = host, host.agenda, expert, links
        settings = host.settings
        self._ledger = Ledger(host, shelved)
        self._pacer = Pacer(host.agenda, settings.kind == "fog")
        self.zones: dict[int, Own] = {}
        self.zones_version = 0
        """It changes when hubs should be told the zones again."""
        self.unsettled: set[int] = set()
        """Zones whose answers may be unknown to some side that can vouch."""
        self.changed_at = -inf
        """When a record last replaced other answers."""
        self.on_change: Callable[[], None] = lambda: None
        self.refused = ""
        self.strained_at = -inf
        self.longest_s = 0.0 if settings.live or settings.kind == "fog" else settings.deposit_s
        """The longest lease that this device agrees to. Hubs may set a shorter one."""
        self._ahead_s, self._news_at, self._work_at = 0.0, -inf, -inf
        self._filed_at, self._voided_at, self._tidy_at = host.agenda.now, 0.0, -inf
        self._needy: list[int] = []
        self._terms: tuple[float, list[int]] | None = None
        self._went_by = host.calendar(), host.outdated(), host.signer()
        self._jobs: deque[tuple[Callable[[int], None], list[int]]] = deque()
        """What is to be done for each of some zones or contexts, the last first."""
        self._unreviewed: dict[int, float] = {}
        """Zones that may have changed, and when. The most urgent is last."""
        self._unsent: set[int] = set()
        self._unnamed: set[int] = set()
        """The zones whose changes have yet to be sent, and those of them that no hub knows of."""
        self._news: dict[int, tuple[float, Leased]] = {}
        """The records that have lately replaced answers, the earliest first, and when."""
        self._news_again: list[int] = []
        self._has_receipt = self._has_fewer = self._is_filing = self._has_compared = False
        self._shown, self._awaited = set[int](), set[int]()
        """The zones whose numbers an entry has shown, and those whose it has asked for."""
        self._awaited_until, self._witnessed_at, self._skew_s = -inf, -inf, inf
        known = [zone for zone in self._ledger.entries if zone in host.city.place_of]
        self._for_each(known, self._take_up)
        self._for_each([self._ledger.probe] * (self._ledger.probe >= 0), self._sweep)
        self.follow_map()

    def _take_up(self, zone: int) -> None:
        """From the last run."""
        own, row = self._own(zone), self._ledger.entry(zone).row
        if row is not None and self._ledger.is_sound:
            own.digest, own.dating, own.skew_s = row.digest, row.dating, row.skew_s
            if row.lease_s > max(self.longest_s, LIVE_S):  # it has turned live
                self._ledger.owe(zone)
                self._pacer.changed(own.turn, TAKES_BACK)
        else:
            self._ledger.assume_out(zone, own.share)
        own.has_lost = True
        own.is_blind = self._ledger.is_guessing and row is not None and row.digest == BLIND
        self._suspect(zone)

    # Slices

    def _for_each(self, some: Iterable[int], action: Callable[[int], None]) -> None:
        if left := list(some):
            self._jobs.append((action, left))

    def _work(self) -> None:
        room, jobs, held = CONTEXTS_A_TURN, self._jobs, list[Turn]()
        while jobs and room > 0:
            action, left = jobs[0]
            one, room = left.pop(), room - 1
            if not left:
                jobs.popleft()
            action(one)
        has_renewed = not self.longest_s
        room, self._is_filing = (0, self._is_filing) if jobs else (CONTEXTS_A_TURN, False)
        while self._unreviewed and room > 0:
            if not has_renewed and self._is_new(next(reversed(self._unreviewed))):
                has_renewed = True
                self._renew_witness(held)
            zone, at = self._unreviewed.popitem()
            room -= self._review(self.zones[zone], at, held)
            if not has_renewed and zone in self._ledger.owed and self._is_witness_old():
                has_renewed = True
                self._renew_witness(held)
        self._ledger.write(partial(self._shelved, held))
        self._compare_maps()
        self._tell_of_fewer()
        if (jobs or self._unreviewed) and self._work_at <= self._agenda.now:
            self._work_at = self._agenda.now + SOONEST_S
            self._agenda.at(self._work_at, self._work_on)

    def _is_new(self, zone: int) -> bool:
        return bool(self.zones[zone].contexts) and self._ledger.entry(zone).row is None

    def _witness(self) -> Own | None:
        entries = self._ledger.entries
        zones = [z for z, own in self.zones.items() if own.contexts and z in entries]
        witness = min([zone for zone in zones if entries[zone].row], default=None)
        return None if witness is None else self.zones[witness]

    def _is_witness_old(self) -> bool:
        return self._agenda.now > self._witnessed_at + _WITNESS_S

    def _renew_witness(self, held: list[Turn]) -> None:
        self._witnessed_at = self._agenda.now
        if (own := self._witness()) is not None and own.turn.zone not in self._ledger.owed:
            self._void(own)
            self._number(own, held)
            self._pacer.want_within(own.turn, 0.0)

    def _work_on(self) -> None:
        self._work()
        if not (self._jobs or self._unreviewed):
            self.on_change()

    def _shelved(self, held: list[Turn]) -> None:
        for turn in held:
            self._pacer.release(turn)
        self._agenda.at(self._agenda.now, self._tell_role)

    def _tell_role(self) -> None:
        self.on_change()

    # The model's changes

    def published(self, contexts: Iterable[Context]) -> None:
        host = self._host
        if (goes_by := (host.calendar(), host.outdated(), host.signer())) != self._went_by:
            self._went_by = goes_by
            self._for_each(self._ledger.entries, self._suspect)
        self._file_all(contexts)

    def follow_map(self) -> None:
        """Roads may have been retired or added."""
        self._for_each(self._ledger.to_sweep(), self._sweep)
        self._for_each(self.zones, self._refile)
        self._file_all(self._host.model.estimates)

    def sweep(self, started_at: float) -> None:
        """A run before then, which its disk may have forgotten, can have deposited anywhere."""
        ledger, lease_s = self._ledger, self._host.settings.deposit_s

        def withdraw(zone: int) -> None:
            if not ((own := self._own(zone)).contexts or zone in ledger.owed):
                own.is_blind, own.digest = zone not in ledger.entries, -1
                ledger.note_out(zone, started_at + own.share * lease_s)
                self._suspect(zone)

        if self._agenda.now < started_at + lease_s:
            self._for_each(self._host.city.zones, withdraw)
            self._file_all(())

    def _file_all(self, contexts: Iterable[Context]) -> None:
        self._for_each(contexts, self._file)
        self._is_filing, self._filed_at = True, self._agenda.now
        self._work()

    def _own(self, zone: int) -> Own:
        if zone not in self.zones:
            self.zones[zone] = Own(self._host.settings.alias_key, zone)
            self.zones_version += 1
        return self.zones[zone]

    def _sweep(self, zone: int) -> None:
        ledger, own = self._ledger, self._own(zone)
        own.is_blind |= ledger.is_guessing and zone != ledger.probe and zone not in ledger.entries
        own.digest = -1
        ledger.assume_out(zone, own.share)
        self._suspect(zone)

    def _refile(self, zone: int) -> None:
        zone_of, own = self._host.city.zone_of, self.zones.get(zone)
        if own is not None:
            kept = {one: 0 for one in own.contexts if zone_for(zone_of, one) == zone}
            own.contexts, own.offers = kept, {}
            self._suspect(zone)

    def _file(self, context: Context) -> None:
        zone = zone_for(self._host.city.zone_of, context)
        is_offered = context in self._host.model.estimates
        if zone is not None and (is_offered or zone in self.zones):
            own = self._own(zone)
            own.offers.pop(context, None)
            if is_offered:
                own.contexts[context], own.is_blind = 0, False
            elif own.contexts.pop(context, None) is not None:
                own.has_lost = True
            self._suspect(zone)

    def _suspect(self, zone: int) -> None:
        if (own := self.zones.get(zone)) is not None:
            if self._unreviewed.pop(zone, None) is None:
                self._pacer.hold(own.turn)
                self.unsettled.add(zone)
            self._unreviewed[zone] = self._filed_at

    def _coming(self, own: Own) -> list[tuple[float, list[Item]]]:
        """A device that is asked live speaks for itself."""
        coming = self._host.model.coming if self.longest_s else ()
        return [(at, items) for at, model in coming if (items := _items(model, own))]

    def _review(self, own: Own, suspected_at: float, held: list[Turn]) -> int:
        """Returns how much work that was. A record that has changed is `held` for its row."""
        host, ledger, turn, zone = self._host, self._ledger, own.turn, own.turn.zone
        new = [context for context, mark in own.contexts.items() if not mark]
        for context in new:
            own.contexts[context] = _mark(host.model, context)
        marks = sum(own.contexts.values()) % (1 << 63)
        said = encode((host.city.register, marks, self._coming(own), self._went_by[1:]))
        digest = int.from_bytes(blake2s(said, key=host.settings.alias_key, digest_size=7).digest())
        day, calendar = own.dating
        if digest != own.digest or calendar != digest_until(host.calendar(), day):
            own.digest, turn.changed_at = digest, suspected_at
            is_out = self._agenda.now < ledger.entry(zone).until
            rank = (REPLACES, TAKES_BACK)[own.has_lost] if is_out else ADDS
            self._pacer.changed(turn, RENEWS if own.is_blind else rank)
            ledger.owe(zone)
            self._void(own)
            self._number(own, held)
            if own.contexts and zone not in self._unsent:
                self._unsent.add(zone)
                self._unnamed.add(zone)
        elif turn.safe:
            self.unsettled.discard(zone)
        own.has_lost = False
        self._pacer.release(turn)
        return len(new) + len(own.contexts) // 64 + 1

    def _void(self, own: Own) -> None:
        own.tries = {}  # or a late receipt would take the place of the void row
        self._ledger.void(own.turn.zone, own.share * max(self.longest_s, LIVE_S), own.is_blind)

    def _number(self, own: Own, held: list[Turn]) -> None:
        if self._terms is not None:
            self._ledger.note_number(own.turn.zone, own.shift, self._ahead_s)
        self._pacer.hold(own.turn)
        held.append(own.turn)

    # Sending

    @property
    def due_at(self) -> float:
        """When there is next a record to send."""
        return (
            self._agenda.now
            if self._jobs or self._news_again or not self._terms
            else self._pacer.due_at()
        )

    def due(
        self, lease_s: float, homes: list[int], ahead_s: float, room: int = BATCH_BYTES
    ) -> list[Leased]:
        """The records to send now. With no lease it sends offers, to be asked for through `homes`.

        The hubs' common clock is `ahead_s` ahead of this node's.
        """
        pacer, terms = self._pacer, (lease_s, [] if lease_s else homes)
        pacer.strained_at, pacer.lasts_long = self.strained_at, lease_s > _LONGEST_WAIT_S
        self._ahead_s = ahead_s
        if terms != self._terms:
            # Offers that were made for a phone are not given to boxes, so no receipt is coming.
            is_back = lease_s > 0 and self._terms is not None and not self._terms[0]
            want = pacer.want_within if is_back else pacer.want_with_back_off
            self._hurry(self._ledger.entries, want, _SOONEST_S)
            if self._terms is None and lease_s:
                self._for_each(self._ledger.entries, partial(self._recall, lease_s))
            self._terms = terms
            self._serve_needy()  # an old receipt is no use to those zones
        skew_s = self._host.wall() - self._agenda.now - ahead_s
        if abs(skew_s - self._skew_s) > AGREED_S:
            self._skew_s = skew_s
            self._for_each(self.zones, self._check_midnights)
            self._work()
        self._compare_maps()
        if self._agenda.now > self.changed_at + GRACE_S:
            self._news = {}
        records, held = list[Leased](), list[Turn]()
        while room > 0 and self._news_again:
            room -= self._tell_again(self._news_again.pop(), records)
        while room > 0 and not self._jobs and (turn := pacer.take()) is not None:
            own, entry = self.zones[turn.zone], self._ledger.entry(turn.zone)
            covers = self._ledger.covers(turn.zone, own.share * (lease_s or LIVE_S), lease_s > 0)
            if covers and abs(entry.numbered_by - ahead_s) < AGREED_S:
                records.append(self._record(own, lease_s, homes))
                size = size_of(records[-1][0])
                pacer.sent(turn, size)
                room -= size
            else:
                if not covers:
                    self._void(own)
                self._number(own, held)
                room -= BATCH_BYTES // 1000
        self._ledger.write(partial(self._shelved, held))
        return records

    def _check_midnights(self, zone: int) -> None:
        own = self.zones.get(zone)
        if own and own.skew_s is not None and abs(own.skew_s - self._skew_s) > GRACE_S:
            own.skew_s = None
            self._pacer.changed(own.turn, REPLACES)
            self.unsettled.add(zone)

    def _tell_again(self, zone: int, records: list[Leased]) -> int:
        """Returns the size of what it adds."""
        if zone in self.unsettled or zone not in self._news:
            return 0
        at, (record, left_ms) = self._news[zone]
        records.append((record, max(left_ms - in_ms(self._agenda.now - at), 0)))
        return size_of(record)

    def _compare_maps(self) -> None:
        if self._ledger.is_unsure and not (self._jobs or self._unreviewed):
            hubs = [one for one in self._links.all.values() if one.member and not one.foreign]
            theirs = [one.hello.map.revision for one in hubs if one.hello is not None]
            has_met = self._has_receipt or (bool(theirs) and not self._ledger.owed)
            if has_met and max([0, *theirs]) <= revision_of(self._host.city):
                self._ledger.has_latest_map()

    def _recall(self, lease_s: float, zone: int) -> None:
        """A cold start sends nothing whose receipt still has long to last."""
        if (own := self.zones.get(zone)) is None:
            return
        entry = self._ledger.entry(zone)
        row, lasts_s = entry.row, own.share * lease_s
        if row and row.at and row.digest == own.digest and self._ledger.covers(zone, lasts_s, True):
            sent_at = row.at - self._ahead_s
            due_at = sent_at + own.renewal * lease_s
            if sent_at - AGREED_S <= self._agenda.now < due_at:
                own.turn.sent_at, own.turn.wanted_at, entry.until = sent_at, inf, sent_at + lasts_s
                self._pacer.was_receipted(own.turn, due_at)
                own.safe_until = entry.until - AGREED_S
                if zone not in self._unreviewed:
                    self.unsettled.discard(zone)

    def _empty(self, zone: int, number: int) -> Record:
        seal = seal_of(key_mark(self._host.settings.alias_key), zone)
        return Record(zone, self._expert.name_in(zone), seal, number)

    def _record(self, own: Own, lease_s: float, homes: list[int]) -> Leased:
        host, now, ledger, zone = self._host, self._agenda.now, self._ledger, own.turn.zone
        entry, lasts_s = ledger.entry(zone), own.share * (lease_s or LIVE_S)
        number, entry.numbered_by = entry.number, inf
        if not own.turn.safe or (own.contexts and own.safe_until < now):
            self.unsettled.add(zone)  # a renewal has gone unanswered, or the receipt is void
        own.tries = dict([*own.tries.items(), (number, (now, lease_s))][-_TRIES_KEPT:])
        self._unsent.discard(zone)
        replaces = zone in ledger.owed and now < entry.until
        if own.contexts:
            ledger.note_out(zone, now + lasts_s)
        if host.observer is not None:
            host.observer.deposited(zone, number)
        after_ms = in_ms(max(entry.until - now - lasts_s, 0.0))
        record = replace(self._empty(zone, number), after_ms=after_ms, blind=own.is_blind)
        if own.contexts and lease_s:
            day, calendar = own.dating = host.today(), digest_until(host.calendar(), host.today())
            coming = [
                (in_ms(lasts_s - at + host.wall()) + after_ms, later)
                for at, later in self._coming(own)
                if 0 < at - host.wall() < lasts_s
            ]
            own.skew_s = round(self._skew_s) if self._coming(own) else None
            record = replace(record, day=day, calendar=calendar, outdated=host.outdated())
            record = replace(record, items=_items(host.model, own), coming=coming)
        elif own.contexts:
            for context in sorted(own.contexts.keys() - own.offers.keys()):
                if context in host.model.estimates:
                    own.offers[context] = _offered(host.model, context, self.longest_s > 0)
            offers = list(own.offers.values())
            record = replace(record, offers=offers, homes=homes, digest=own.digest)
        leased = record, in_ms(lasts_s) + after_ms
        self._news.pop(zone, None)
        if replaces:
            self._news[zone], self.changed_at = (now, leased), now
        return leased

    def batch(self, records: list[Leased]) -> Deposit:
        """Those that were due, with word of what is still to come and of what is urgent."""
        more = len(self._unsent) > _SHORT_BACKLOG
        named, self._unnamed = self._unnamed & self._unsent if more else self._unsent, set()
        owns = [(one.zone, self.zones.get(one.zone)) for one, _ in records]
        news = [zone for zone, own in owns if not own or self._is_news(own)]
        return Deposit(LEVEL, records, sorted(named), news, more)

    def _is_news(self, own: Own) -> bool:
        """What a box sweeps away are mere offers, which no keeper can serve without asking it."""
        is_sweep = self._host.settings.kind == "fog" and not own.contexts
        return own.turn.safe or own.turn.rank < (REPLACES if is_sweep else ADDS)

    def send_again(self) -> None:
        """Keepers that have given this device up ask it again once they have its records anew."""
        self._bring_forward(self._ledger.entries, 0.0)

    def probe_again(self) -> None:
        """No table was whole before `init`. A probe that stays open may end in a sweep."""
        if (own := self.zones.get(self._ledger.probe)) is not None and own.turn.safe:
            self._pacer.want_within(own.turn, _SOONEST_S)

    def lost(self) -> float:
        """The operator has given zones up, or replaced the signer, so no receipt may hold.

        Returns a time by the hubs' clock that none of those is later than, though it went back.
        """
        dates = [one.row.at for one in self._ledger.entries.values() if one.row is not None]
        self._for_each(() if self.refused else self._ledger.entries, self._distrust)
        self._work()
        return max([self._agenda.now + self._ahead_s, *dates])

    def _distrust(self, zone: int) -> None:
        if (own := self.zones.get(zone)) is not None:
            own.safe_until = -inf
            self._pacer.want_within(own.turn, 0.0)

    def voided(self, at: float) -> None:
        if at > self._voided_at:
            self._voided_at = at
            self.distrust_until(at)

    def distrust_until(self, at: float) -> None:
        """Deposits from before then, by the hubs' clock, may be gone in spite of their receipts."""

        def send_if_earlier(zone: int) -> None:
            if (own := self.zones.get(zone)) and own.turn.sent_at + self._ahead_s < at + _SOONEST_S:
                self._distrust(zone)

        self._for_each(self._ledger.entries, send_if_earlier)
        self._work_on()

    def entry_changed(self, has_all: bool) -> None:
        """A receipt comes sooner than a second side is found, which would serve the old answers.

        If it `has_all` that was under way, new numbers would only undo what keepers have confirmed.
        """
        since = self._agenda.now - GRACE_S
        self._news_again = [zone for zone, one in self._news.items() if one[0] > since]
        self._unnamed = set(self._unsent)
        self._pacer.start_over()
        self._repeat_within(RESEND_S if has_all else _SOONEST_S)

    def hubs_changed(self, needy: list[int]) -> None:
        """Other keepers are in reach. The `needy` zones may have none that has their records."""
        self._repeat_within(RESEND_S)
        self._needy = needy
        self._serve_needy()

    def _serve_needy(self) -> None:
        """A withdrawal is small, and its keeper there may be serving what was erased."""
        now, zones = self._agenda.now, self.zones
        recent = [zone for zone in self._needy if zone in zones and now < zones[zone].matters_until]
        self._bring_forward([zone for zone in recent if not zones[zone].contexts], _SOONEST_S)
        self._bring_forward(self._needy, RESEND_S)

    def refresh(self, zones: Iterable[int]) -> None:
        """These may have no keeper in reach that serves them for more than three minutes."""
        self._bring_forward(zones, REFRESH_S)

    def _repeat_within(self, gap_s: float) -> None:
        self._news_at = self._agenda.now
        self._hurry(self.zones, self._pacer.repeat_within, gap_s)

    def _bring_forward(self, zones: Iterable[int], gap_s: float) -> None:
        self._hurry(zones, self._pacer.want_within, gap_s)

    def _hurry(
        self, zones: Iterable[int], how: Callable[[Turn, float], None], gap_s: float
    ) -> None:
        def hurry(zone: int) -> None:
            if (own := self.zones.get(zone)) is not None:
                how(own.turn, gap_s)

        self._for_each(() if self.refused else zones, hurry)
        if self._jobs:
            self._work()

    # Receipts

    def on_receipts(self, receipts: list[Receipt], with_most: bool) -> None:
        """`with_most` is whether their giver hears two thirds of the hubs."""
        for receipt in receipts:
            own = self.zones.get(receipt.zone)
            if receipt.number == _LOWEST and (receipt.highest or receipt.safe):
                self.on_held(receipt.zone, receipt.highest)
            if own is None or receipt.number not in own.tries:
                continue
            turn, entry = own.turn, self._ledger.entry(receipt.zone)
            if entry.number < receipt.highest < _HIGHEST:
                self._outbid(turn, receipt.highest)
            elif receipt.reason not in ("", "outbid"):
                self.refused = receipt.reason
                self._pacer.was_refused(turn, _LONGEST_WAIT_S)
                self.unsettled.discard(receipt.zone)
            elif receipt.safe:
                if receipt.zone == self._ledger.probe and receipt.whole:  # it has no past there
                    lease_s = max([lease_s or LIVE_S for _, lease_s in own.tries.values()])
                    entry.until = min(entry.until, turn.sent_at + own.share * lease_s)
                self._settle(own, receipt.number)
                if receipt.zone == self._ledger.probe:
                    self._probed(own, receipt.whole)
            elif not receipt.reason and not turn.safe:
                is_latest = receipt.number == entry.number and turn.sent_at >= self._news_at
                self._pacer.was_spread(turn, is_latest and not with_most)
        self._ledger.write(lambda: None)
        self._compare_maps()
        self._tell_of_fewer()
        if self.due_at == -inf:
            self._agenda.at(self._agenda.now, self._tell_role)  # the next batch need not wait

    def save(self) -> None:
        self._ledger.save()

    def on_held(self, zone: int, number: int) -> None:
        """A keeper's. It shows a phone that has nothing to send that a copy of it has run."""
        own, entry = self.zones.get(zone), self._ledger.entries.get(zone)
        self._awaited.discard(zone)
        if not self._has_compared:
            self._shown.add(zone)
        if own and entry and entry.is_tentative and entry.number < number < _HIGHEST:
            self._outbid(own.turn, number)

    def ask_held(self) -> Deposit | None:
        """Once in a run: records that any outbids, so that keepers say their numbers.

        It asks about its witness, and about its best zone if its entry has shown no number.
        """
        if self._has_compared or self._jobs or self._unreviewed:
            return None
        self._has_compared, witness = True, self._witness()
        zones = [] if self._shown else self.best_known()[:1]
        zones += [] if witness is None else [witness.turn.zone]
        asked = {zone for zone in zones if self._ledger.entry(zone).is_tentative}
        self._awaited = asked - self._shown - self.unsettled  # whose own records will show it
        self._awaited_until = self._agenda.now + PRESENT_S
        records = [(replace(self._empty(z, _LOWEST), blind=True), 0) for z in sorted(self._awaited)]
        return Deposit(LEVEL, records) if records else None

    def _outbid(self, turn: Turn, highest: int) -> None:
        entry = self._ledger.entry(turn.zone)
        entry.number, entry.numbered_by = highest, inf
        self._pacer.changed(turn, turn.rank)
        self.unsettled.add(turn.zone)
        if entry.is_tentative:
            self._host.rolled_back()
        if entry.is_tentative or turn.zone == self._ledger.probe:
            self._ledger.end_probe(True)
            self.follow_map()

    def _settle(self, own: Own, number: int) -> None:
        turn, zone, (sent_at, lease_s) = own.turn, own.turn.zone, own.tries[number]
        own.tries = {later: one for later, one in own.tries.items() if later > number}
        lasts_s, self.refused, self._has_receipt = own.share * (lease_s or LIVE_S), "", True
        if self._host.observer is not None:
            kept_s = lasts_s - min(AGREED_S, lasts_s / 20)
            self._host.observer.receipted(zone, number, sent_at + kept_s - self._agenda.now)
        row, latest = self._ledger.entry(zone).row, self._agenda.now + LAST_RESORT_S
        if zone in self._ledger.owed and not (own.is_blind or zone == self._ledger.probe):
            own.matters_until = latest
        elif row is not None and row.matters_until and own.matters_until == -inf:
            own.matters_until = min(row.matters_until - self._ahead_s, latest)
        # Keepers mark the lapse of a deposit for that long, but forget a live offer at once.
        unmarked_s = 0.0 if lease_s else TRUST_S - GRACE_S
        own.safe_until = sent_at + lasts_s - min(AGREED_S, lasts_s / 20) - unmarked_s
        renew_at = sent_at + (own.renewal * lease_s or REFRESH_S) if own.contexts else inf
        self._pacer.was_receipted(turn, turn.due_at if own.tries else renew_at)
        stands = lease_s > 0 and all(later_s == lease_s for _, later_s in own.tries.values())
        at = sent_at + self._ahead_s if stands else 0.0
        until = 0.0 if own.contexts else max(own.matters_until + self._ahead_s, 0.0)
        self._ledger.note_receipt(
            zone, own.digest, own.dating, turn.sent_at, lasts_s, at, until, own.skew_s
        )
        if zone not in self._unreviewed:
            self.unsettled.discard(zone)
            self._forget_if_empty(zone)

    def _probed(self, own: Own, is_whole: bool) -> None:
        if self._ledger.probe_had_receipt(is_whole):
            self.follow_map()
        elif self._ledger.probe >= 0:
            self._pacer.want_within(own.turn, RESEND_S)
        self._forget_if_empty(own.turn.zone)

    def _forget_if_empty(self, zone: int) -> None:
        """A withdrawal is kept while it matters, also through a restart, for needy sides."""
        own, now = self.zones.get(zone), self._agenda.now
        if own is None or own.contexts or zone in self._unreviewed or zone in self._ledger.owed:
            return
        if zone == self._ledger.probe:
            return
        if now >= own.matters_until:
            self._pacer.hold(own.turn)
            self._ledger.forget(zone)
            self.unsettled.discard(zone)
            del self.zones[zone]
            self._has_fewer = True
        elif self._tidy_at <= now:
            self._tidy_at = max(own.matters_until, now + GRACE_S)
            self._agenda.at(self._tidy_at, self._tidy)

    def _tidy(self) -> None:
        self._for_each(self.zones, self._forget_if_empty)
        self._work_on()

    def _tell_of_fewer(self) -> None:
        if self._has_fewer and len(self.unsettled) <= _SHORT_BACKLOG:
            self._has_fewer, self.zones_version = False, self.zones_version + 1

    # For the node's status

    @property
    def spread(self) -> bool:
        return all(self.zones[zone].turn.spread for zone in self.unsettled)

    def unreceipted(self) -> list[int]:
        """The zones in which it has offers that no lasting receipt covers."""
        soon, owed = self._agenda.now + GRACE_S, self._ledger.owed
        return [
            zone
            for zone, own in self.zones.items()
            if own.contexts and (own.safe_until < soon or zone in owed or zone in self._unreviewed)
        ]

    def last_change_in(self, zones: list[int]) -> float:
        return max([self.zones[z].turn.changed_at for z in zones if z in self.zones], default=-inf)

    def has_news(self) -> bool:
        return bool(self._ledger.owed) and not self.spread

    def is_all_safe_since(self, at: float) -> bool:
        return all(own.turn.safe and own.turn.sent_at >= at for own in self.zones.values())

    def shared_s(self) -> float | None:
        """While a change has no receipt: how much longer what it replaces may be served."""
        return self._ledger.shared_s(self._is_filing or bool(self._unreviewed))

    def rest_s(self) -> float:
        """Until all that was sent together is due, so that one run renews it and not one each."""
        now, lease_s = self._agenda.now, self._terms[0] if self._terms else 0.0
        turns = [own.turn for own in self.zones.values() if own.contexts]
        if self.due_at <= now or self.unsettled or not all(turn.safe for turn in turns):
            return 0.0
        if self._awaited and now < self._awaited_until:  # the reply may show a rollback
            return 0.0
        oldest = min([inf] + [turn.sent_at for turn in turns])
        return max(oldest + _ALL_DUE * lease_s - now, 0.0) if lease_s else inf

    def warnings(self) -> list[str]:
        return [f"the hubs refuse this device's answers: {self.refused}"] if self.refused else []

    def best_known(self) -> list[int]:
        """Ties fall differently for each device, or all would gather at the same hubs."""
        ranks = [(-len(own.contexts), own.shift, zone) for zone, own in self.zones.items()]
        return [zone for _, _, zone in sorted(ranks)]


def _items(model: Published, own: Own) -> list[Item]:
    items = []
    for context in sorted(own.contexts):
        if (estimate := model.estimates.get(context)) is not None:
            (segment, slot), version = split(context), model.version_of(context)
            items.append(Item(segment, slot, version, estimate, model.day_of(context)))
    return items


def _mark(model: Published, context: Context) -> int:
    if (estimate := model.estimates.get(context)) is None:
        return 1
    said = encode((*split(context), model.version_of(context), estimate, model.day_of(context)))
    return int.from_bytes(blake2s(said, digest_size=6).digest()) + 1


def _offered(model: Published, context: Context, deposits: bool) -> Offered:
    said, (segment, slot), day = model.estimates[context], split(context), model.day_of(context)
    confidence, exits = round(said.confidence * 1000), tuple([turn.exit for turn in said.turns])
    version = model.version_of(context) if deposits else None
    return Offered(segment, slot, confidence, said.count, idle_of(said), day, exits, version)
