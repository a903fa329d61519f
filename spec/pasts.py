"""The ways in which a table becomes sound or whole with no whole fellow, by `routing/rule.py`."""

from functools import cache
from itertools import combinations
from math import inf
from typing import NamedTuple

from spec.receipts import DEPOSIT, ERASE, NOTHING, Box
from spec.shipped import GRACE_S, RULE, Rule

_UNKNOWN = 99
"""Later than any list."""


class Pasts:
    """Any group of boxes starts with a quorum, merges, and stops again. In between, disks are wiped
    or installed again, lists move the zone, and the operator gives its disks up. A phone erases.

    The zone begins `whole` at its keepers, or in a `new` network with no `init`, or comes with an
    `edition`. A loss names the disks that are there when it is signed. The claim: no whole table
    lacks an erase that had a receipt. After a loss it may, but it then does not have the deposit.
    And while no disk is lost, a meeting of all boxes makes a zone whole that once was.

    With `late` boxes, those that are added or installed again cannot be sure of being new.
    """

    modules = (RULE,)

    class Disk(NamedTuple):
        holds: int = NOTHING
        sound: bool = False
        sound_until: int = 0
        intact_from: int = 0
        fresh_from: int = 0
        whole_list: int = 0
        """The last list under which it was whole, as far as it knew that one to be settled."""
        on_list: int = 1
        """The last under which it had a quorum, or 0."""
        used_by: int = 0
        """The first such."""
        given_up: bool = False
        named: bool = False
        mapped: bool = False
        """Whether it was whole while no hub had the zone, which it still lacks."""
        knew_the_last: bool = False
        """Whether it has merged the last box, before that was installed again."""

    class State(NamedTuple):
        disks: tuple
        number: int = 1
        loss: int = 0
        receipt: int = 0
        """The list under which it was given."""
        reinstalled: bool = False
        is_broken: bool = False

    def __init__(
        self, rule: Rule, lists: tuple[str, ...], begins: str, faults: tuple[str, ...],
        late: bool = False,
    ) -> None:  # fmt: skip
        """Each list is the digits of the zone's keepers. One that repeats the last is a loss."""
        self.rule, self.faults, self.begins, self.late = rule, faults, begins, late
        self.lists = {number: list(map(int, one)) for number, one in enumerate(lists, 1)}
        first = {
            "whole": self.Disk(DEPOSIT, True), "new": self.Disk(), "edition": self.Disk(mapped=True)
        }[begins]  # fmt: skip
        boxes = range(int(max("".join(lists))) + 1)
        added = [min(at for at, keepers in self.lists.items() if n in keepers) for n in boxes]
        self.new = [
            self.Disk(intact_from=_UNKNOWN * late, fresh_from=at * late, on_list=0) for at in added
        ]
        later = self.new if late else [self.Disk()] * len(added)
        self.start = self.State(tuple(first if n in self.lists[1] else later[n] for n in boxes))
        self.must_recover = begins == "whole" and not faults
        self.groups = [group for size in boxes for group in combinations(boxes, size + 1)]
        self._meet = cache(self._meet)

    def after(self, s: State):
        listed, last = self.lists[s.number], len(s.disks) - 1
        for group in self.groups:
            were = tuple((n, s.disks[n]) for n in group)
            met, whole = self._meet(were, s._replace(disks=(None,) * len(s.disks), receipt=0))
            disks = tuple(met.get(n, disk) for n, disk in enumerate(s.disks))
            allowed = (ERASE,) if s.receipt >= s.loss else (ERASE, NOTHING)
            is_broken = bool(s.receipt) and any(met[n].holds not in allowed for n in whole)
            is_broken |= self.must_recover and len(group) == len(disks) and not whole
            yield f"{group} merge", s._replace(disks=disks, is_broken=is_broken)
            if whole and self.late:
                told = {n: met[n]._replace(whole_list=s.number) for n in whole}
                settled = tuple(told.get(n, disk) for n, disk in enumerate(disks))
                yield f"{group} merge on a settled list", s._replace(disks=settled)
            if not s.receipt and self.rule.are_half(set(group), listed):
                told = {n: met[n]._replace(holds=ERASE) for n in group if n in listed}
                disks = tuple(told.get(n, disk) for n, disk in enumerate(disks))
                yield f"{group} give a receipt", s._replace(disks=disks, receipt=s.number)
        if (number := s.number + 1) in self.lists:
            loss = number if self.lists[number] == listed else s.loss
            disks = tuple(d._replace(named=d.named or loss == number) for d in s.disks)
            yield "a new list", s._replace(disks=disks, number=number, loss=loss)
        takes = self.rule.takes
        wiped = self.Disk(
            intact_from=_UNKNOWN * takes("wipe"), on_list=0, mapped=not takes("edition")
        )
        for n in range(len(s.disks)) if "wipe" in self.faults else ():
            yield f"{n} is wiped", s._replace(disks=(*s.disks[:n], wiped, *s.disks[n + 1 :]))
        # A box that is restored to the first list, and has a quorum on that, claims too much.
        stale = self.Disk(intact_from=2)
        for n in range(len(s.disks)) if "restore" in self.faults and s.loss else ():
            yield f"{n} is restored", s._replace(disks=(*s.disks[:n], stale, *s.disks[n + 1 :]))
        # See assumption 8.
        is_known = all(d.knew_the_last for d in s.disks[:last] if d.sound or d.sound_until)
        has_past = 2 * sum([d.sound for d in s.disks[:last]]) >= len(listed)
        may_be = has_past and (is_known or s.number == 1)
        for n in range(len(s.disks)) if "reinstall any" in self.faults else ():
            disks = (*s.disks[:n], self.Disk(on_list=0), *s.disks[n + 1 :])
            yield f"{n} is installed again", s._replace(disks=disks)
        if "reinstall" in self.faults and may_be and not s.reinstalled:
            disks = (*s.disks[:last], self.new[last])
            yield f"{last} is installed again", s._replace(disks=disks, reinstalled=True)

    def _adopt(self, n: int, disk: Disk, s: State) -> Disk:
        """What a box makes of its disk alone."""
        takes, since = self.rule.takes, disk.on_list or s.number
        disk = disk._replace(sound=disk.sound or disk.mapped, mapped=False)
        without = [at for at in range(since, s.number + 1) if n not in self.lists[at]]
        if without and disk.sound:
            disk = disk._replace(sound=False, sound_until=without[0])
        if disk.on_list < s.loss:
            holds = NOTHING if disk.holds == DEPOSIT and takes("unproved") else disk.holds
            kept = all(n in self.lists[at] for at in range(s.loss, s.number + 1))
            sound = disk.sound or (kept and (disk.named or not takes("named")))
            disk = disk._replace(holds=holds, sound=sound, given_up=True)
        intact_from, used_by = min(disk.intact_from, s.number + 1), disk.used_by or since
        return disk._replace(on_list=s.number, intact_from=intact_from, used_by=used_by)

    def _meet(self, were: tuple, s: State) -> tuple[dict[int, Disk], list[int]]:
        disks, last = {n: self._adopt(n, disk, s) for n, disk in were}, len(s.disks) - 1
        listed, is_watched = self.lists[s.number], "reinstall" in self.faults and last in disks
        if is_watched and not s.reinstalled:
            disks = {n: disk._replace(knew_the_last=n != last) for n, disk in disks.items()}
        elif is_watched and self.rule.takes("met") and any(d.knew_the_last for d in disks.values()):
            disks[last] = disks[last]._replace(
                intact_from=disks[last].intact_from or s.number + 1, fresh_from=0
            )
        holds, here = max(disk.holds for disk in disks.values()), [n for n in disks if n in listed]
        whole = here if here and self._is_whole(disks, s) else []
        for n, disk in disks.items():
            if n in whole:
                disks[n] = disk._replace(holds=holds, sound=True, given_up=False)
            elif n in listed:
                disks[n] = disk._replace(holds=holds)
            elif self.rule.are_half(set(whole), listed) or not self.rule.takes("hold"):
                disks[n] = disk._replace(holds=NOTHING, sound_until=0)
        return disks, whole

    def _is_whole(self, disks: dict[int, Disk], s: State) -> bool:
        box, listed = Box(self.rule), self.lists[s.number]
        box.keep_anew()
        box.run(GRACE_S, 0, True, True)
        standing, hearing = box.standing, box.hearing
        for n, disk in disks.items():
            box.merge(inf, (disk.sound and n in listed) << n, len(listed))
            standing.merged_former(hearing, n, disk.sound_until)
            if disk.given_up or not disk.sound:
                claims = disk.intact_from, disk.fresh_from, (s.loss, disk.named), disk.used_by
                standing.merged_blank(hearing, box.now, n, *claims)
        lists = list(self.lists.items())[: s.number]
        since = min(
            [d.whole_list or 1 for d in disks.values() if d.sound or d.sound_until], default=1
        )
        moves = [one for one in lists[since:] if one[1] != self.lists[one[0] - 1]]
        standing.inherit(hearing, [lists[since - 1], *moves])
        standing.begin(hearing, lists[s.loss - 1 :] if s.loss else [])
        return box.is_whole()

    def broken(self, s: State) -> bool:
        return s.is_broken
