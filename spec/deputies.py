"""A deputy, which answers for all its recent past, where an asker does only for when it asked."""

from functools import cache
from typing import Any, NamedTuple

from spec.explore import thaw
from spec.parts import STEP_S, less, owed_s
from spec.paths import Askers
from spec.shipped import Rule


class Deputies:
    """A phone of `Askers` whose hub is the keeper. While it idles, is paused or is down, it may be
    on any side. Its copy is brought up to date only while it reaches that hub.

    The claim: if it is steady, then so is its hub, its copy has all that the hub has, and no offer
    counts that stood beside it on another side.
    """

    class State(NamedTuple):
        asker: Askers.State
        unwatched_s: float = 0
        """How much longer an offer may count that stood beside it while it was not looking."""
        copied: bool = True

    def __init__(self, rule: Rule) -> None:
        self.rule, self.askers = rule, Askers(rule)
        self.start, self._steady = self.State(self.askers.start), cache(self._steady)

    def after(self, s: State):
        for event, asker in self.askers.after(s.asker):
            asker = asker._replace(old_keeper_s=0)
            if isinstance(event, Askers.Step):
                yield event, self.State(asker, less(s.unwatched_s), event.with_keeper)
            elif event.startswith("it "):
                yield event, self.State(asker, owed_s(self.rule), False)
            else:
                yield event, s._replace(asker=asker)

    def _steady(self, frozen: Any, copied: bool, hub_steady: bool) -> bool:
        trust = thaw(frozen)
        trust.active_until, ordered_at = float(STEP_S), 0.0 if copied else -float(STEP_S)
        trusts = trust.trusts("keeper", 0.0, False, Askers.NEW)
        return self.rule.deputy_is_steady(
            hub_steady, ordered_at, trusts, trust.is_witness(0.0), 0.0
        )

    def broken(self, s: State) -> bool:
        lacking = bool(s.asker.owed_s or s.unwatched_s or not s.copied)
        trust = s.asker.trust
        return self._steady(trust, s.copied, False) or (
            lacking and self._steady(trust, s.copied, True)
        )
