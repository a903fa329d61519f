"""The two ends of a query's path. Together: an unlabelled reply has an asker and relays that were
on the keeper's side for as long as any offer counts.
"""

from functools import cache
from itertools import product
from math import inf
from typing import Any, NamedTuple

from spec.explore import Table, freeze, thaw
from spec.parts import STEP_S, less, links, owed_s, standings, tidy
from spec.shipped import Rule


class Hubs:
    """A hub, listed or a volunteer, on any side. It is troubled, pauses and restarts.

    The claim: if it is steady, it has had a quorum and no trouble throughout.
    """

    GOOD, BAD = "heard", ("silent", "paused", "troubled")

    def __init__(self, rule: Rule) -> None:
        self.rule, self.table = rule, self._table(rule)
        self.start = self.table.start, 0

    def _table(self, rule: Rule) -> Table:
        return standings(rule, trusting=lambda t, _: rule.pass_on(None, t.steady) is None)

    def after(self, state: tuple):
        standing, owed = state
        yield self.GOOD, (getattr(self.table, self.GOOD)[standing], less(owed))
        for how in self.BAD:
            yield how, (getattr(self.table, how)[standing], owed_s(self.rule))
        yield "it restarts", (self.table.new[standing], owed)

    def broken(self, state: tuple) -> bool:
        return state[1] > 0 and self.table.trusting[state[0]]


class SteppingDown(Hubs):
    """The claim: a hub that would trust any home as a phone had a supermajority throughout."""

    GOOD, BAD = "whole", ("heard", "silent", "paused")

    def _table(self, rule: Rule) -> Table:
        return standings(rule, True, trusting=lambda t, _: not t.recently_partitioned(0.0))


class Relays:
    """A relay and a keeper's seat, which may pass to another volunteer from any side.

    The claim: if the relay passes the keeper's reply on unlabelled, they were together throughout.
    """

    def __init__(self, rule: Rule) -> None:
        self.rule, self.links = rule, links(rule)
        self.start = self.links.start, 0

    def after(self, state: tuple):
        link, apart_s = state
        yield "they are together", (self.links.heard[link], less(apart_s))
        yield "they are apart", (self.links.silent[link], owed_s(self.rule))
        yield "the relay restarts", (self.links.new[link], apart_s)
        yield "another takes the seat", (self.links.replaced[link], owed_s(self.rule))

    def broken(self, state: tuple) -> bool:
        return state[1] > 0 and self.rule.pass_on(None, self.links.unbroken[state[0]]) is None


class Askers:
    """A phone whose homes are a keeper, an adviser and any other hub, on any sides of any cuts.

    The claim: if it trusts the keeper, then no offer counts that stood beside it on another side
    while that keeper had a quorum. `Hubs` covers the time in which the keeper had none. A hub on a
    list that the phone knows to be forgotten may claim anything.
    """

    OLD, NEW = 0, 1
    """Numbers of lists."""

    class Step(NamedTuple):
        with_keeper: bool
        with_adviser: bool
        supermajority: str
        """Whose it hears: none, its side's, or that of a hub on a forgotten list."""
        two_sides: bool = False

    class State(NamedTuple):
        trust: Any
        owed_s: float = 0
        apart_s: float = 0
        """How much longer the adviser's contact with the keeper is broken, as `Relays` has it."""
        old_keeper_s: float = 0
        """The same as `owed_s` for a keeper on a forgotten list, which has a quorum by that."""

    def __init__(self, rule: Rule) -> None:
        self.rule, self._do, self._trusts = rule, cache(self._do), cache(self._trusts)
        either = False, True
        self.steps = [self.Step(*one) for one in product(either, either, ("", "side", "forgotten"))]
        self.steps.append(self.Step(True, True, "side", two_sides=True))
        self.start = self.State(self._freeze(self._started(False), 0.0))

    def _started(self, partitioned: bool) -> Any:
        trust = self.rule.AskerTrust(0.0, partitioned, self.NEW)
        for home in ("keeper", "adviser", "other"):
            trust.add(home, -float(STEP_S))
        return trust

    def _freeze(self, trust: Any, now: float) -> Any:
        """The other home is dialled anew for each step, so its past is left out."""
        trust._homes["other"] = self.rule.Contact(now)
        trust._added_at = -inf
        tidy([trust.anchor, *trust._homes.values(), *trust._introduced.values()], now)
        return freeze(trust, now, self.rule.TRUST_S - 1)

    def _do(self, frozen: Any, event: Step | str) -> Any:
        trust, end = thaw(frozen), float(STEP_S)
        if isinstance(event, self.Step):
            trust.active_until = end
            heard = {"keeper": event.with_keeper, "adviser": event.with_adviser}
            homes = [(home, False, self.NEW) for home in heard if heard[home]]
            if event.supermajority:
                number = self.NEW if event.supermajority == "side" else self.OLD
                homes.append(("other", True, number))
            for now in (0.0, end / 2, end):
                silent = [(home, -inf, False, self.NEW) for home in heard if not heard[home]]
                trust.hear([(h, now, *rest) for h, *rest in homes] + silent, event.two_sides, now)
        elif event == "it idles":
            trust.active_until = 0.0
            trust.excuse(end, 0.0)
            trust.active_until = end
        elif event == "it is paused":
            trust.active_until = end
            trust.excuse(end, end)
        else:
            end, trust.active_until = 0.0, 1.0
            trust = self._at_once(trust, event) or trust
            trust.active_until = end
        return self._freeze(trust, end)

    def _at_once(self, trust: Any, event: str) -> Any:
        if event == "it restarts":
            return self._started(trust.recently_partitioned(0.0, 0.0))
        if event == "it is wiped or restored":
            return self._started(self.rule.takes("wipe"))
        if event == "the keeper is introduced":
            return trust.introduce("adviser", ["keeper"], 0.0)
        home = event.split()[1]
        trust.remove(home)
        return trust.add(home, 0.0)

    def after(self, s: State):
        owed = owed_s(self.rule)
        later = self.State(s.trust, *[less(seconds) for seconds in s[1:]])
        for step in self.steps:
            following = later._replace(trust=self._do(s.trust, step))
            if step.two_sides or not (step.with_keeper or step.supermajority == "side"):
                following = following._replace(owed_s=owed)
            if step.with_adviser != step.with_keeper or step.two_sides:
                following = following._replace(apart_s=owed)
            if step.supermajority == "side":
                following = following._replace(old_keeper_s=STEP_S)
            yield step, following
        for event in ("it idles", "it is paused"):
            yield event, later._replace(trust=self._do(s.trust, event))
        events = ["it restarts", "it is wiped or restored", "the keeper is dialled"]
        events.append("the adviser is dialled")
        if not s.apart_s or not self.rule.takes("introduction"):
            events.append("the keeper is introduced")
        for event in events:
            yield event, s._replace(trust=self._do(s.trust, event))

    def _trusts(self, frozen: Any, list_number: int) -> bool:
        return thaw(frozen).trusts("keeper", 0.0, False, list_number)

    def broken(self, s: State) -> bool:
        return bool(
            (s.owed_s and self._trusts(s.trust, self.NEW))
            or (s.old_keeper_s and self._trusts(s.trust, self.OLD))
        )
