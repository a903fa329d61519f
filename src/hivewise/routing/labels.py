"""The rule for labels. Nothing outside this module decides whether an answer is vouched for.

An answer is unlabelled only if it is within 10% of every offer and fallen bar that its keeper
remembers, that keeper is *sure* of the zone, and contact is *unbroken* on every link of the query's
path and between each hub on it and a quorum of hubs. Contact is unbroken if it has had no break for
`TRUST_S`; an asker answers only for the time that it spent asking. A keeper is sure once it has
kept the zone for `UNAIDED_S` with no break in its quorum, or has caught up from a sure keeper over
unbroken contact. A hub is *calm* if those that it does not hear are too few for a quorum, so
hearing a calm hub counts as contact with every hub that has one. An expert sleeps only once a home
that stays calm has delivered its offers, and an offer is held back only by offers that every keeper
has had. Only `init` excuses what came before it.

`spec/` runs this module through every order of faults, and says what the proof assumes.
"""

from math import inf
from typing import Final

from hivewise.routing.interface import Reason
from hivewise.routing.params import BAR_MEMORY_S, BREAK_S, GRACE_S, REFRESH_S, SPREAD_S, TRUST_S

QUORUM: Final = 0.25
"""Of the hubs' capacity. With less, an expert on the same side might know of no hub there."""
CALM: Final = 0.795
"""Four fifths, however that is rounded. The rest is too little for a quorum."""
CALM_OF_SAMPLE: Final = 0.9
"""For a hub whose neighbours are only some of the hubs. Its count is then a few points out."""
assert QUORUM + CALM > 1
UNAIDED_S: Final = BAR_MEMORY_S + REFRESH_S + SPREAD_S
"""Offers that a new keeper never had may set a bar until their next report is overdue."""


class Contact:
    """How well this node has been in touch with someone. It starts with a break."""

    __slots__ = ("heard_at", "mended_at", "silence_s", "wary_until")

    def __init__(self, now: float) -> None:
        self.heard_at = now
        self.mended_at = now
        """When the latest break ended."""
        self.silence_s = 0.0
        """The sum of the latest run of short silences."""
        self.wary_until = -inf
        """After a short silence, news may still be on its way."""

    def hear(self, at: float, usual_s: float) -> None:
        """Packets went both ways at that time. Silence up to `usual_s` is the normal spacing."""
        silence_s = at - self.heard_at
        if silence_s > usual_s:
            earlier_s = self.silence_s if self.heard_at < self.wary_until else 0.0
            self.silence_s = earlier_s + silence_s
            self.wary_until = at + GRACE_S - usual_s
            if self.silence_s > BREAK_S:
                self.mended_at = at
        if silence_s > 0:
            self.heard_at = at

    def excuse(self, seconds: float) -> None:
        """This much of the present silence does not count: the asker was not running."""
        self.heard_at += seconds

    def idle(self, since: float, now: float, usual_s: float) -> None:
        """The asker has been idle since then. A silence that came before still counts."""
        self.hear(since, usual_s)
        self.heard_at = now

    def seasoned(self, now: float, born_at: float) -> bool:
        """Whether no break can still matter. `born_at` is when `init` was called, if ever."""
        return self.mended_at <= max(now - TRUST_S, born_at + BREAK_S)

    def unbroken(self, now: float, usual_s: float, born_at: float) -> bool:
        settled = now - self.heard_at <= usual_s and (
            now >= self.wary_until or self.wary_until <= born_at + GRACE_S
        )
        return settled and self.seasoned(now, born_at)

    def copy(self) -> "Contact":
        twin = Contact(self.heard_at)
        twin.mended_at, twin.silence_s = self.mended_at, self.silence_s
        twin.wary_until = self.wary_until
        return twin


