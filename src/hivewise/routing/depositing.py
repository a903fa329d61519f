"""A device's own records: when each is sent, and what has a receipt. Boxes have them too.

A zone is noted on the shelf before anything new is sent for it. So after a crash the device still
knows every zone from which it may have to withdraw. After a restore it does not, so it withdraws
from all the zones around those that it knows.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable
from functools import partial
from hashlib import blake2s
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import digest_until
from hivewise.model.confidence import idle_of
from hivewise.model.context import SLOT_BITS, Context, split
from hivewise.model.estimate import Published
from hivewise.pki.identity import key_mark
from hivewise.routing import saved
from hivewise.routing.asking import Expert
from hivewise.routing.clock import AGREED_S
from hivewise.routing.greetings import encode, in_ms
from hivewise.routing.interface import Host
from hivewise.routing.messages import Item, Leased, Offered, Receipt, Record
from hivewise.routing.params import GRACE_S, SOONEST_S
from hivewise.routing.records import HELD_S, LIVE_S, seal_of

_SOONEST_S: Final = 1.0
_RESEND_S: Final = HELD_S - 1.0
"""Until then the entry has the record, and gives it to any keeper that returns."""
_APART_S: Final = 30.0
"""Between resends on a side that can give no receipt, once its keepers have the record."""
_REFRESH_S: Final = 55.0
"""Between renewals of live offers, and of deposits where no keeper's table is whole."""
_LEAST_SHARE: Final = 0.8
"""Of the lease, for which a record lasts."""
_LONGEST_WAIT_S: Final = 3600.0
"""After a refusal, which only an upgrade is likely to end."""
_HIGHEST: Final = 1 << 61
"""No clock gives a higher number, and to outbid one could leave the wire's range."""
_TRIES_KEPT: Final = 6
_BATCH_ITEMS: Final = 1000
"""Sent at once, so that a long history neither stalls the node nor fills a link."""
CONTEXTS_A_TURN = 2000
"""Zones are reviewed until they have had so many, and then the node serves others for a turn."""
_MOST_SWEPT: Final = 2500
"""The zones from which a restored phone withdraws unasked. Each costs its keepers a record."""
_MOST_SWEPT_LIVE: Final = 500
"""The same for a device that is asked live, whose other offers lapse within minutes."""


class Own:
    """This device's record in one zone."""

    def __init__(self, key: bytes, zone: int) -> None:
        secret = int.from_bytes(blake2s(b"lease %d" % zone, key=key, digest_size=8).digest())
        # Numbers and expiries are on keepers' disks. If they agreed, they would join the aliases.
        self.shift, self.share = secret >> 24, _LEAST_SHARE + 0.15 * (secret & 0xFFFFFF) / 0xFFFFFF
        self.renewal = 0.26 + 0.12 * (secret & 0xFFF) / 0xFFF
        """The share of the lease after which it is renewed, so that records fall out of step."""
        self.stagger = 1 + (secret & 0xFFF) / 0xFFF
        """Records that went to strained hubs in one wave are not repeated in another."""
        self.dating = 0, 0
        """The day on which it was last sent, and the digest of the calendar until then."""
        self.contexts: dict[Context, int] = {}
        """Each with a hash of its answer, or 0 if that has changed since the zone's review."""
        self.offers: dict[Context, Offered] = {}
        """Kept while it is asked live, since it then renews them each minute."""
        self.digest = -1
        self.number = 0
        self.unshelved = 0
        """How many writes must reach the disk before it is sent."""
        self.tries: dict[int, tuple[float, float]] = {}
        """For each recent record with the present answers: when it was sent, and its lease."""
        self.sent_at = self.due_at = -inf
        self.wanted_at = inf
        """When it is to be sent for its side's sake, whatever receipt comes."""
        self.shared_until = -inf
        """When all that has been sent will have lapsed."""
        self.spread = self.safe = False
        """Whether the latest record has reached the keepers of one side, and has a receipt."""
        self.changed = True
        """Whether no record with the present answers has had a receipt."""
        self.earlier: saved.Sent | None = None
        """From the last run, until the hubs' clock can tell how old that is."""

    def is_routine(self) -> bool:
        """Whether it has a receipt or can get none on this side, and no keeper needs it sooner."""
        rested = self.due_at >= self.sent_at + _APART_S
        return self.spread and rested and self.wanted_at >= self.sent_at + _REFRESH_S


