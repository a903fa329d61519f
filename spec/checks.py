"""The models with their sizes, and every clause with the model that needs it."""

from typing import NamedTuple

from spec.bars import Bars
from spec.explore import Verdict, explore
from spec.keepers import Keepers
from spec.paths import Paths
from spec.seconds import FallenBars, GivingUp, NewKeeper, Recruits, Silences
from spec.shipped import WINDOW_S, Without, load


class Size(NamedTuple):
    """Shorter periods than the shipped ones. A sleep must not outlast a report and a rest."""

    window_s: int
    keep_alive_s: int = 10
    refresh_s: int = 10
    rest_s: int = 10


SIZES: dict[type, list[Size | None]] = {
    Paths: [Size(10), Size(30), Size(60)],
    Keepers: [Size(10), Size(30, 30, 30), Size(40, 20, rest_s=20)],
    Bars: [Size(10), Size(20, rest_s=20), Size(20, refresh_s=20, rest_s=20), Size(30, rest_s=20)],
    **{model: [None] for model in (Silences, GivingUp, NewKeeper, Recruits, FallenBars)},
}
"""The quick one comes first. None keeps the shipped periods."""

CLAUSES: dict[str, tuple[type, Without]] = {
    # Text of labels.py and params.py
    "within 10%": (Keepers, Without(">= 9 * best", ">= 8 * best")),
    "of what is remembered": (Keepers, Without("not near(confidence, remembered)", "False")),
    "the keeper is sure": (Keepers, Without("if not sure:", "if False:")),
    "each hop adds its label": (Paths, Without("reason if unbroken or", "reason if True or")),
    "a silence is a break": (Paths, Without("BREAK_S: Final = 7.2", "BREAK_S = 11.0")),
    "a break spoils trust": (Paths, Without("max(now - TRUST_S, born_at", "max(now - 10, born_at")),
    "contact starts with a break": (
        Paths,
        Without("self.mended_at = now", "self.mended_at = -inf"),
    ),
    "a copy keeps the break": (Paths, Without("= self.mended_at, self.sil", "= -inf, self.sil")),
    "a silence under way counts": (Paths, Without("now - self.heard_at <= usual_s and", "")),
    "so does one before idleness": (Paths, Without("self.hear(since, usual_s)", "pass")),
    "and one before a pause": (
        Paths,
        Without("self.heard_at += seconds", "self.heard_at = seconds"),
    ),
    "init excuses no later break": (
        Paths,
        Without("TRUST_S, born_at + BREAK_S", "TRUST_S, born_at + TRUST_S"),
    ),
    "short silences add up": (Silences, Without("earlier_s + silence_s", "silence_s")),
    "wary after a short silence": (Silences, Without("now >= self.wary_until or", "True or")),
    "a break leaves time to deliver": (Silences, Without("BREAK_S: Final = 7.2", "BREAK_S = 9.9")),
    "a quorum is large enough": (Paths, Without("QUORUM: Final = 0.25", "QUORUM = 0.2")),
    "calm is large enough": (Paths, Without("CALM: Final = 0.795", "CALM = 0.75")),
    "both are by capacity": (Paths, Without("lacking -= capacity", "lacking = 0")),
    "recruits have no say": (
        Recruits,
        Without("return steady or known_at", "return True or known_at"),
    ),
    "calm must last": (GivingUp, Without("self.holds and self.since <=", "self.holds and -inf <=")),
    "a keeper is not given up early": (
        GivingUp,
        Without("silent_s > GRACE_S", "silent_s > BREAK_S"),
    ),
    "memory allows for the grace": (Keepers, Without("120.0 + GRACE_S", "120.0")),
    "and for an expert's sleep": (Keepers, Without("TRUST_S + KEEP_ALIVE_S", "TRUST_S")),
    "and for a report's age": (Keepers, Without("LOST_MEMORY_S + REFRESH_S", "LOST_MEMORY_S")),
    "init excuses no later keeper": (Keepers, Without("self.since <= born_at", "born_at > -inf")),
    "an unaided keeper waits": (Keepers, Without("now - UNAIDED_S", "now - TRUST_S")),
    "and waits out late bars": (Bars, Without("BAR_MEMORY_S + REFRESH_S", "BAR_MEMORY_S")),
    "catching up waits for its card": (NewKeeper, Without("self.since + SPREAD_S", "self.since")),
    "a fallen bar outlasts a rest": (Bars, Without("TRUST_S + REST_S", "TRUST_S")),
    "a lower fallen bar is kept too": (FallenBars, Without("max(self._later, bar)", "bar")),
    "a new offer cannot bar": (Bars, Without("max(risen_at, rejoined_at)", "rejoined_at")),
    "nor one from across a cut": (Bars, Without("max(risen_at, rejoined_at)", "risen_at")),
    "nor one that is overdue": (
        Bars,
        Without("shared and now <= told_at", "shared and -inf <= told_at"),
    ),
    # Steps that the router takes around them
    "a relay judges its link": (Paths, Without(step="relay's link")),
    "a new home is not trusted afresh": (Paths, Without(step="new home")),
    "a home introduces only whom it trusts": (Paths, Without(step="introduction")),
    "an asker on two sides hears neither": (Paths, Without(step="two sides")),
    "an asker keeps its break on disk": (Paths, Without(step="disk")),
    "a wipe is a break": (Paths, Without(step="wipe")),
    "a hub that steps down answers for its calm": (Paths, Without(step="a hub's calm")),
    "a keeper needs a quorum": (Keepers, Without(step="keeper's quorum")),
    "and starts over after a break in it": (Keepers, Without(step="start over")),
    "only a sure keeper hands over": (Keepers, Without(step="sure giver")),
    "and only over unbroken contact": (Keepers, Without(step="unbroken handover")),
    "an expert sleeps only on a calm side": (Keepers, Without(step="vigil")),
    "fallen bars are remembered": (Bars, Without(step="fallen bar")),
    "and handed over": (Bars, Without(step="bars handed over")),
    "bars are checked again when a keeper returns": (Bars, Without(step="checked again")),
    "an unsteady keeper waits anew on meeting a hub": (Bars, Without(step="wait anew")),
    "only a calm home takes back a shown offer": (Bars, Without(step="shown stays shown")),
}

NEEDS_ROOM = {"an unsteady keeper waits anew on meeting a hub": Size(20)}
"""Clauses whose counterexample does not fit in the smallest size, with the size that it needs."""


def check(model: type, size: Size | None, without: Without | None = None) -> Verdict:
    periods = {}
    if size is not None:
        # Whole steps, so that rounding cannot make up for a period that is too short.
        periods = {"KEEP_ALIVE_S": size.keep_alive_s, "REFRESH_S": size.refresh_s}
        periods |= {"REST_S": size.rest_s, "SPREAD_S": 0}
    window_s = WINDOW_S if size is None else size.window_s
    return explore(model(load(window_s, periods, without or Without())))


def check_without(clause: str) -> Verdict:
    model, without = CLAUSES[clause]
    return check(model, NEEDS_ROOM.get(clause, SIZES[model][0]), without)
