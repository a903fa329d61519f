"""The rule for labels. Other modules report what they see, and only this one draws conclusions.

An answer with no label promises that no device which was in reach for a grace (10 s), within the
last two minutes, offers much more confidence. So it needs all of these.

1. It is within 10% of every offer and fallen cut-off that its keeper remembers (`judge`).
2. That keeper is *sure* of the zone: it has caught up from a keeper that was, or has kept the zone
   for so long that no offer which it missed can still count (`Tenure`).
3. Each hub on the query's path is *steady*: for `TRUST_S` it has had a quorum of the listed hubs,
   and none of those that it hears has held offers up or kept phones out (`HubTrust`).
4. Contact on each link of the path has had no break for `TRUST_S` (`Contacts`, `AskerTrust`).

By 4, whatever was in the asker's reach was in the keeper's. By 3, it was delivered within the
grace. By 2 and 1, the keeper still remembers it, and the answer is nearly as good.

A quorum is over a quarter of the list. Several sides of a partition may each have one, and each
vouches for its own reach: a quarter is enough for a searching expert to find a hub there. A hub
with three quarters has a *supermajority*, and then no other side has a quorum. So an expert stops
searching, and lets its radio sleep, only once such a hub has delivered its offers.

A node's start is a break, since it cannot know what it missed. The exception is a start before
`hivewise init`, when the operator says that the network is new.

`spec/` runs this module through every order of faults.
"""

from collections import deque
from math import inf
from typing import Final

from hivewise.routing.interface import Reason
from hivewise.routing.params import (
    ACTIVE_S,
    ASKER_BREAK_S,
    BREAK_S,
    CUT_OFF_MEMORY_S,
    EPOCH_S,
    GRACE_S,
    LEASE_S,
    PING_S,
    PRESENT_S,
    PROBE_S,
    REFRESH_S,
    ROSTER_HUBS,
    SEARCH_S,
    SPLIT_S,
    SPREAD_S,
    TROUBLE_S,
    TRUST_S,
    UNAIDED_S,
)

# A set of hubs is an integer with a bit for each seat. `lists` holds the members of every list that
# some node may still go by, since the two sides of a cut need not have the same one.


def is_quorum(hubs: int, lists: list[int]) -> bool:
    return bool(lists) and all(4 * (hubs & one).bit_count() > one.bit_count() for one in lists)


def is_supermajority(hubs: int, lists: list[int]) -> bool:
    return bool(lists) and all(4 * (one & ~hubs).bit_count() <= one.bit_count() for one in lists)


