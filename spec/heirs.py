"""A table that passes from a former keeper to its heir, by `routing/rule.py`."""

from itertools import product
from math import inf
from typing import NamedTuple

from spec.machines import Machine
from spec.receipts import Box
from spec.shipped import GRACE_S, RULE, WORD_S, Rule


class Party(Box):
    mapped_at = -inf

    def key(self) -> tuple:
        standing = self.standing
        times = standing.kept_at, standing.left_with, self.mapped_at, standing._lent_until
        is_awaited = standing._left_in is self.hearing.spell
        left_in = is_awaited or standing._left_in.heard_at
        return self.hearing.spell, standing._whole_in, left_in, times[: 3 + self.watched]

    def leave(self) -> None:
        self.standing = self.standing.after_leaving(2, self.now)

    def release(self) -> None:
        self.standing.release()

    def take_map(self) -> None:
        self.mapped_at = self.now

    def ages_s(self) -> tuple[float, float]:
        return self.now - self.standing.bequest(
            self.hearing
        ), self.now - self.hearing.spell.heard_at

    def succeed(self, bequest_s: float, heard_s: float) -> None:
        now = self.now
        self.standing.succeed(self.hearing, now - bequest_s, now - heard_s, self.mapped_at)


class Heirs:
    """A second at a time, a list moves a zone from one keeper to another. Each comes and goes, and
    takes the list at any time. The heir may lack the zone's map at first. Under the old list a
    receipt waits for the former keeper. Under the new it waits for the heir, and for the former
    until that releases the zone. It waits for none that has been unheard as long as `Races` allows.

    The claim: after a receipt that left both out the heir is not whole, and from a grace later it
    serves nothing.
    """

    modules = (RULE,)

    class Hub(NamedTuple):
        box: int
        has_list: bool = False
        away_s: int = 0
        unheard_s: int = 0
        """For how much longer a giver may not know that it is back."""

    class State(NamedTuple):
        hubs: tuple
        has_map: bool = True
        turned_s: int = -1
        """Since the new list was first on the side with two thirds."""
        is_settled: bool = False
        left_s: int = 0
        """Since the former took the list. It is bounded, so that no time in use is forgotten."""
        receipt_age_s: int = -1
        is_released: bool = False

    def __init__(self, rule: Rule, fitful: str = "") -> None:
        """Only those that are `fitful` are ever out of touch. With none, the heir may lack
        the map, and the grace is timed.
        """
        self.is_fitful = bool(fitful)
        self.places = [(True, False) if one in fitful else (True,) for one in ("former", "heir")]
        self.longest_s, self.handover_s = (0, WORD_S + 1) if fitful else (GRACE_S, GRACE_S + 1)
        self.rule, first = rule, Party(rule, watched=not fitful)
        first.run(2 * GRACE_S, 0, True, True)
        self.box = box = Machine(first, self.handover_s + 2 * WORD_S)
        former, heir = box.do(box.start, "make_whole"), box.do(box.start, "keep_anew")
        self.start = self.State((self.Hub(former), self.Hub(heir)))

    def after(self, s: State):
        box, (former, heir) = self.box, s.hubs
        if s == self.start and not self.is_fitful:
            yield "the heir lacks the map", s._replace(has_map=False)
        for places in product(*self.places) if s.left_s < self.handover_s else ():
            pairs = zip(places, s.hubs, strict=True)
            # No spell goes on beside two thirds that have a newer list.
            here = [at and (hub.has_list or not s.is_settled) for at, hub in pairs]
            yield ("a second, in touch:", here), self._pass_second(s, here)
        if not former.has_list:
            left = former._replace(box=box.do(former.box, "leave"), has_list=True)
            yield "the former takes the list", s._replace(hubs=(left, heir))
        elif not s.is_released:
            released = former._replace(box=box.do(former.box, "release"))
            yield "the former releases it", s._replace(hubs=(released, heir), is_released=True)
        if not heir.has_list:
            began = heir._replace(box=box.do(heir.box, "keep_anew"), has_list=True)
            yield "the heir takes the list", s._replace(hubs=(former, began))
        if not s.has_map:
            mapped = heir._replace(box=box.do(box.do(heir.box, "keep_anew"), "take_map"))
            yield "the heir takes the map", s._replace(hubs=(former, mapped), has_map=True)
        yield "two thirds take the list", s._replace(is_settled=True, turned_s=max(s.turned_s, 0))
        if former.has_list and heir.has_list and s.has_map:
            merged = box.do(heir.box, "succeed", *box.ask(former.box, "ages_s"))
            yield "the heir merges", s._replace(hubs=(former, heir._replace(box=merged)))
        if s.receipt_age_s < 0:
            yield from self._receipts(s)

    def _receipts(self, s: State):
        (former, heir), given = s.hubs, s._replace(receipt_age_s=0)
        if s.turned_s < WORD_S and former.unheard_s:
            yield "a receipt under the old list leaves both out", given
        is_passed = s.is_released or former.unheard_s or not self.rule.takes("wait for the former")
        if s.is_settled and is_passed and (heir.unheard_s or not s.has_map):
            yield "a receipt under the new list leaves both out", given

    def _pass_second(self, s: State, here: list[bool]) -> State:
        hubs = []
        for hub, is_here in zip(s.hubs, here, strict=True):
            away_s = 0 if is_here else min(hub.away_s + 1, int(self.rule.AWAITED_S))
            has_spoken = is_here or hub.unheard_s <= WORD_S
            unheard_s = WORD_S + 1 if away_s == self.rule.AWAITED_S else hub.unheard_s - has_spoken
            ran = self.box.do(hub.box, "run", 1, 0, is_here, is_here)
            hubs.append(hub._replace(box=ran, away_s=away_s, unheard_s=max(unheard_s, 0)))
        has_turned = s.turned_s >= 0 or any(hub.has_list and not hub.away_s for hub in hubs)
        age_s = s.receipt_age_s if s.receipt_age_s < 0 else min(s.receipt_age_s + 1, self.longest_s)
        turned_s, left_s = min(s.turned_s + has_turned, WORD_S), s.left_s + hubs[0].has_list
        return s._replace(hubs=tuple(hubs), turned_s=turned_s, left_s=left_s, receipt_age_s=age_s)

    def broken(self, s: State) -> bool:
        heir, ask = s.hubs[1], self.box.ask
        if s.receipt_age_s < 0:
            return False
        return ask(heir.box, "is_whole") or (s.receipt_age_s >= GRACE_S and ask(heir.box, "serves"))
