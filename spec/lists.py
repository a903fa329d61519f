"""The list of hubs and what is worked out from it: quorums, rosters and each zone's keepers."""

from functools import cache
from itertools import accumulate, product
from typing import Any, NamedTuple

from hivewise.model.citymap import ZONE_M, CityMap, Segment
from spec.shipped import HUB_LIST, RING, Rule


def _names(count: int, first: int = 0) -> list[str]:
    return [f"box{n}" for n in range(first, first + count)]


def _founded(rule: Rule, boxes: int) -> Any:
    return rule.Contents(oldest=1).adding(_names(boxes), 1)


class Lists:
    """The operator changes the list, and each side of a cut holds any list that is not forgotten.

    The claim: however the boxes are split, and with volunteers in every seat on both sides, one
    side never has a supermajority while the other has a quorum. A complete roster is a
    supermajority of addresses, so a phone with one, however old, knows a hub of every quorum.
    """

    modules = HUB_LIST, RING

    class State(NamedTuple):
        held: tuple = ()
        """The lists that a side may hold, the newest last."""
        off: frozenset[str] = frozenset()
        enrolled: int = 0

    def __init__(self, rule: Rule, boxes: tuple[int, ...], changes: int) -> None:
        self.rule, self.boxes, self.changes, self.start = rule, boxes, changes, self.State()
        self._sides = cache(self._sides)

    def after(self, s: State):
        for boxes in () if s.held else self.boxes:
            yield (
                f"{boxes} boxes are listed",
                self.State((_founded(self.rule, boxes),), s.off, boxes),
            )
        if not s.held or s.held[-1].number > self.changes:
            return
        for event, contents, following in self._changes(s):
            for first, oldest in enumerate(s.held):
                signed = contents.forgetting(oldest.number)
                forgets = f", and the lists before {oldest.number} are forgotten" if first else ""
                yield event + forgets, following._replace(held=(*s.held[first:], signed))

    def _changes(self, s: State):
        last = s.held[-1]
        number = last.number + 1
        for count in (1, 4):
            contents = last.adding(_names(count, s.enrolled), number)
            yield f"{count} more are enrolled", contents, s._replace(enrolled=s.enrolled + count)
        # Boxes with the same history differ only in name, so one stands for each history.
        alike = {(e.added, e.removed, e.gaps): e for e in last.seats if e}
        for entry in alike.values():
            name = entry.name
            if entry.removed:
                yield f"{name} is enrolled again", last.adding([name], number), s
            else:
                yield f"{name} is retired", last.retiring(name, number), s
            off = s._replace(off=s.off | {name})
            yield f"{name} is switched off", last.retiring(name, number, True), off

    def _sides(self, contents: Any) -> tuple[dict[str, int], list[int]]:
        seating = self.rule.Seating(self.rule.HubList(contents))
        return {name: 1 << seat for seat, name in seating.holders.items()}, seating.lists

    def broken(self, s: State) -> bool:
        """With a list that has no members, nobody is a hub."""
        held = [one for one in s.held if any(entry and not entry.removed for entry in one.seats)]
        return any(self._disagree(one, held[-1], s.off) for one in held)

    def _disagree(self, old: Any, new: Any, off: frozenset[str]) -> bool:
        rule, views = self.rule, (self._sides(old), self._sides(new))
        groups: dict[tuple, list[tuple[int, int]]] = {}
        for name in sorted((views[0][0].keys() | views[1][0].keys()) - off):
            bits = views[0][0].get(name, 0), views[1][0].get(name, 0)
            on = tuple(bool(bits[n] & one) for n in (0, 1) for one in views[n][1])
            groups.setdefault(on, []).append(bits)
        # Of the boxes that are on the same lists, only how many fall on each side matters.
        shares = [
            list(accumulate(group, lambda a, b: (a[0] | b[0], a[1] | b[1]), initial=(0, 0)))
            for group in groups.values()
        ]
        for own, other in ((0, 1), (1, 0)):
            everyone = sum(share[-1][other] for share in shares)
            for side in product(*shares):
                here = sum([bits[own] for bits in side]) | rule.VOLUNTEERS
                if rule.is_supermajority(here, views[own][1]):
                    there = everyone - sum([bits[other] for bits in side]) | rule.VOLUNTEERS
                    if rule.is_quorum(there, views[other][1]):
                        return True
        return False