def may_hide_offers(troubled: int, listed: int) -> bool:
    """Whether so many hubs in trouble could be all that some phone can turn to.

    In a small network one is enough. A large one always has a few, and a phone's roster has a
    hundred others. The limit stays under 64, since trouble is told in 64 bits.
    """
    return troubled > min(listed // (ROSTER_HUBS + 1), 40)


def is_troubled(owed: bool, troubled: int, listed: int, old_list: bool, other_maps: bool) -> bool:
    """Whether offers may not be reaching a hub. With `owed`, some delivery to it is late."""
    return owed or may_hide_offers(troubled, listed) or old_list or other_maps


def must_search(missing: int, listed: int) -> bool:
    """Whether phones must ping each missing hub in their rosters, and not only former homes."""
    return listed <= ROSTER_HUBS or 10 * missing >= listed


def _matters_until(mended_at: float, born_at: float) -> float:
    """When a break stops mattering. One that ended by the time of `init`, `born_at`, never did."""
    return -inf if mended_at <= born_at + BREAK_S else mended_at + TRUST_S


class Contact:
    """How well this node has been in touch with someone. New contact counts as just mended."""

    __slots__ = ("heard_at", "mended_at", "silence_s", "wary_until")

    def __init__(self, now: float) -> None:
        self.heard_at = now
        self.mended_at = now
        """When the latest break ended."""
        self.silence_s = 0.0
        """The sum of the latest run of short silences."""
        self.wary_until = -inf
        """After a short silence, news may still be on its way."""

    def hear(self, at: float, usual_s: float, break_s: float = BREAK_S) -> None:
        """Packets went both ways at that time. Silence up to `usual_s` is the normal spacing."""
        silence_s = at - self.heard_at
        if silence_s > usual_s:
            earlier_s = self.silence_s if self.heard_at < self.wary_until else 0.0
            self.silence_s = earlier_s + silence_s
            self.wary_until = at + GRACE_S - usual_s
            if self.silence_s > break_s:
                self.mended_at = at
        if silence_s > 0:
            self.heard_at = at

    def excuse(self, seconds: float) -> None:
        """This much of the present silence does not count."""
        self.heard_at += seconds

    def idle(self, since: float, now: float, usual_s: float) -> None:
        """The asker has been idle since then. A silence that came before still counts."""
        self.hear(since, usual_s)
        self.heard_at = now

    def no_recent_break(self, now: float, born_at: float) -> bool:
        return now >= _matters_until(self.mended_at, born_at)

    def unbroken(self, now: float, usual_s: float, born_at: float) -> bool:
        settled = now - self.heard_at <= usual_s and (
            now >= self.wary_until or self.wary_until <= born_at + GRACE_S
        )
        return settled and self.no_recent_break(now, born_at)

    def copy(self) -> "Contact":
        twin = Contact(self.heard_at)
        twin.mended_at, twin.silence_s = self.mended_at, self.silence_s
        twin.wary_until = self.wary_until
        return twin


_WARY_S: Final = GRACE_S - PRESENT_S
"""After a hub's short absence, its news may still be on the way."""


class Contacts:
    """A hub's contact with each of the others, by any chain of hubs. It keeps only the changes."""

    def __init__(self, now: float) -> None:
        self.present = self._flapped = 0
        self.suspects = 0
        """Hubs that are back from a short absence, while another that left at about the same time
        is not. An asker may have been with both, and the missing one may hold an offer."""
        self._began_at = now
        self._losses: deque[tuple[float, int]] = deque()
        self._returns: deque[tuple[float, int, int]] = deque()
        """The time, the hubs back from a short absence, and the hubs back from a break."""

    def see(self, present: int, now: float, emptied: int = 0) -> tuple[int, int]:
        """Returns the two kinds of hub whose short absence counts as a break after all.

        The first leave twice in a row, and so never give phones the time to find a second side.
        The others are suspects whose companions did not come back in time, or came back `emptied`.
        """
        lost, back = self.present & ~present, present & ~self.present
        self.present = present
        while self._losses and self._losses[0][0] < now - 2 * GRACE_S:
            self._losses.popleft()
        while self._returns and self._returns[0][0] < now - TRUST_S:
            self._returns.popleft()
        flapping = lost & self._lost_since(-inf) if lost else 0
        self._flapped = self._flapped & self._lost_since(-inf) | flapping
        if back:
            short = back & self._lost_since(now - BREAK_S + PRESENT_S) & ~self._flapped
            self._returns.append((now, short, back & ~short))
        if lost:
            self._losses.append((now, lost))
        missing = ~present | emptied
        before, self.suspects = self.suspects, self._suspects_at(now, missing)
        if uncleared := before & ~self.suspects & self._suspects_at(now - EPOCH_S, missing):
            self.replaced(uncleared, now)
        return flapping, uncleared

    def _suspects_at(self, now: float, missing: int) -> int:
        hubs = 0
        for at, short, _ in reversed(self._returns):
            if now >= at + _WARY_S:
                break
            until = at + 2 * EPOCH_S + PRESENT_S  # one that stayed longer has had time to deliver
            if short and self._lost_since(at - GRACE_S, until) & missing:
                hubs |= short
        return hubs

    def replaced(self, hubs: int, now: float) -> None:
        """Contact with these seats begins anew, as when they have other holders."""
        self._returns.append((now, 0, hubs))

    def unbroken(self, now: float, born_at: float, since: float = -inf) -> int:
        """With `since`, it leaves out earlier returns, for a caller that has counted those."""
        doubted = 0
        for at, short, broken in reversed(self._returns):
            if at < since or now >= _matters_until(at, born_at):
                break
            doubted |= broken | short if now < at + _WARY_S else broken
        return self.present & ~doubted

    def mended_at(self, hub: int) -> float:
        return max([at for at, _, broken in self._returns if broken & hub], default=-inf)

    def given_up(self, now: float) -> int:
        """The hubs that an agent need not wait for. They have been away so long that they label."""
        since = now - GRACE_S + PRESENT_S - EPOCH_S
        return 0 if since < self._began_at else ~(self.present | self._lost_since(since))

    def _lost_since(self, since: float, until: float = inf) -> int:
        hubs = 0
        for at, lost in self._losses:
            if since <= at <= until:
                hubs |= lost
        return hubs


class HubTrust:
    """What a hub may conclude from the hubs that it hears."""

    def __init__(self, now: float) -> None:
        self.born_at = -inf
        self.contacts = Contacts(now)
        self.quorum, self.majority = Contact(now), Contact(now)
        self.prompt = Contact(now)
        """Used as a timer: its silence is the time for which offers may have been held up."""
        self.steady = self.has_quorum = self.has_supermajority = False
        self.rejoined_at = -inf
        """When hubs last came back that may have had a quorum of their own meanwhile."""
        self.lost_track_at = now
        """The end of the latest break in the quorum, or of trouble so long that offers were
        forgotten. The keeper must then become sure of every zone again."""
        self.held_up_at = now
        """The end of the latest shorter trouble. Only zones that were not yet sure begin again,
        since their tables may still lack offers that hold others back."""
        self._supermajority_since = self._judged_at = now
        self._restarts: deque[tuple[float, int]] = deque()

    def restarted(self, hub: int, now: float) -> None:
        """Another hub says that it has. A start that may have come before `init` is no break."""
        if now < _matters_until(now - GRACE_S, self.born_at):
            self._restarts.append((now, hub))

    def _see(self, present: int, now: float) -> tuple[int, int]:
        """Returns the hubs that count as a break, and those that count as trouble.

        A hub that has restarted has forgotten the offers that it held. If this hub was without a
        quorum meanwhile, its askers may have been with that one, and yet trust this.
        """
        while self._restarts and self._restarts[0][0] <= now - GRACE_S:
            self._restarts.popleft()
        restarted, quorum = sum({hub for _, hub in self._restarts}), self.quorum
        was_apart = now > quorum.heard_at + PRESENT_S or now < quorum.wary_until + PRESENT_S
        flapping, uncleared = self.contacts.see(present, now, restarted if was_apart else 0)
        return flapping | uncleared, self.contacts.suspects

    def judge(
        self, now: float, present: int, quorum_at: float, majority_at: float, troubled: bool,
        listed: int,
    ) -> None:  # fmt: skip
        """The two times are when it last heard a quorum, and when a supermajority."""
        whole = self.majority.heard_at >= now - PRESENT_S
        if present & ~self.contacts.present and not whole:
            self.rejoined_at = now
        self.quorum.hear(quorum_at, PRESENT_S)
        self.majority.hear(majority_at, PRESENT_S)
        breaks, suspects = self._see(present, now)
        if may_hide_offers(breaks.bit_count(), listed):
            self.prompt.mended_at = now
        troubled = troubled or may_hide_offers(suspects.bit_count(), listed)
        # A pause of this node is already counted, as silence of the quorum.
        self.prompt.excuse(max(now - self._judged_at - EPOCH_S / 2, 0.0))
        self._judged_at = now
        if not troubled:
            trouble_s = now - self.prompt.heard_at
            self.held_up_at = now if trouble_s > TROUBLE_S else self.held_up_at
            self.lost_track_at = now if trouble_s > TRUST_S - REFRESH_S else self.lost_track_at
            self.prompt.hear(now, EPOCH_S, TROUBLE_S)
        self.lost_track_at = max(self.lost_track_at, self.quorum.mended_at)
        self.has_quorum = now - self.quorum.heard_at <= PRESENT_S
        self.steady = (
            not troubled
            and self.quorum.unbroken(now, PRESENT_S, self.born_at)
            and self.prompt.unbroken(now, EPOCH_S, self.born_at)
        )
        held = self.has_supermajority
        self.has_supermajority = now - self.majority.heard_at <= PRESENT_S
        if self.has_supermajority and not held:
            self._supermajority_since = now

    def experts_may_sleep(self, now: float, owing: bool = False) -> bool:
        """After a grace with a supermajority, each keeper that this hub cannot reach has no quorum.

        With `owing`, this hub is overdue with a keeper of the expert's, which could forget it.
        """
        since = max(now - GRACE_S, self.born_at + BREAK_S)
        return self.has_supermajority and self._supermajority_since <= since and not owing

    def recently_partitioned(self, now: float) -> bool:
        """Saved for `AskerTrust`, in case this node steps down or restarts as a phone."""
        return not self.majority.unbroken(now, PRESENT_S, self.born_at)

    def steady_at(self) -> float:
        """When the breaks that it has had so far stop mattering."""
        return _matters_until(max(self.quorum.mended_at, self.prompt.mended_at), self.born_at)

    def may_hand_over(self, now: float) -> bool:
        """Whether others may copy its tables, which they may not while offers could be missing."""
        return (
            self.has_quorum
            and now >= max(self.quorum.wary_until, self.prompt.wary_until)
            and (self.prompt.heard_at >= now - EPOCH_S)
        )


class Tenure:
    """One keeper's keeping of one zone. `HubTrust` says when it begins again."""

    __slots__ = ("agreed_at", "ended_at", "since", "vouches_at")

    def __init__(self, now: float) -> None:
        self.since = now
        self.agreed_at = inf
        """From then on every hub in contact has had a list that makes this one the keeper."""
        self.ended_at = inf
        self.vouches_at = inf
        """When the table that it copied from another keeper lets it vouch."""

    def agree(self, now: float, oldest_list: int, own_list: int, has_quorum: bool) -> None:
        """`oldest_list` is the oldest that a hub in contact has. This began with `own_list`."""
        agreed = oldest_list >= own_list and has_quorum
        self.agreed_at = min(self.agreed_at, now) if agreed else inf

    def resumes(self, now: float) -> bool:
        """A zone that returns within an epoch has missed nothing, since agents deliver again."""
        if now < self.ended_at + EPOCH_S < inf:
            self.ended_at = inf
            return True
        return False

    def may_catch_up(self, now: float) -> bool:
        """Any sooner, an offer could still go to the other keepers alone."""
        return now >= self.agreed_at + SPREAD_S

    def sure_at(self, born_at: float) -> float:
        return -inf if self.since <= born_at else min(self.vouches_at, self.agreed_at + UNAIDED_S)

    def sure(self, now: float, born_at: float) -> bool:
        return self.ended_at == inf and now >= self.sure_at(born_at)

    def hand_over(self, trust: HubTrust, kept_since: float) -> float:
        """From when another may vouch by this table, if it has taken offers since `kept_since`."""
        if kept_since > self.ended_at + SPREAD_S:
            return inf
        return max(self.sure_at(trust.born_at), trust.steady_at())

    def catch_up(self, vouches_at: float, trust: HubTrust, giver: int, now: float) -> None:
        """The giver knows only its own side's offers, so a break with it must run out first."""
        if self.may_catch_up(now) and trust.contacts.present & giver:
            together_at = _matters_until(trust.contacts.mended_at(giver), trust.born_at)
            self.vouches_at = min(self.vouches_at, max(vouches_at, together_at))


_ASKER_USUAL_S: Final = 2 * PROBE_S


class AskerTrust:
    """What a phone may conclude from its homes. Silence counts only while its app is asking."""

    __slots__ = (
        "_added_at", "_alone_at", "_alone_since", "_anchored_by", "_await_until", "_doubt_from",
        "_excused_at", "_homes", "_introduced", "_split_at", "active_until", "anchor", "born_at",
        "oldest_list",
    )  # fmt: skip

    def __init__(self, now: float, recently_partitioned: bool, oldest_list: int) -> None:
        self.anchor = Contact(now)
        """Contact with any home that has a supermajority. No other side can vouch meanwhile, so
        every home, a new one too, is credited with this contact."""
        if not recently_partitioned:
            self.anchor.mended_at = -inf
        self._homes: dict[str, Contact] = {}
        self._introduced: dict[str, Contact] = {}
        self.born_at = self._added_at = self._alone_since = self._alone_at = -inf
        self._split_at, self._anchored_by = inf, ""
        self._doubt_from = self._await_until = inf
        self.active_until = now + ACTIVE_S  # its app may have asked while it was down
        self._excused_at = now
        self.oldest_list = oldest_list
        """Other hubs count no quorum on an older list, so a hub that has one may vouch wrongly."""

    def recently_partitioned(self, now: float, as_of: float) -> bool:
        """Whether, after a restart, it could not trust the homes that it finds."""
        silent = now < self.active_until and as_of - self.anchor.heard_at > _ASKER_USUAL_S
        silent = silent or now > self._doubt_from
        return silent or not self.anchor.no_recent_break(now, self.born_at)

    def add(self, home: str, now: float) -> None:
        self._homes[home], self._added_at = self.anchor.copy(), now
        self._inherit(home, now)

    def remove(self, home: str) -> None:
        self._homes.pop(home, None)

    def introduce(self, adviser: str, hubs: list[str], now: float) -> None:
        """The adviser has had no break with these hubs, so they inherit the contact with it."""
        if now < self.active_until and self._unbroken(adviser, now):
            self._introduced = {name: self._homes[adviser].copy() for name in hubs}
            for home in self._homes:
                self._inherit(home, now)

    def excuse(self, now: float, paused_s: float) -> None:
        """Leaves out the time since it stopped asking, or a pause that began before that."""
        self._introduced, self._anchored_by, self._excused_at = {}, "", now
        for contact in [self.anchor, *self._homes.values()]:
            if now - paused_s < self.active_until:
                contact.excuse(min(paused_s, now - contact.heard_at))
            else:
                contact.idle(self.active_until, now, _ASKER_USUAL_S)

    def hear(self, heard: list[tuple[str, float, bool, int]], split: bool, now: float) -> None:
        """Each home, when it was heard, whether it has a supermajority, and its list's number.

        A phone whose homes cannot reach each other is on two sides, and trusts neither. If it had
        to search for the second, most of a grace has gone by already, so that is a break.
        """
        self._split_at = min(self._split_at, now) if split else inf
        if self._added_at + SPLIT_S >= self._split_at and now >= self._split_at + SPLIT_S:
            self._break_with(list(self._homes), now)
        for home, at, supermajority, list_number in () if split else heard:
            if supermajority and self.heeds(list_number) and at > self.anchor.heard_at:
                self._anchored_by = home
                self.anchor.hear(at, _ASKER_USUAL_S, ASKER_BREAK_S)
        for home, at, _, _ in () if split else heard:
            self._homes[home].hear(max(at, self.anchor.heard_at), _ASKER_USUAL_S, ASKER_BREAK_S)

    def alone(self, since: float, now: float) -> None:
        """No home has answered since then. An expert beside the asker is cut off too, and may miss
        a short spell of contact that the asker catches. So such a spell does not end the cut.
        """
        since = max(since, self._excused_at)
        if since > self._alone_at + SEARCH_S or self._alone_since < self._excused_at:
            self._alone_since = since
        self._alone_at = now
        if now - self._alone_since > ASKER_BREAK_S:
            self._break_with(list(self._homes), now)

    def back_from_cut(self, since: float, now: float) -> bool:
        """Returns whether it begins to await the home that it heard last, at `since`.

        A home that was cut off with it hid the cut for up to `PRESENT_S`, and may have died before
        it could tell. If so much more would make a break, it is one, unless that home is heard.
        """
        break_at = since + ASKER_BREAK_S
        if begins := now <= break_at < now + PRESENT_S and self._await_until == inf:
            self._doubt_from, self._await_until = break_at, max(break_at, now + PING_S)
        return begins

    def cut_was_short(self) -> None:
        """Or else that home is there to tell that it was not."""
        self._doubt_from = self._await_until = inf

    def awaits_home(self, now: float) -> bool:
        if now > self._await_until:
            # A phone that went idle meanwhile may not look until its next question.
            self._break_with(list(self._homes), min(now, self._await_until + PRESENT_S))
            self._doubt_from = self._await_until = inf
        return self._await_until < inf

    def outnumbered(self, home: str, missed: list[str], now: float) -> None:
        """A home has lost its supermajority, and cannot reach these others.

        It took `PRESENT_S` to notice. If they were credited with its contact meanwhile, that hid a
        silence, which is now taken for a break.
        """
        if home == self._anchored_by:
            self._anchored_by = ""
            self._break_with(missed, now)

    def _break_with(self, homes: list[str], at: float) -> None:
        self._introduced = {}
        for contact in [self.anchor, *[self._homes[home] for home in homes]]:
            contact.mended_at = max(contact.mended_at, at)

    def trusts(self, home: str, now: float, split: bool, list_number: int) -> bool:
        return not split and self.heeds(list_number) and self._unbroken(home, now)

    def heeds(self, list_number: int) -> bool:
        """Whether a hub with that list may vouch for this phone's answers, or let it sleep."""
        return list_number >= self.oldest_list

    def is_witness(self, now: float) -> bool:
        """Whether it has watched its homes for all of `TRUST_S`, with no idle time left out."""
        return now < self.active_until and now >= _matters_until(self._excused_at, self.born_at)

    def _unbroken(self, home: str, now: float) -> bool:
        if now > self._doubt_from:
            return False
        return self._homes[home].unbroken(now, _ASKER_USUAL_S, self.born_at)

    def _inherit(self, home: str, now: float) -> None:
        contact = self._introduced.pop(home, None)
        if contact is not None and not self._unbroken(home, now):
            self._homes[home] = contact


def deputy_is_steady(
    hub_steady: bool, ordered_at: float, trusts_hub: bool, is_witness: bool, now: float
) -> bool:
    """A deputy is a hop like any other, so it must have watched its homes all along.

    `ordered_at` is when it asked for its hub's latest orders. While that is within a lease, its
    copy of the table is no older than a reply that a relay may repeat.
    """
    return hub_steady and now < ordered_at + LEASE_S and trusts_hub and is_witness


def known_to_all(
    risen_at: float, shared_at: float, told_at: float, rejoined_at: float, now: float
) -> bool:
    """Whether every keeper has had an offer, so that the offer may count toward a cut-off.

    The agent must still have been reporting it a whole grace after its confidence last rose, and
    after another side last came back. `shared_at` is the agent's last report with no delivery late.
    """
    shared = shared_at >= max(risen_at, rejoined_at) + GRACE_S
    return shared and now <= told_at + REFRESH_S + SPREAD_S


class FallenCutOff:
    """The highest of a context's earlier cut-offs that may still be holding an offer back."""

    __slots__ = ("_high", "_high_until", "_later", "_later_until")

    def __init__(self) -> None:
        self._high = self._later = 0
        self._high_until = self._later_until = -inf

    def note(self, cut_off: int, now: float) -> None:
        if cut_off >= self.value(now):
            self._high, self._high_until, self._later = cut_off, now + CUT_OFF_MEMORY_S, 0
        else:
            self._later, self._later_until = max(self._later, cut_off), now + CUT_OFF_MEMORY_S

    def value(self, now: float) -> int:
        if now >= self._high_until:
            self._high = self._later if now < self._later_until else 0
            self._high_until, self._later = self._later_until, 0
        return self._high


def near(confidence: int, best: int) -> bool:
    return 10 * confidence >= 9 * best


def judge(
    confidence: int, remembered: int, sure: bool, disputed: bool, shortfall: Reason
) -> Reason | None:
    """A keeper's label. `confidence` is 0 with no answer. `shortfall` says why it is low."""
    if disputed:
        return "disputed"
    if not near(confidence, remembered):
        return shortfall
    if not sure:
        return "catching_up"
    return None if confidence else "unknown"


def pass_on(reason: Reason | None, unbroken: bool) -> Reason | None:
    """The label after a reply has crossed one more link or hub. `unknown` is a promise too."""
    return reason if unbroken or (reason is not None and reason != "unknown") else "catching_up"
