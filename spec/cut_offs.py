"""What a keeper knows of the offers that were held back."""

from functools import cache
from itertools import product
from math import inf
from typing import Any, NamedTuple

from hivewise.routing.packing import confidence_of, rank_of

from hivewise.routing.greetings import Report, pack
from spec.explore import Table, freeze, thaw
from spec.parts import BEST, STEP_S, Keeping, less, owed_s
from spec.shipped import OFFERS, Rule


class Row(NamedTuple):
    """The setter drops the crowd as soon as it holds nothing back, sooner than a keeper would."""

    fallen: int
    told_at: float = -inf
    firm: bool = False
    """Whether it is known to all, for as long as its reports go on."""


class CutOffs:
    """A runner-up, a crowd of better experts, a keeper that sets a cut-off, and one that is judged.

    The claim: a keeper that vouches remembers the crowd or its fallen cut-off, for as long as an
    offer counts that the cut-off held back. The setter is always sure, and may have no quorum.

    An agent checks for all its phones, and for any that call later. So the runner-up may be on any
    side when the cut-off is set, and is taken to be held back from then until the cut-off expires.
    """

    class Step(NamedTuple):
        judged: str
        """As in `standings`. Here its trouble is that the crowd's home is overdue with it."""
        together: bool
        supermajority: bool
        """On the setter's side."""
        crowd_tells: tuple[str, str]
        """What reaches the judged keeper and the setter: "offers", "withdraws" or nothing."""
        runner_up_with_judged: bool
        agent_checks: bool

    class State(NamedTuple):
        keeper: tuple
        judged: Row
        setter: Row
        together: bool = True
        supermajority: bool = True
        hidden_s: float = 0
        owed_s: float = 0
        """For the runner-up's offer while it was held back. The next is for while it was shown."""
        shown_owed_s: float = 0

    def __init__(self, rule: Rule, faults: tuple[str, ...]) -> None:
        """`faults` are the judged keeper's: "silent", "troubled" and "anew"."""
        self.rule, self.faults, self.keeping = rule, faults, Keeping(rule)
        moves = {
            "kept": (STEP_S, lambda fallen: None),
            "noted": (0, lambda fallen: fallen.note(BEST, 0.0)),
        }
        queries = {"stands": lambda fallen, _: fallen.value(0.0) == BEST}
        self.fallen = Table(rule.FallenCutOff(), -inf, STEP_S, moves, queries)
        self.start = self.State(self.keeping.start, Row(self.fallen.start), Row(self.fallen.start))
        self.steps = sorted({step for step in self._steps() if step.judged in ("heard", *faults)})
        self._keep, self._tell = cache(self.keeping.step), cache(self._tell)
        self._rejoins = cache(self._rejoins)

    def _steps(self):
        """The setter is on side 0."""
        sides, either = range(3), (False, True)
        for how, judged, crowd, runner_up in product(("heard", "silent"), sides, sides, sides):
            for whole, news, checks in product(either, ("offers", "withdraws", ""), either):
                if whole and judged and how == "heard":
                    continue
                tells = news if crowd == judged else "", news if not crowd else ""
                yield self.Step(how, not judged, whole, tells, runner_up == judged, checks)
                if how == "heard" and all(tells) and news == "offers":
                    tells = "", "offers, owing"
                    yield self.Step("troubled", True, whole, tells, runner_up == judged, checks)

    def after(self, s: State):
        keeping = self.keeping
        for step in self.steps:
            # A home that is overdue catches up or is lost, and the next is not overdue at once.
            if step.judged != "troubled" or s.setter.told_at in (0, -inf):
                yield step, self._step(s, step)
        if s.setter.told_at == -inf:
            firm = self.rule.known_to_all(0.0, 0.0, 0.0, -inf, 0.0)
            setter = s.setter._replace(told_at=0.0, firm=firm)
            yield "the crowd reaches the setter alone, and is lost", s._replace(setter=setter)
        if "anew" in self.faults:
            anew = s._replace(keeper=keeping.anew(s.keeper), judged=Row(self.fallen.start))
            yield "the judged keeper takes the zone on anew", anew
        if s.together:
            judged = s.judged._replace(told_at=max(s.judged.told_at, s.setter.told_at))
            if self.fallen.stands[s.setter.fallen] and self.rule.takes("cut-offs handed over"):
                judged = judged._replace(fallen=self.fallen.noted[judged.fallen])
            yield "it catches up", s._replace(keeper=keeping.caught_up(s.keeper, 0), judged=judged)

    def _tell(self, row: Row, news: str, sets: bool, rejoined: bool = False) -> Row:
        fallen, told_at, firm = row
        known_to_all, began_at = self.rule.known_to_all, -float(STEP_S)
        if news == "withdraws" and told_at > -inf:
            fallen, told_at = self.fallen.noted[fallen], -inf
        fallen = self.fallen.kept[fallen]
        firm = firm and known_to_all(-inf, began_at, 0.0, began_at if rejoined else -inf, 0.0)
        if news == "offers" or (news == "offers, owing" and not self.rule.takes("owing")):
            return Row(fallen, 0.0, sets and known_to_all(began_at, 0.0, 0.0, began_at, 0.0))
        if news == "offers, owing":
            return Row(fallen, 0.0, firm)
        if told_at == -inf:
            return Row(fallen)
        told_at -= STEP_S
        lately = not sets or known_to_all(-inf, inf, told_at, -inf, 0.0)
        if lately and told_at > -self.rule.OFFER_MEMORY_S:
            return Row(fallen, told_at, firm)
        return Row(self.fallen.noted[fallen])

    def _rejoins(self, had_supermajority: bool) -> bool:
        """Whether the setter notes that hubs have come back."""
        trust = self.rule.HubTrust(-float(STEP_S))
        trust.judge(0.0, 0, 0.0, 0.0 if had_supermajority else -inf, False, 8)
        trust.judge(1.0, 1, 1.0, 1.0, False, 8)
        return trust.rejoined_at > -inf

    def _step(self, s: State, step: Step) -> State:
        rule = self.rule
        back = step.together > s.together or step.supermajority > s.supermajority
        keeper = self._keep(s.keeper, step.judged, step.together)
        judged = self._tell(s.judged, step.crowd_tells[0], False)
        setter = self._tell(
            s.setter, step.crowd_tells[1], True, back and self._rejoins(s.supermajority)
        )
        hidden_s, owed, shown_owed = less(s.hidden_s), less(s.owed_s), less(s.shown_owed_s)
        if step.runner_up_with_judged and s.hidden_s:
            owed = owed_s(rule)
        elif step.runner_up_with_judged:
            shown_owed = owed_s(rule)
        if step.agent_checks and setter.firm:
            # Otherwise it is checked again before it meets the judged keeper.
            if step.supermajority or step.together or not rule.takes("checked again"):
                hidden_s = rule.REST_S
            if step.supermajority or not rule.takes("shown stays shown"):
                owed, shown_owed = max(owed, shown_owed), 0
        shown_owed = shown_owed if shown_owed > owed else 0
        sides = step.together, step.supermajority
        return self.State(keeper, judged, setter, *sides, hidden_s, owed, shown_owed)

    def broken(self, s: State) -> bool:
        remembers = s.judged.told_at > -inf or self.fallen.stands[s.judged.fallen]
        return s.owed_s > 0 and self.keeping.vouches(s.keeper, remembers)