class Rosters:
    """A city grows in leaps, and a phone is given a roster of its hubs.

    The claim: of each list in use, the roster has all the members or half a roster's worth. And
    phones are told to search whenever the contract holds them to reach the missing hubs.
    """

    modules = HUB_LIST, RING

    def __init__(self, rule: Rule, sizes: tuple[int, ...]) -> None:
        self.rule, self.sizes, self.start = rule, sizes, ()

    def after(self, sizes: tuple[int, ...]):
        for size in self.sizes:
            if size > max(sizes, default=0):
                yield f"the list has {size} boxes", (*sizes, size)

    def broken(self, sizes: tuple[int, ...]) -> bool:
        rule, count = self.rule, sizes[-1]
        contents = _founded(rule, sizes[0])
        for number, size in enumerate(sizes[1:], 2):
            contents = contents.adding(_names(size), number)
        seating = rule.Seating(rule.HubList(contents))
        for start in range(0, count, rule.ROSTER_HUBS):
            seats = seating.shuffled[start:] + seating.shuffled[:start]
            drawn = sum(1 << seat for seat in rule.draw(seats, seating.lists))
            if any((one & drawn).bit_count() < min(one.bit_count(), 50) for one in seating.lists):
                return True
        least = 1 if count <= 100 else -(-count // 10)
        return not all(rule.must_search(missing, count) for missing in range(least, count))


class StandIns:
    """Boxes and volunteers come and go, volunteers take charge, and a box is added to the list.

    The claim: while any hub is present each zone has a keeper that is. A hub that has seen all
    this names the same keepers as one that has just started, was told to serve each new one, and
    takes no zone for its own that others would not deliver to it.
    """

    modules = HUB_LIST, RING

    class State(NamedTuple):
        grown: bool
        present: int
        known: Any
        """What the ring has worked out so far."""
        served: bool = True

    def __init__(self, rule: Rule, boxes: int, volunteers: int, zones: int) -> None:
        self.rule, self.volunteers = rule, volunteers
        places = [(n + 0.5) * ZONE_M for n in range(zones)]
        self.city = CityMap(Segment(n, n, n + 1, x, 0.0, 100.0, 9.0) for n, x in enumerate(places))
        first = _founded(rule, boxes - 1)
        lists = first, first.adding(_names(boxes), 2)
        self.seatings = [rule.Seating(rule.HubList(contents)) for contents in lists]
        self.start = self.State(False, self.seatings[0].listed, ())

    def _ring(self, s: State) -> Any:
        ring = self.rule.Ring(self.city, self.seatings[s.grown], s.present)
        ring._known = {zone: (list(keepers), deciding) for zone, keepers, deciding in s.known}
        return ring

    def after(self, s: State):
        rule = self.rule
        changes = [("a box is added", True, s.present)]
        for seat in self.seatings[s.grown].names:
            changes.append((f"box {seat} comes or goes", s.grown, s.present ^ 1 << seat))
        for seat in range(self.volunteers):
            bit, in_charge = 1 << seat, 1 << seat + rule.IN_CHARGE
            changes.append(
                (f"volunteer {seat} comes or goes", s.grown, s.present & ~in_charge ^ bit)
            )
            if s.present & bit:
                changes.append((f"volunteer {seat} takes charge", s.grown, s.present | in_charge))
        for event, grown, present in changes:
            ring = self._ring(s)
            were = {(zone, seat) for zone in self.city.zones for seat in ring.keepers(zone)}
            were.update(ring.update(self.seatings[grown], present))
            known = tuple((z, tuple(seats), by) for z, (seats, by) in sorted(ring._known.items()))
            served = were.issuperset((zone, seat) for zone, seats, _ in known for seat in seats)
            yield event, self.State(grown, present, known, served)

    def broken(self, s: State) -> bool:
        rule, ring, fresh = self.rule, self._ring(s), self._ring(s._replace(known=()))
        hubs = list(rule.seats_in(s.present & (ring.seating.listed | rule.VOLUNTEERS)))
        ranges = {seat: ring.range_of(seat) for seat in hubs}
        for zone in self.city.zones:
            keepers = fresh.keepers(zone)
            claimants = {seat for seat in hubs if rule.holds(ranges[seat], zone)}
            if ring.keepers(zone) != keepers or not claimants.issubset(keepers):
                return True
            if hubs and not set(hubs).intersection(keepers):
                return True
        return not s.served