class Depositing:
    def __init__(self, host: Host, expert: Expert, shelved: dict[bytes, bytes]) -> None:
        self._host, self._agenda, self._expert = host, host.agenda, expert
        self.zones: dict[int, Own] = {}
        self.unsettled: set[int] = set()
        """Zones whose answers may be unknown to some side that can vouch."""
        self.due_at = self.changed_at = -inf
        """When there is next a record to send, and when one last replaced other answers."""
        self.on_change: Callable[[], None] = lambda: None
        self.refused = ""
        self.strained_at = -inf
        """After the hubs were strained, deposits that are no news are repeated less often."""
        settings = host.settings
        self.longest_s = 0.0 if settings.live or settings.kind == "fog" else settings.deposit_s
        """The longest lease that this device agrees to. Hubs may set a shorter one."""
        self._ahead_s, self._news_at = 0.0, -inf
        self._needy: list[int] = []
        self._terms: tuple[float, list[int]] | None = None
        self._went_by = host.calendar(), host.outdated()
        self._unswept_until = self._review_at = -inf
        self._unreviewed: dict[int, None] = {}
        """Zones that may have changed, the most urgent last. None is sent until it is reviewed."""
        self._news: dict[int, tuple[float, Leased]] = {}
        """The latest records that had changes, and when each was sent."""
        self._has_new_side = False
        for key, data in shelved.items():
            sent = saved.read(data, saved.Sent) if key[:1] == saved.OWN else None
            if sent is not None and key == saved.OWN:
                self._note_unswept(min(sent.at - host.wall(), 0.0) + sent.lease_s)
            elif sent is not None:
                own = self._own(saved.zone_in(key))
                own.number, own.shared_until = sent.number, host.agenda.now + sent.lease_s
                if not settings.restored:
                    own.digest, own.dating, own.earlier = sent.digest, sent.dating, sent
                    own.changed = sent.lease_s > max(self.longest_s, LIVE_S)  # it has turned live
        if settings.restored or not (settings.newcomer or host.memory or shelved):
            self._sweep()
        self._review({*self.zones, *self._file(host.model.estimates)})
        self.unsettled.update(self.zones)

    def _sweep(self) -> None:
        """Its disk has lost some of its past, in which it may have deposited anywhere."""
        zones, most = self._host.city.zones, _MOST_SWEPT if self.longest_s else _MOST_SWEPT_LIVE
        known = sorted([bisect_left(zones, zone) for zone in self.zones]) or [0]
        for place in sorted(range(len(zones)), key=partial(_distance, known))[:most]:
            self._own(zones[place])
        for own in self.zones.values():
            own.shared_until = max(own.shared_until, self._agenda.now + self._most_s(own))
        if len(zones) > most and self.longest_s:
            self._note_unswept(self.longest_s)

    def _note_unswept(self, left_s: float) -> None:
        self._unswept_until = self._agenda.now + left_s
        note = encode(saved.Sent(0, left_s, at=self._host.wall())) if left_s > 0 else None
        self._host.shelf.write({saved.OWN: note}, lambda: None)

    def _most_s(self, own: Own) -> float:
        return own.share * max(self.longest_s, LIVE_S)

    # The model's changes

    def published(self, contexts: Iterable[Context]) -> None:
        zones, goes_by = self._file(contexts), (self._host.calendar(), self._host.outdated())
        if goes_by != self._went_by:
            self._went_by = goes_by
            self._review(set(self.zones))
        self._review(zones)

    def follow_map(self) -> None:
        """Roads may have been retired or added."""
        for own in self.zones.values():
            own.contexts, own.offers = {}, {}
        self._review({*self.zones, *self._file(self._host.model.estimates)})

    def _own(self, zone: int) -> Own:
        if zone not in self.zones:
            self.zones[zone] = Own(self._host.settings.alias_key, zone)
        return self.zones[zone]

    def _file(self, contexts: Iterable[Context]) -> set[int]:
        estimates, zone_of, zones = self._host.model.estimates, self._host.city.zone_of, set()
        for context in contexts:
            zone = zone_of.get(context >> SLOT_BITS)
            if zone is not None and (context in estimates or zone in self.zones):
                own = self._own(zone)
                own.contexts[context] = 0
                own.offers.pop(context, None)
                if context not in estimates:
                    del own.contexts[context]
                zones.add(zone)
        return zones

    def _coming(self, own: Own) -> list[tuple[float, list[Item]]]:
        """A device that is asked live speaks for itself."""
        coming = self._host.model.coming if self.longest_s else ()
        return [(at, items) for at, model in coming if (items := _items(model, own))]

    def _review(self, zones: set[int]) -> None:
        for zone in sorted(zones, reverse=True):
            self._unreviewed[zone] = self._unreviewed.pop(zone, None)
        self.unsettled |= zones
        host, room, changed = self._host, CONTEXTS_A_TURN, []
        notes: dict[bytes, bytes | None] = {}
        while self._unreviewed and room > 0:
            zone = self._unreviewed.popitem()[0]
            own = self.zones[zone]
            new = [context for context, mark in own.contexts.items() if not mark]
            room -= len(new) + len(own.contexts) // 64 + 1
            for context in new:
                own.contexts[context] = _mark(host.model, context)
            marks = sum(own.contexts.values()) % (1 << 63)
            said = encode((host.city.register, marks, self._coming(own), host.outdated()))
            digest = blake2s(said, key=host.settings.alias_key, digest_size=7).digest()
            day, calendar = own.dating
            redated = calendar != digest_until(host.calendar(), day)
            if int.from_bytes(digest) != own.digest or redated:
                own.digest, own.tries, own.earlier = int.from_bytes(digest), {}, None
                own.changed, own.unshelved = True, own.unshelved + 1
                self._unsettle(zone, own)
                lease_s = max(own.shared_until - self._agenda.now, self._most_s(own))
                notes[saved.key_of(saved.OWN, zone)] = encode(saved.Sent(own.number, lease_s))
                changed.append(own)
            elif own.safe:
                self.unsettled.discard(zone)
            self.due_at = min(self.due_at, own.due_at, own.wanted_at)
        if changed:
            host.shelf.write(notes, partial(self._shelved, changed))
        if self._unreviewed and self._review_at <= self._agenda.now:
            self._review_at = self._agenda.now + SOONEST_S
            self._agenda.at(self._review_at, partial(self._review, set[int]()))

    def _unsettle(self, zone: int, own: Own) -> None:
        own.spread, own.safe = False, False
        own.due_at = self.due_at = -inf
        self.unsettled.add(zone)

    def _shelved(self, changed: list[Own]) -> None:
        for own in changed:
            own.unshelved -= 1
        self.due_at = -inf
        self.on_change()

    # Sending

    def due(self, lease_s: float, homes: list[int], ahead_s: float) -> list[Leased]:
        """The records to send now. With no lease it sends offers, to be asked for through `homes`.

        The hubs' common clock is `ahead_s` ahead of this node's.
        """
        now, terms = self._agenda.now, (lease_s, [] if lease_s else homes)
        self._ahead_s = ahead_s
        if terms != self._terms:
            self._bring_forward(self.zones, _SOONEST_S)
            for zone, own in self.zones.items():
                self._recall(zone, own, lease_s)
            self._terms = terms
            self._bring_forward(self._needy, _RESEND_S)  # an old receipt is no use to those zones
        records = self._news_again() if self._has_new_side else []
        if now < self.due_at:
            return records
        room, self.due_at = _BATCH_ITEMS, inf
        strained = now < self.strained_at + _REFRESH_S
        sparing = strained and lease_s > _LONGEST_WAIT_S
        box_spares = strained and self._host.settings.kind == "fog"
        for zone, own in self.zones.items():
            if own.unshelved or zone in self._unreviewed:
                continue
            routine = box_spares and own.is_routine()
            if not own.changed and (routine or (sparing and not own.safe)):
                if routine:  # as late as leaves it the time for a receipt that any record has
                    until = own.sent_at + _REFRESH_S + (own.share - _LEAST_SHARE) * LIVE_S
                else:
                    until = own.sent_at + _REFRESH_S * (own.stagger + own.spread / 2)
                if now < until:
                    self.due_at = min(self.due_at, until)
                    continue
            if now >= min(own.due_at, own.wanted_at) and room > 0:
                replaces = own.changed and now < own.shared_until
                records.append(self._record(zone, own, lease_s, homes))
                room -= len(own.contexts) + 1
                self._news.pop(zone, None)
                if replaces:
                    self._news[zone], self.changed_at = (now, records[-1]), now
            self.due_at = min(self.due_at, own.due_at, own.wanted_at)
        return records

    def _news_again(self) -> list[Leased]:
        """A receipt comes sooner than a second side is found, which would serve the old answers."""
        now, self._has_new_side = self._agenda.now, False
        self._news = {zone: one for zone, one in self._news.items() if now < one[0] + GRACE_S}
        settled = [one for zone, one in self._news.items() if zone not in self.unsettled]
        return [(record, max(left_ms - in_ms(now - at), 0)) for at, (record, left_ms) in settled]

    def _recall(self, zone: int, own: Own, lease_s: float) -> None:
        """A cold start sends nothing whose receipt still has long to last."""
        earlier, own.earlier = own.earlier, None
        if earlier is not None and lease_s and abs(earlier.lease_s - own.share * lease_s) < 0.01:
            sent_at = earlier.at - self._ahead_s
            due_at = sent_at + own.renewal * lease_s
            if sent_at - AGREED_S <= self._agenda.now < due_at:
                own.sent_at, own.due_at, own.wanted_at = sent_at, due_at, inf
                own.shared_until, own.spread, own.safe = sent_at + earlier.lease_s, True, True
                self.unsettled.discard(zone)

    def _record(self, zone: int, own: Own, lease_s: float, homes: list[int]) -> Leased:
        host, now = self._host, self._agenda.now
        number = own.number = self._next_number(own)
        lasts_s = own.share * (lease_s or LIVE_S)
        if not own.safe:
            self.unsettled.add(zone)  # a renewal has gone unanswered
        own.tries = dict([*own.tries.items(), (number, (now, lasts_s))][-_TRIES_KEPT:])
        own.sent_at, own.due_at, own.wanted_at = now, now + _RESEND_S, inf
        own.spread, own.safe = False, False
        own.shared_until = max(own.shared_until, now + lasts_s)
        if self._host.observer is not None:
            self._host.observer.deposited(zone, number)
        node = self._expert.name_in(zone)
        seal = seal_of(key_mark(self._host.settings.alias_key), zone)
        after_ms = in_ms(own.shared_until - now - lasts_s)
        record = Record(zone, node, seal, number, after_ms=after_ms)
        if own.contexts and lease_s:
            day, calendar = own.dating = host.today(), digest_until(host.calendar(), host.today())
            coming = [
                (in_ms(lasts_s - at + host.wall()) + after_ms, later)
                for at, later in self._coming(own)
                if 0 < at - host.wall() < lasts_s
            ]
            record = replace(record, day=day, calendar=calendar, outdated=host.outdated())
            record = replace(record, items=_items(host.model, own), coming=coming)
        elif own.contexts:
            for context in sorted(own.contexts.keys() - own.offers.keys()):
                if context in host.model.estimates:
                    own.offers[context] = _offered(host.model, context)
            offers = list(own.offers.values())
            record = replace(record, offers=offers, homes=homes, digest=own.digest)
        return record, in_ms(lasts_s) + after_ms

    def _next_number(self, own: Own) -> int:
        """The clock puts it above the records of a later life than this disk remembers.

        If the hubs' clock has been put back, it leaps at random. Were it to repeat such a record's
        number, a keeper would give a receipt for it and keep the other.
        """
        by_clock = int((self._agenda.now + self._ahead_s) * 1000) + own.shift
        if by_clock > own.number:
            return by_clock
        return own.number + 1 + self._host.random.getrandbits(24)

    def news(self) -> list[int]:
        """The zones whose latest records take back answers that keepers may be serving."""
        return [zone for zone, (at, _) in self._news.items() if self._agenda.now < at + GRACE_S]

    def backlog(self) -> list[int]:
        """The zones whose changes did not fit into the records that were last due."""
        zones = [(zone, self.zones[zone]) for zone in sorted(self.unsettled)]
        return [zone for zone, own in zones if own.changed and own.contexts and not own.tries]

    def send_again(self) -> None:
        """Keepers that have given this device up ask it again once they have its records anew."""
        self._bring_forward(self.zones, 0.0)

    def entry_changed(self) -> None:
        self._has_new_side = True
        self._resend_within(_SOONEST_S)

    def hubs_changed(self, needy: list[int]) -> None:
        """Other keepers are in reach. The `needy` zones may have none that has their records."""
        self._resend_within(_RESEND_S)
        self._needy = needy
        self._bring_forward(needy, _RESEND_S)

    def _resend_within(self, gap_s: float) -> None:
        """For the records that have no receipt."""
        self._news_at = self._agenda.now
        for own in () if self.refused else self.zones.values():
            if not own.safe:
                own.due_at = min(own.due_at, own.sent_at + gap_s)
                self.due_at = min(self.due_at, own.due_at)

    def refresh(self, zones: Iterable[int]) -> None:
        """These may have no keeper in reach that serves them for more than three minutes."""
        self._bring_forward(zones, _REFRESH_S)

    def _bring_forward(self, zones: Iterable[int], gap_s: float) -> None:
        for zone in () if self.refused else zones:
            if (own := self.zones.get(zone)) is not None:
                own.wanted_at = min(own.wanted_at, own.sent_at + gap_s)
                self.due_at = min(self.due_at, own.wanted_at)

    # Receipts

    def on_receipts(self, receipts: list[Receipt], with_most: bool) -> None:
        """`with_most` is whether their giver hears two thirds of the hubs."""
        notes: dict[bytes, bytes | None] = {}
        for receipt in receipts:
            own = self.zones.get(receipt.zone)
            if own is None or receipt.number not in own.tries or receipt.zone in self._unreviewed:
                continue
            if own.number < receipt.highest < _HIGHEST:
                own.number = receipt.highest
                self._unsettle(receipt.zone, own)
            elif receipt.reason not in ("", "outbid"):
                self.refused, own.due_at = receipt.reason, own.sent_at + _LONGEST_WAIT_S
                self.unsettled.discard(receipt.zone)
            elif receipt.safe:
                notes[saved.key_of(saved.OWN, receipt.zone)] = self._settle(receipt, own)
            elif not receipt.reason and not own.safe:
                own.spread = True
                if receipt.number == own.number and not with_most and own.sent_at >= self._news_at:
                    own.due_at = own.sent_at + _APART_S
        if notes:
            self._host.shelf.write(notes, lambda: None)
        if self.due_at == -inf:
            self._agenda.at(self._agenda.now, self.on_change)  # the next batch need not wait

    def _settle(self, receipt: Receipt, own: Own) -> bytes | None:
        """Returns what the shelf is to have for its zone."""
        now, zone, (sent_at, lasts_s) = self._agenda.now, receipt.zone, own.tries[receipt.number]
        own.tries = {number: one for number, one in own.tries.items() if number > receipt.number}
        own.spread, own.safe, own.changed, self.refused = True, True, False, ""
        self.unsettled.discard(zone)
        lease_s = 0.0 if self._terms is None else self._terms[0]
        if self._host.observer is not None:
            kept_s = lasts_s - min(AGREED_S, lasts_s / 20)
            self._host.observer.receipted(zone, receipt.number, sent_at + kept_s - now)
        if not own.contexts:
            del self.zones[zone]
            return None
        wait_s = own.renewal * lease_s or _REFRESH_S
        if receipt.number == own.number:
            own.due_at = sent_at + wait_s
        self.due_at = min(self.due_at, own.due_at)
        shared_s = own.shared_until - own.sent_at
        at = sent_at + self._ahead_s if lasts_s == own.share * lease_s else 0.0  # if a deposit
        return encode(saved.Sent(own.number, shared_s, own.digest, at, own.dating))

    # For the node's status

    @property
    def spread(self) -> bool:
        return all(self.zones[zone].spread for zone in self.unsettled)

    def shared_s(self) -> float | None:
        """While a change has no receipt: how much longer what it replaces may be served."""
        ends = [own.shared_until for own in self.zones.values() if own.changed]
        ends += [self.zones[zone].shared_until for zone in self._unreviewed]
        ends += [self._unswept_until] * (self._unswept_until > self._agenda.now)
        return max(max(ends) - self._agenda.now, 0.0) if ends else None

    def warnings(self) -> list[str]:
        found = [f"the hubs refuse this device's answers: {self.refused}"] if self.refused else []
        if self._agenda.now < self._unswept_until:
            found.append(
                "this phone's data was restored or lost, so it cannot withdraw deposits in zones"
                " that it has forgotten; they lapse by shared_until, or when it is enrolled again"
            )
        return found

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
    said = encode((*split(context), model.version_of(context), estimate))
    return int.from_bytes(blake2s(said, digest_size=6).digest()) + 1


def _offered(model: Published, context: Context) -> Offered:
    said, (segment, slot), day = model.estimates[context], split(context), model.day_of(context)
    confidence, exits = round(said.confidence * 1000), tuple([turn.exit for turn in said.turns])
    return Offered(segment, slot, confidence, said.count, idle_of(said), day, exits)


def _distance(places: list[int], place: int) -> int:
    """To the nearest of some sorted places. Zones that are near in the map's order lie near."""
    after = bisect_left(places, place)
    return min([abs(other - place) for other in places[max(after - 1, 0) : after + 1]])