def heard_by(share: float, hubs: list[tuple[float, int]]) -> float:
    """When this share of the capacity had last been heard, given each hub's time and capacity."""
    lacking = share * sum([capacity for _, capacity in hubs])
    for heard_at, capacity in sorted(hubs, reverse=True):
        lacking -= capacity
        if lacking <= 0:
            return heard_at
    return -inf


def has_a_say(known_at: float, steady: bool, now: float, founded_at: float) -> bool:
    """Whether a hub counts in another's quorum. A small side could recruit its way to one.

    `founded_at` is when the one that counts started, or `init` was called if that is later.
    """
    return steady or known_at <= max(now - TRUST_S, founded_at + BREAK_S)


class Calm:
    """Whether a hub hears so many others that the rest cannot vouch, and how that has been."""

    __slots__ = ("contact", "holds", "since")

    def __init__(self, now: float) -> None:
        self.holds = False
        self.since = now
        self.contact = Contact(now)
        """What the hub's own app would have to show for itself as a phone's."""

    def judge(self, steady: bool, heard_at: float, now: float, usual_s: float) -> None:
        """`heard_at` is when the share `CALM` had last been heard."""
        held, self.holds = self.holds, steady and now - heard_at <= usual_s
        if self.holds and not held:
            self.since = now
        self.contact.hear(heard_at, usual_s)

    def lasting(self, now: float, born_at: float) -> bool:
        """Then a keeper that it has given up on has had a break, so experts may sleep."""
        return self.holds and self.since <= max(now - GRACE_S, born_at + BREAK_S)


def given_up(silent_s: float) -> bool:
    """Whether a home may stop waiting for a keeper, whose own count of the silence is shorter."""
    return silent_s > GRACE_S


def may_bar(risen_at: float, told_at: float, rejoined_at: float, now: float) -> bool:
    """Whether every keeper has had an offer, so that it may hold others back.

    Its home must have been running, and still reporting it, a whole grace after it last rose and
    after contact with a steady hub was last mended.
    """
    shared = told_at >= max(risen_at, rejoined_at) + GRACE_S
    return shared and now <= told_at + REFRESH_S + SPREAD_S


class Tenure:
    """One keeper's keeping of one zone."""

    __slots__ = ("caught_up", "since")

    def __init__(self, now: float) -> None:
        """Begun when the hub takes the zone on, and again after each break in its quorum."""
        self.since = now
        self.caught_up = False

    def may_catch_up(self, now: float) -> bool:
        """Any sooner, an offer could still go to the other keepers alone."""
        return now >= self.since + SPREAD_S

    def sure(self, now: float, born_at: float) -> bool:
        return self.caught_up or self.since <= born_at or self.since <= now - UNAIDED_S


class FallenBar:
    """The highest of a context's earlier bars that may still be holding an offer back."""

    __slots__ = ("_high", "_high_until", "_later", "_later_until")

    def __init__(self) -> None:
        self._high = self._later = 0
        self._high_until = self._later_until = -inf

    def note(self, bar: int, now: float) -> None:
        if bar >= self.value(now):
            self._high, self._high_until, self._later = bar, now + BAR_MEMORY_S, 0
        else:
            self._later, self._later_until = max(self._later, bar), now + BAR_MEMORY_S

    def value(self, now: float) -> int:
        if now >= self._high_until:
            self._high = self._later if now < self._later_until else 0
            self._high_until, self._later = self._later_until, 0
        return self._high


def near(confidence: int, best: int) -> bool:
    return 10 * confidence >= 9 * best


def judge(confidence: int, remembered: int, sure: bool, shortfall: Reason) -> Reason | None:
    """A keeper's label. `confidence` is 0 with no answer. `shortfall` says why it is low."""
    if not near(confidence, remembered):
        return shortfall
    if not sure:
        return "catching_up"
    return None if confidence else "unknown"


def pass_on(reason: Reason | None, unbroken: bool) -> Reason | None:
    """The label after a reply has crossed one more link or hub."""
    return reason if unbroken or (reason is not None and reason != "unknown") else "catching_up"
