"""What an asker may conclude of a box that is apart from the others, by `routing/apart.py`."""

from itertools import product
from typing import NamedTuple

from spec.machines import Machine
from spec.shipped import APART, GRACE_S, RULE, Rule

BOX, ZONE = 1, 7
STEP_S = GRACE_S // 2
_FOUND_S = 3
"""An asker takes a box for a witness when it has been in reach for so long."""


class Pair:
    """The box and the asker, with the steps that the router takes around the rule."""

    def __init__(self, rule: Rule) -> None:
        self.rule, self.now, self.reach_s = rule, 0.0, 0
        self.harbour, self.asker = rule.Harbour(-2 * rule.TRUST_S), rule.Bearings(0.0, False)

    def key(self) -> tuple:
        return self.harbour, self.asker, self.reach_s

    def run(self, is_alone: bool, way: str, has_most: bool, tells: str) -> None:
        """The expert `tells` the box at the last moment that the rule allows."""
        harbour, asker = self.harbour, self.asker
        for second in range(1, STEP_S + 1):
            now = self.now = self.now + 1
            asker.asked(now)
            harbour.see(now, False, is_alone)
            harbour.note_own([], now)
            if tells == "link" and second == STEP_S:
                harbour.note("expert", [ZONE], now)
            elif tells == "nudges" and second == STEP_S and self.rule.takes("call for help"):
                harbour.was_called(now)
            if has_most:
                asker.heard_two_thirds(now, now)
            self.reach_s = min(self.reach_s + 1, _FOUND_S) if way else 0
            if self.reach_s == _FOUND_S:
                asker.heard_only(BOX, now)
            if way == "link" and (account := harbour.account(now)) is not None:
                asker.heard_account(BOX, now, *account, now)
            elif way == "link" or (way and asker.enquires(BOX, now) and not harbour.is_clear(now)):
                asker.was_warned(BOX, now)

    def restart(self) -> None:
        self.harbour = self.rule.Harbour(self.now)

    def take_back(self) -> None:
        self.harbour.note("expert", [], self.now)

    def labels(self) -> bool:
        return self.asker.is_lost(self.now) or bool(self.asker.witnesses_in([ZONE], self.now))


class Apart:
    """A box that no keeper hears, an asker, and an expert that can reach no keeper. Half a grace
    at a time, the box is alone or in a small group, and each of the others has a link to it, gets
    only nudges through, or is out of reach. The asker hears two thirds, or is on an island.

    The claim: once the offer has stood in the asker's reach for a grace, the asker has a witness
    in its zone for two minutes, or until the offer has a receipt. In a group the expert may tell
    only another hub, and on an island it may never have heard of the box.
    """

    modules = (RULE, APART)

    class State(NamedTuple):
        pair: int
        stood_s: int = 0
        owed_s: int = -1

    def __init__(self, rule: Rule, ways: tuple[str, ...], troubles: tuple[str, ...]) -> None:
        self.rule, self.pair = rule, Machine(Pair(rule), rule.TRUST_S + GRACE_S)
        self.start, self.restarts = self.State(self.pair.start), "restart" in troubles
        alone, most = [(True, False)[: 1 + (one in troubles)] for one in ("group", "island")]
        self.steps = list(product(alone, ("", *ways), most, ("", *ways)))

    def after(self, s: State):
        for is_alone, way, has_most, experts_way in self.steps:
            tells = experts_way if is_alone and has_most else ""
            pair = self.pair.do(s.pair, "run", is_alone, way, has_most, tells)
            stood_s = min(s.stood_s + STEP_S, GRACE_S) if way and experts_way else 0
            owed_s = self.rule.window_s if stood_s == GRACE_S else max(s.owed_s - STEP_S, -1)
            event = f"{is_alone=}, the asker's {way=}, {has_most=}, {experts_way=}"
            yield event, self.State(pair, stood_s, owed_s)
        yield "the offer has a receipt", self.State(self.pair.do(s.pair, "take_back"))
        if self.restarts:
            yield "the box restarts", self.State(self.pair.do(s.pair, "restart"), 0, s.owed_s)

    def broken(self, s: State) -> bool:
        return s.owed_s >= 0 and not self.pair.ask(s.pair, "labels")
