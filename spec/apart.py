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


class Listener:
    """A hub that is well, second by second."""

    def __init__(self, rule: Rule) -> None:
        self.now, self.pleas = 0.0, rule.Pleas()

    def key(self) -> tuple:
        return (self.pleas,)

    def run(self, is_told: bool) -> None:
        self.now += 1
        if is_told and self.pleas.lasts("expert", self.now):
            self.pleas.heed([ZONE], self.now)
        self.pleas.zones(self.now)

    def marks(self) -> bool:
        return ZONE in self.pleas.zones(self.now)


class Pleadings:
    """A phone pleads with a hub that it cannot call, and any of its pleas may be lost.

    The claim: once two have come that are `NEEDED_S` to `PLEADS_S` apart, the hub marks the zone
    in that second and the next, so that an epoch carries it. It marks none for pleas that all came
    in under `NEEDED_S`, as when a cut ends.
    """

    modules = (RULE, APART)
    PLEADS_S = GRACE_S - 2
    NEEDED_S = 3
    """What is left of the grace after being stranded for 3 s, a delay of 3 s and an epoch."""

    class State(NamedTuple):
        hub: int
        first_s: int = -1
        """Since its first plea came."""
        lasted: bool = False
        owed_s: int = -1

    def __init__(self, rule: Rule) -> None:
        self.hub = Machine(Listener(rule), 2 * GRACE_S)
        self.start = self.State(self.hub.start)

    def after(self, s: State):
        for is_told in (False, True) if s.first_s < self.PLEADS_S else (False,):
            first_s = min(s.first_s + (is_told or s.first_s >= 0), self.PLEADS_S)
            counts = is_told and first_s >= self.NEEDED_S
            hub, owed_s = self.hub.do(s.hub, "run", is_told), 1 if counts else max(s.owed_s - 1, -1)
            yield f"{is_told=}", self.State(hub, first_s, s.lasted or counts, owed_s)

    def broken(self, s: State) -> bool:
        marks = self.hub.ask(s.hub, "marks")
        return not marks if s.owed_s >= 0 else marks and not s.lasted


class Doorkeeper:
    """A busy hub, second by second."""

    def __init__(self, rule: Rule) -> None:
        self.now, self.doorway, self.hides = 0.0, rule.Doorway(0.0), False

    def key(self) -> tuple:
        return self.doorway, self.hides

    def run(self, spell: str, is_called: bool) -> None:
        for seconds in [len(spell)] if "-" in spell else [1] * len(spell):
            self.now += seconds
            self.hides = self.doorway.hides(self.now, "s" in spell, is_called)

    def labels(self) -> bool:
        return self.hides


class Doors:
    """A hub's door opens and shuts, it stalls, and a stranded phone may nudge it.

    The claim: it labels at once if it is shut to such a phone. A caller whose nudges do not come
    has had `OPEN_S` of each grace, unless the hub labels or has only stalled, which `Hearing`
    judges. And it labels for nothing else.
    """

    modules = (RULE, APART)
    OPEN_S = 6
    """A door is seen to be shut 2 s late. That leaves the 4 s for which a caller may back off."""

    class State(NamedTuple):
        hub: int
        past: str = "o" * GRACE_S
        """Each second of the last grace: open, shut or stalled."""
        is_owed: bool = False

    def __init__(self, rule: Rule, spells: tuple[str, ...]) -> None:
        self.hub, self.spells = Machine(Doorkeeper(rule), 2 * GRACE_S), spells
        self.start = self.State(self.hub.start)

    def after(self, s: State):
        for spell, is_called in product(self.spells, (False, True)):
            past = (s.past + spell)[-GRACE_S:]
            is_scarce = "o" not in spell and "s" in past and past.count("o") < self.OPEN_S
            hub = self.hub.do(s.hub, "run", spell, is_called)
            is_owed = is_scarce or ("s" in spell and is_called)
            yield f"{spell=}, {is_called=}", self.State(hub, past, is_owed)

    def broken(self, s: State) -> bool:
        return s.is_owed != self.hub.ask(s.hub, "labels")