class Rows:
    """What lets `CutOffs` treat the crowd as one. A keeper sets a cut-off from a real row, which
    has been full. Another has only those of its offers that are known to all, and then any offer
    comes, falls or goes.

    The claim: the second keeper remembers as much as the cut-off.
    """

    modules = (OFFERS,)

    class State(NamedTuple):
        cut_off: int = 0
        offers: tuple[int, ...] = ()
        remembered: int = 0
        fallen: int = 0

    def __init__(self, rule: Rule, experts: int, falls_to: tuple[int, ...]) -> None:
        self.rule, self.falls_to, self.start = rule, falls_to, self.State()
        self.heights = [BEST - 100 * n for n in range(experts)]
        self._change = cache(self._change)

    def _tell(self, table: Any, expert: int, confidence: int, now: float = 0.0) -> Any:
        report = Report(str(expert), expert, b"", 0, [], True, 1000, [])
        return table.take(report, 0, 0, pack([(0, confidence)] if confidence else []), now)

    def after(self, s: State):
        kinds = "lost", "new", "risen", "known"
        for row in () if s.cut_off else product(kinds, repeat=len(self.heights)):
            if cut_off := self._cut_off(row):
                offers = tuple(h * (k == "known") for h, k in zip(self.heights, row, strict=True))
                yield f"its offers are {row}", self.State(cut_off, offers, max(offers))
        # A fallen cut-off that is high enough stays so, as `Fallen` has it.
        for expert, height in enumerate(self.heights) if s.fallen < s.cut_off else ():
            for confidence in (height, *self.falls_to):
                offers, remembered, fallen = self._change(s.offers, expert, confidence)
                following = self.State(
                    s.cut_off, offers, remembered, fallen * (fallen >= s.cut_off)
                )
                yield f"offer {expert} becomes {confidence}", following

    def _cut_off(self, kinds: tuple[str, ...]) -> int:
        """A risen offer is the only new one of an expert whose others are known to all."""
        table, now = self.rule.OfferTable(), float(STEP_S)
        for expert, (height, kind) in enumerate(zip(self.heights, kinds, strict=True)):
            holding = self._tell(table, expert, 1 if kind == "risen" else height)
            holding.told_at, holding.shared_at = now, -inf if kind == "new" else now
            holding.expert.present = kind != "lost"
            holding.regrade(-inf, now)
            self._tell(table, expert, height, now).regrade(-inf, now)
        table.rows[0].level = rank_of(BEST, 0)
        return confidence_of(table.rows[0].set_cut_off(0, now))

    def _change(self, offers: tuple[int, ...], expert: int, confidence: int) -> tuple:
        table = self.rule.OfferTable()
        for told in [*enumerate(offers), (expert, confidence)]:
            self._tell(table, *told)
        row = table.rows.get(0) or self.rule.Row()
        offers = (*offers[:expert], confidence, *offers[expert + 1 :])
        return offers, row.remembered(0.0), row.fallen_cut_off(0.0)

    def broken(self, s: State) -> bool:
        return s.remembered < s.cut_off


class Fallen:
    """Cut-offs of three heights fall at any times. The claim: none is forgotten too soon."""

    def __init__(self, rule: Rule) -> None:
        self.step_s = rule.CUT_OFF_MEMORY_S / 4
        self.start = freeze(rule.FallenCutOff(), 0.0, 0.0), (0, 0, 0)

    def after(self, state: tuple):
        frozen, steps_left = state
        for height in (1, 2, 3):
            fallen = thaw(frozen)
            fallen.note(height, 0.0)
            left = tuple(4 if n == height else steps for n, steps in enumerate(steps_left, 1))
            yield f"cut-off {height} falls", (freeze(fallen, 0.0, 0.0), left)
        later = freeze(thaw(frozen), self.step_s, 0.0)
        yield "time passes", (later, tuple(max(steps - 1, 0) for steps in steps_left))

    def broken(self, state: tuple) -> bool:
        frozen, steps_left = state
        highest = max([n for n, steps in enumerate(steps_left, 1) if steps], default=0)
        return thaw(frozen).value(0.0) < highest
