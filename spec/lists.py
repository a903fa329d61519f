"""The list of hubs and what is worked out from it: quorums and rosters."""

from functools import cache
from itertools import accumulate, combinations, product
from typing import Any, NamedTuple

from spec.shipped import HUB_LIST, RING, RULE, Rule


def _names(count: int, first: int = 0) -> list[str]:
    return [f"box{n}" for n in range(first, first + count)]


def _founded(rule: Rule, boxes: int) -> Any:
    return rule.Contents(oldest=1).adding(_names(boxes), 1)


class Lists:
    """The operator changes the list, and each side of a cut holds any list that is not forgotten.

    The claim: however the boxes are split, and with volunteers in every seat on both sides, one
    side never has two thirds while the other has a quorum. A complete roster has
    two thirds of the addresses, so a phone with one, however old, knows a hub of every quorum.
    """

    modules = HUB_LIST, RING, RULE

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
                if rule.has_two_thirds(here, views[own][1]):
                    there = everyone - sum([bits[other] for bits in side]) | rule.VOLUNTEERS
                    if rule.has_a_third(there, views[other][1]):
                        return True
        return False


class Rosters:
    """A city grows in leaps, and a phone is given a roster of its hubs.

    The claim: of each list in use, the roster has all the members or half a roster's worth.
    """

    modules = HUB_LIST, RING, RULE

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
        return False


class Successions:
    """Boxes are added and retired, and each list spreads only as groups of boxes meet. A group that
    has two thirds settles its list, and tells those that it meets later.

    The claim: no group has two thirds, by what it takes to be settled, while the other boxes, or
    some of them, have a quorum by the newest list among them, or think that they hold it up.
    """

    modules = HUB_LIST, RING, RULE

    class State(NamedTuple):
        lists: tuple
        boxes: tuple
        """For each: the number of its list, and the three parts of `Succession.told`."""
        month: int = 0
        """By every calendar, phones have left the lists before this one."""

    def __init__(
        self, rule: Rule, boxes: int, changes: int, restores: bool = False, carried: bool = False,
        uneven: bool = False, ages: bool = False,
    ) -> None:  # fmt: skip
        """With `restores`, any of the others may also have gone back to its first list. With
        `carried`, a phone or the operator may take a settled list from any box to any other. With
        `uneven`, a cut may end a meeting when only one of its boxes knows that the list is settled.
        Nothing is then claimed of holding up, which depends on whom a box has heard in the meeting.
        With `ages`, a month passes once, and ends the lists that were replaced before it.
        """
        self.rule, self.changes, self.restores, self.carried = rule, changes, restores, carried
        self.uneven, self.ages = uneven, ages
        self.start = self.State((_founded(rule, boxes),), ((1, 1, (), 0),) * boxes)
        self._seating = cache(
            lambda contents, month=0: rule.Seating(
                rule.HubList(contents).aged(month + rule.IN_USE_S)
            )
        )
        self._meet = cache(self._meet)

    def _groups(self, s: State):
        """Each, with what its boxes know after meeting, and whether it has a third, and two."""
        for size in range(1, len(s.boxes) + 1):
            for group in combinations(range(len(s.boxes)), size):
                known = frozenset(s.boxes[n] for n in group)
                yield group, *self._meet(s.lists, s.month, group, known)

    def _meet(self, lists: tuple, month: int, group: tuple[int, ...], known: frozenset):
        rule, number = self.rule, max(known)[0]
        seating, succession = self._seating(lists[number - 1], month), rule.Succession()
        for _, settled, left, outlived in known:
            succession.hear((settled, dict(left), outlived))
        seats = [n + rule.FIRST_LISTED for n in group]
        succession.hear((0, {seat: at for seat, at in seating.retired.items() if seat in seats}))
        hubs = sum(1 << seat for seat in seats) & seating.listed
        if most := bool(hubs) and succession.has_most(hubs, seating):
            succession.hear((number, {}))
        third = rule.has_a_third(hubs, succession.held(seating))
        if third and month:
            succession.outlive(seating.oldest)
        settled, left, outlived = succession.told()
        return (number, settled, tuple(left.items()), outlived), third, most

    def after(self, s: State):
        for group, known, _, most in self._groups(s):
            boxes = tuple(known if n in group else box for n, box in enumerate(s.boxes))
            yield f"{group} meet", s._replace(boxes=boxes)
            for first in group if self.uneven and most else ():
                boxes = tuple(
                    known if n == first else (known[0], *box[1:]) if n in group else box
                    for n, box in enumerate(s.boxes)
                )
                yield f"{group} meet, and only {first} learns of it", s._replace(boxes=boxes)
        for word in {box[1] for box in s.boxes} if self.carried else ():
            for n, (held, settled, *rest) in enumerate(s.boxes):
                told = max(held, word), max(settled, word), *rest
                boxes = (*s.boxes[:n], told, *s.boxes[n + 1 :])
                yield f"{n} is told that {word} is settled", s._replace(boxes=boxes)
        last, number = s.lists[-1], len(s.lists) + 1
        for month in range(2, number) if self.ages and not s.month else ():
            yield f"list {month} is a month old", s._replace(month=month)
        for count in (1, 2) if number <= self.changes + 1 else ():
            added = last.adding(_names(count, len(s.boxes)), number)
            boxes = (*s.boxes, *[(number, 0, (), 0)] * count)
            yield f"{count} are added", s._replace(lists=(*s.lists, added), boxes=boxes)
            closed = added.closing(number)
            after = s._replace(lists=(*s.lists, closed), boxes=boxes)
            yield f"{count} are added, as phones know", after
            staying, retired = [e.name for e in last.seats if not e.removed], last
            for name in staying[1:][-count:]:
                retired = retired.retiring(name, number)
            boxes = ((number, *s.boxes[0][1:]), *s.boxes[1:])
            after = s._replace(lists=(*s.lists, retired), boxes=boxes)
            yield f"{count} are retired, and box 0 is told", after

    def broken(self, s: State) -> bool:
        groups = list(self._groups(s))
        quorums = [set(group) for group, _, third, _ in groups if third]
        for group, (number, settled, *_), _, _ in () if self.uneven else groups:
            (succession := self.rule.Succession()).hear((settled, {}))
            hubs = sum(1 << n + self.rule.FIRST_LISTED for n in group)
            if succession.is_held_up_by(hubs, self._seating(s.lists[number - 1])):
                quorums.append(set(group))
        for group, known, _, _ in groups if self.restores else ():
            (succession := self.rule.Succession()).hear((known[1], {}))
            rule, lists = self.rule, succession.held(self._seating(s.lists[known[0] - 1]))
            for restored, *_ in groups:
                hubs, forgetful = (
                    sum(1 << n + rule.FIRST_LISTED for n in some)
                    for some in ({*group, *restored}, {*restored} - {*group})
                )
                is_assumed_away = rule.has_two_thirds(hubs, lists[:1])  # see assumption 7
                if rule.is_a_quorum(hubs, forgetful, lists) and not is_assumed_away:
                    quorums.append({*group, *restored})
        return any(most and any(q.isdisjoint(g) for q in quorums) for g, _, _, most in groups)
