"""What the models that step a grace at a time share: the rule's objects as tables."""

from math import inf
from types import SimpleNamespace
from typing import Any

from spec.explore import Table
from spec.shipped import GRACE_S, Rule

STEP_S = GRACE_S
POOR, BEST = 899, 1000
"""Two confidences, in thousandths, that are only just more than 10% apart."""
OTHER = 1
"""The seat of the one other hub that a model names."""


def owed_s(rule: Rule) -> int:
    """How long an offer counts after a step in which it stood: its 10 s may end in the next."""
    return rule.window_s + STEP_S


def less(seconds: float) -> float:
    return seconds - STEP_S if seconds > STEP_S else 0


def wait_s(at: float) -> float:
    """From now until then, in whole steps. Rounding down can only make a hub vouch sooner."""
    return at if at == inf else int(max(at, 0) // STEP_S * STEP_S)


def waits(rule: Rule) -> list[float]:
    return [*range(0, int(rule.UNAIDED_S) + 3 * STEP_S, STEP_S), inf]


def tidy(contacts: list[Any], now: float) -> None:
    """Leaves out what can make no difference, so that fewer states differ."""
    for contact in contacts:
        contact.heard_at = max(contact.heard_at, now - STEP_S)
        if contact.wary_until <= contact.heard_at:  # the run of silences is over
            contact.wary_until, contact.silence_s = -inf, 0.0


def standings(rule: Rule, supermajority: bool = False, **queries) -> Table:
    """A hub's `HubTrust`, from `init` a step before the start. `heard` is a step with a quorum."""

    def tidied(trust):
        troubled_since = max(trust.prompt.heard_at, STEP_S - rule.TRUST_S)
        tidy([trust.quorum, trust.majority, trust.prompt], float(STEP_S))
        trust.prompt.heard_at = troubled_since

    def step(quorum: bool, troubled: bool = False, whole: bool = False):
        def move(trust):
            trust.held_up_at = -inf
            ticks = 2 * STEP_S if troubled else 4  # a longer gap than a tick excuses trouble
            for tick in range(ticks + 1):
                now = tick * STEP_S / ticks
                trust.judge(now, 0, now if quorum else -inf, now if whole else -inf, troubled, 8)
            tidied(trust)

        return STEP_S, move

    def pause(trust):
        trust.held_up_at = -inf
        trust.judge(float(STEP_S), 0, -inf, -inf, False, 8)
        tidied(trust)

    def restart(trust):
        born_at, trust = trust.born_at, rule.HubTrust(0.0)
        trust.born_at = born_at
        return trust

    first = rule.HubTrust(-float(STEP_S))
    for tick in range(-2 * STEP_S, 1):
        first.born_at = -float(STEP_S)
        first.judge(tick / 2, 0, tick / 2, tick / 2 if supermajority else -inf, False, 8)
    moves = {
        "heard": step(True),
        "silent": step(False),
        "paused": (STEP_S, pause),
        "new": (0, restart),
        **({"whole": step(True, whole=True)} if supermajority else {"troubled": step(True, True)}),
    }
    queries["steady"] = lambda trust, _: trust.steady
    queries["lost_track"] = lambda trust, _: trust.lost_track_at >= -STEP_S
    queries["held_up"] = lambda trust, _: trust.held_up_at >= -STEP_S
    return Table(first, -inf, rule.TRUST_S + STEP_S, moves, queries)


def links(rule: Rule) -> Table:
    """A hub's `Contacts` with one other. `inherits` has, for each of a giver's `waits`, its own."""

    def see(present: int):
        def move(contacts):
            contacts.see(present, 0.0)
            contacts.see(present, float(STEP_S))

        return STEP_S, move

    def inherits(contacts, born_at):
        found = []
        for given_s in waits(rule):
            tenure = rule.Tenure(-inf)
            tenure.agreed_at = -inf
            tenure.catch_up(
                given_s, SimpleNamespace(contacts=contacts, born_at=born_at), OTHER, 0.0
            )
            found.append(wait_s(tenure.vouches_at))
        return tuple(found)

    first = rule.Contacts(-float(STEP_S))
    first.see(OTHER, -float(STEP_S))
    moves = {
        "heard": see(OTHER),
        "silent": see(0),
        "new": (0, lambda _: rule.Contacts(0.0)),
        "replaced": (0, lambda contacts: contacts.replaced(OTHER, 0.0)),
    }
    queries = {
        "unbroken": lambda contacts, born_at: bool(contacts.unbroken(0.0, born_at)),
        "inherits": inherits,
    }
    return Table(first, -float(STEP_S), rule.TRUST_S + STEP_S, moves, queries)


def tenures(rule: Rule) -> Table:
    """`handed` has a move for each of `waits`. `held_up` is a step with no agreement."""

    def keep(tenure):
        tenure.agree(0.0, 0, 0, has_quorum=True)

    def hold_up(tenure):
        if tenure.sure_at(-inf) > 0:
            tenure.agree(0.0, 0, 0, has_quorum=False)

    def handed(vouches_at):
        def move(tenure):
            if tenure.may_catch_up(0.0):
                tenure.vouches_at = min(tenure.vouches_at, float(vouches_at))

        return 0, move

    moves = {
        "kept": (STEP_S, keep),
        "held_up": (STEP_S, hold_up),
        "new": (0, lambda _: rule.Tenure(0.0)),
        **{f"handed {seconds}": handed(seconds) for seconds in waits(rule)},
    }
    queries = {
        "sure": lambda tenure, born_at: tenure.sure(0.0, born_at),
        "sure_in_s": lambda tenure, born_at: wait_s(tenure.sure_at(born_at)),
    }
    first = rule.Tenure(-float(STEP_S))
    first.agreed_at = first.since
    table = Table(first, first.since, rule.UNAIDED_S + STEP_S, moves, queries)
    table.handed = {seconds: getattr(table, f"handed {seconds}") for seconds in waits(rule)}
    return table


class Keeping:
    """A keeper's standing, its tenure of one zone and its contact with a giver, as one value."""

    def __init__(self, rule: Rule) -> None:
        def promises(trust, _):
            found = []
            for sure_in_s in waits(rule):
                tenure = rule.Tenure(0.0)
                tenure.vouches_at = sure_in_s
                found.append(wait_s(tenure.hand_over(trust, 0.0)))
            return tuple(found) if trust.may_hand_over(0.0) else None

        self.rule, self.waits = rule, waits(rule)
        self.standings = standings(rule, promises=promises)
        self.tenures, self.links = tenures(rule), links(rule)
        self.start = self.standings.start, self.tenures.start, self.links.start

    def step(self, keeper: tuple, how: str, with_giver: bool) -> tuple:
        """`how` is one of the moves of `standings`."""
        standing, tenure, link = keeper
        standing = getattr(self.standings, how)[standing]
        held_up = self.standings.held_up[standing] and not self.tenures.sure[tenure]
        if held_up or self.standings.lost_track[standing]:
            tenure = self.tenures.new[tenure]
        tenures = self.tenures.held_up if how in ("silent", "paused") else self.tenures.kept
        return (
            standing,
            tenures[tenure],
            (self.links.heard if with_giver else self.links.silent)[link],
        )

    def anew(self, keeper: tuple) -> tuple:
        return keeper[0], self.tenures.new[keeper[1]], keeper[2]

    def restarted(self, keeper: tuple) -> tuple:
        return self.standings.new[keeper[0]], self.tenures.new[keeper[1]], self.links.new[keeper[2]]

    def caught_up(self, keeper: tuple, given_s: float) -> tuple:
        standing, tenure, link = keeper
        own_s = self.links.inherits[link][self.waits.index(given_s)]
        return standing, self.tenures.handed[own_s][tenure], link

    def promise_s(self, keeper: tuple) -> float:
        """How long it would tell another to wait, if it handed its table over now."""
        promises = self.standings.promises[keeper[0]]
        sure_in_s = self.tenures.sure_in_s[keeper[1]]
        return inf if promises is None else promises[self.waits.index(sure_in_s)]

    def vouches(self, keeper: tuple, remembers: bool) -> bool:
        """Whether it sends a poor answer out with no label."""
        rule, sure = self.rule, self.tenures.sure[keeper[1]]
        reason = rule.judge(POOR, BEST if remembers else POOR, sure, False, "expert_lost")
        return rule.pass_on(reason, self.standings.steady[keeper[0]]) is None
