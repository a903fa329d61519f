"""What a keeper knows of the offers that have no receipt, by `routing/rule.py`."""

from itertools import product
from math import inf
from typing import NamedTuple

from spec.machines import Machine
from spec.receipts import Box, shares
from spec.shipped import GRACE_S, RULE, Rule

KEEPER, RELAY = range(2)


class Asker:
    def __init__(self, rule: Rule) -> None:
        self.rule, self.now = rule, 0.0
        self.where = rule.Whereabouts(0.0, False)

    def key(self) -> object:
        return self.where

    def run(self, heard: tuple[tuple[int, bool], ...]) -> None:
        """It asks, and for a grace hears these hubs, each with or without two thirds."""
        self.where.asked(self.now)
        for _ in range(GRACE_S // 2):
            self.now += 2
            for seat, most in heard:
                if most:
                    self.where.heard_most(self.now, self.now)
                else:
                    self.where.heard_only(seat, self.now)

    def idle(self) -> None:
        self.now += GRACE_S
        self.where.paused(self.now - GRACE_S, self.now)

    def restart(self, wiped: bool) -> None:
        doubtful = self.rule.takes("wiped asker") if wiped else self.where.is_doubtful(self.now)
        self.where = self.rule.Whereabouts(self.now, doubtful)

    def witnesses(self) -> tuple[tuple[int, float, float], ...] | None:
        """None if it labels whatever the keeper says."""
        relied = self.where.witnesses(self.now).items()
        ages = [(seat, self.now - since, self.now - until) for seat, (since, until) in relied]
        return None if self.where.is_lost(self.now) else tuple(ages)


class Witnesses:
    """A keeper, another hub and an asker, on any two sides, a grace at a time. An expert
    with no receipt stands beside one of them, the `witness`, whenever it likes.

    The claim: for two minutes after that, a reply with no label is from a keeper with the offer.
    The expert is taken to find only a side with over a third of the hubs. The keeper is taken to be
    whole whenever it may be, which `Tables` shows to cover every offer with a receipt.
    """

    modules = (RULE,)

    class State(NamedTuple):
        keeper: int
        asker: int
        owed_s: int = -1
        """How much longer an offer counts that the keeper lacks."""

    def __init__(self, rule: Rule, witness: str, hubs: int) -> None:
        self.rule, self.witness, first = rule, witness, Box(rule)
        first.run(int(rule.TRUST_S) + GRACE_S, 0b11, True, True)
        self.keeper, self.asker = Machine(first, rule.TRUST_S), Machine(Asker(rule), rule.TRUST_S)
        self.start = self.State(self.keeper.start, self.asker.start)
        steps = set()
        for near, others in product((0b01, 0b11), range(hubs - 1)):
            count = near.bit_count() + others
            (third, most), far_most = shares(rule, count, hubs), shares(rule, hubs - count, hubs)[1]
            ours = [(seat, most) for seat in (KEEPER, RELAY) if near >> seat & 1]
            theirs = [(seat, far_most) for seat in (KEEPER, RELAY) if not near >> seat & 1]
            # Whom the asker hears, and whether an expert there may be out of the keeper's reach.
            places = [(None, False)]
            if witness == "asker":
                places += [((), True), *[((hub,), hub in theirs) for hub in ours + theirs]]
                both = 2 if rule.takes("search") else 1
                places += [(pair[:both], True) for pair in product(ours, theirs)]
            for heard, apart in places:
                hidden = apart or 3 * count <= hubs
                if witness == "relay":
                    hidden |= not near >> RELAY & 1
                steps.add(
                    (near, third, heard, hidden and (witness != "asker" or heard is not None))
                )
        self.steps = sorted(steps, key=repr)

    def after(self, s: State):
        keeper, asker, window_s = self.keeper, self.asker, self.rule.window_s
        for near, third, heard, hidden in self.steps:
            moved = asker.do(s.asker, "idle") if heard is None else asker.do(s.asker, "run", heard)
            for shut in (False, True)[: 1 + (self.witness == "keeper")]:
                ran = keeper.do(s.keeper, "run", GRACE_S, near, third, False, shut)
                owed_s = window_s if hidden or shut else max(s.owed_s - GRACE_S, -1)
                event = f"with the keeper {near:02b}, {third=}, {shut=}; the asker hears {heard}"
                yield event, self.State(keeper.do(ran, "make_whole"), moved, owed_s)
        if self.witness == "asker":
            for event, wiped in ("the asker restarts", False), ("the asker is wiped", True):
                yield event, s._replace(asker=asker.do(s.asker, "restart", wiped))
        else:
            anew = keeper.do(keeper.do(s.keeper, "keep_anew"), "make_whole")
            yield "the keeper takes the zone on anew", s._replace(keeper=anew, owed_s=window_s)

    def broken(self, s: State) -> bool:
        witnesses = self.asker.ask(s.asker, "witnesses")
        if s.owed_s < 0 or witnesses is None:
            return False
        relays = ((RELAY, inf, 0.0),) * (self.witness == "relay" and self.rule.takes("relays"))
        return self.keeper.ask(s.keeper, "vouches", (*witnesses, *relays))
