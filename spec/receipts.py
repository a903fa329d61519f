"""What keepers hold of the changes that had receipts, by `routing/rule.py` and `clock.py`."""

from functools import cache
from itertools import product
from math import inf
from typing import NamedTuple

from spec.explore import stays_of
from spec.machines import Machine
from spec.shipped import CLOCK, GRACE_S, RULE, WORD_S, Rule

NOTHING, DEPOSIT, ERASE = 0, 1, 2
"""What a table has of one device. The later wins."""


class Box:
    """A hub that keeps one zone, with the steps that the router takes around the rule."""

    def __init__(self, rule: Rule, watched: bool = True) -> None:
        """Unless it is `watched`, a model does not ask about its contact with single hubs."""
        self.rule, self.watched, self.now = rule, watched, 0.0
        self.restart(True)

    def key(self) -> tuple:
        return self.hearing if self.watched else self.hearing.spell, self.standing

    def restart(self, sound: bool) -> None:
        self.hearing = self.rule.Hearing(self.now)
        self.keep_anew(sound)

    def keep_anew(self, sound: bool = False) -> None:
        self.standing = self.rule.Standing(self.now, sound)

    def run(self, seconds: int, present: int, third: bool, most: bool, shut: bool = False) -> None:
        for _ in range(seconds):
            now = self.now = self.now + 1
            self.hearing.see(now, present, now if third else -inf, now if most else -inf, shut)

    def pause(self, seconds: int) -> None:
        self.now += seconds

    def merge(self, watermark_age_s: float, disks: int, keepers: int) -> None:
        self.standing.merged(self.hearing, self.now, self.now - watermark_age_s, disks, keepers)

    def review(self, lease_s: float) -> None:
        self.standing.review(self.hearing, lease_s, self.now)

    def make_whole(self) -> None:
        self.standing.make_whole(self.hearing)

    def watermark_age_s(self) -> float:
        return self.now - self.standing.watermark

    def is_sound(self) -> bool:
        return self.standing.sound

    def is_whole(self) -> bool:
        return self.standing.is_whole(self.now)

    def serves(self) -> bool:
        return self.standing.serves(-inf, self.now)

    def gives_receipt(self, listed: tuple[int, ...], saved: tuple[int, ...]) -> bool:
        lacking = [seat for seat in listed if seat not in saved]
        half = self.rule.are_half(set(saved), list(listed))
        return half and self.hearing.may_give_receipt(lacking, self.now)

    def pass_over(self, seat: int) -> None:
        self.hearing.pass_over(seat, self.now)

    def is_passing(self) -> bool:
        return bool(self.hearing.passing(self.now))

    def was_passed_over(self) -> None:
        self.hearing.was_passed_over(self.now)

    def vouches(self, witnesses: tuple[tuple[int, float, float], ...]) -> bool:
        hearing, now = self.hearing, self.now
        together = all(hearing.was_with(seat, now - a, now - b, now) for seat, a, b in witnesses)
        return together and self.standing.vouches(hearing, now)


class Giver(Box):
    def key(self) -> tuple:
        """Of another hub's stays, a receipt depends only on when the latest ended."""
        hearing = self.hearing
        ends = {seat: stays[-1] for seat, stays in stays_of(hearing).items()}
        hearing.passing(self.now)
        return ends, hearing.most_at, hearing._listened_at, hearing._most_since, hearing._passed

    def run_beside_older_lists(self, present: int) -> None:
        """For a second it hears two thirds, but some of them have yet to fetch its list."""
        self.run(1, present, True, False)
        self.hearing.listen(self.now)


def shares(rule: Rule, count: int, hubs: int) -> tuple[bool, bool]:
    """Whether so many of the hubs are over a third, and whether they are two thirds."""
    side, lists = (1 << count) - 1, [(1 << hubs) - 1]
    return rule.has_a_third(side, lists), rule.has_two_thirds(side, lists)


class Tables:
    """One zone's keepers, through partitions, restarts, wipes, restores and new lists. A phone
    that has deposited everywhere erases. Each step is a grace, in which the hubs form two sides,
    and any of them may be alone or down.

    The claim: from a grace after the erase has a receipt, no whole table lacks it. A keeper that
    lacks it serves the deposit only for three minutes, and only if it has not started since.
    """

    modules = (RULE,)

    class Keeper(NamedTuple):
        box: int
        holds: int = DEPOSIT
        on_list: int = 0
        started_since: bool = False

    class State(NamedTuple):
        keepers: tuple
        receipt_age_s: float = -1
        lists: tuple[int, int] = (0, 0)
        """The latest that over a third of the hubs have had, and that two thirds have. Any side of
        the other size includes one of those hubs."""

    def __init__(
        self, rule: Rule, lists: tuple[tuple[int, ...], ...], hubs: int, faults: tuple[str, ...],
        lease_s: float = inf,
    ) -> None:  # fmt: skip
        """`lists` has the zone's keepers by each list that the authority issues in turn."""
        self.rule, self.lists, self.faults, self.lease_s = rule, lists, faults, lease_s
        self.longest_s = rule.LAST_RESORT_S + GRACE_S if lease_s == inf else lease_s
        count, first = max(map(max, lists)) + 1, Box(rule, watched=False)
        first.run(int(self.longest_s) + GRACE_S, 0, True, True)
        self.box = box = Machine(first, self.longest_s - (GRACE_S if lease_s == inf else -5))
        whole, blank = box.do(box.start, "make_whole"), box.do(box.start, "keep_anew")
        keepers = [(whole, DEPOSIT) if n in lists[0] else (blank, NOTHING) for n in range(count)]
        self.start = self.State(tuple(self.Keeper(*keeper) for keeper in keepers))
        splits = set()
        for places, others in product(product(range(3), repeat=count), range(hubs - count + 1)):
            one, two, alone = ([n for n in range(count) if places[n] == p] for p in range(3))
            sizes = (one, len(one) + others), (two, len(two) + hubs - count - others)
            sides = [(tuple(side), *shares(rule, size, hubs)) for side, size in sizes if side]
            splits.add(tuple(sorted([*sides, *[((n,), False, False) for n in alone]])))
        self.splits, self._meet = sorted(splits), cache(self._meet)

    def after(self, s: State):
        age_s = s.receipt_age_s
        age_s = age_s if age_s < 0 else min(age_s + GRACE_S, self.longest_s)
        for sides in self.splits:
            keepers, erases, lists = list(s.keepers), [], s.lists
            for side, third, most in sides:
                least = s.lists[1] * (third and self.rule.takes("newer list"))
                least = max(least, s.lists[0] * (most and self.rule.takes("agreed list")))
                were = tuple([keepers[n] for n in side])
                met, receipt = self._meet(side, were, third, most, least)
                for n, keeper in zip(side, met, strict=True):
                    keepers[n] = keeper
                erases += [side] * (receipt and age_s < 0)
                lists = max(lists[0], third * met[0].on_list), max(lists[1], most * met[0].on_list)
            yield ("sides, with a third, with two", sides), self.State(tuple(keepers), age_s, lists)
            for side in erases:
                told = [self._told(n, k) if n in side else k for n, k in enumerate(keepers)]
                after = self.State(tuple(told), 0, lists)
                yield ("an erase has a receipt from", side, "of", sides), after
        for n, keeper in enumerate(s.keepers):
            for fault in self.faults:
                after = (*s.keepers[:n], self._suffer(n, keeper, fault, s), *s.keepers[n + 1 :])
                yield (fault, n), s._replace(keepers=after)

    def _told(self, n: int, keeper: Keeper) -> Keeper:
        return keeper._replace(holds=ERASE) if n in self.lists[keeper.on_list] else keeper

    def _suffer(self, n: int, keeper: Keeper, fault: str, s: State) -> Keeper:
        box, takes = self.box, self.rule.takes
        if fault == "new list":
            return self._adopt(n, keeper, min(keeper.on_list + 1, len(self.lists) - 1))
        sound = box.ask(keeper.box, "is_sound") and (fault == "restart" or not takes(fault))
        holds = {"restart": keeper.holds, "wipe": NOTHING, "restore": DEPOSIT}[fault]
        started = box.do(keeper.box, "restart", sound) if takes("start") else keeper.box
        return self.Keeper(started, holds, keeper.on_list, s.receipt_age_s >= 0)

    def _adopt(self, n: int, keeper: Keeper, number: int) -> Keeper:
        passed = self.lists[keeper.on_list : number + 1]
        passed = passed if self.rule.takes("lists between") else (passed[0], passed[-1])
        stays = all(n in one for one in passed) or not self.rule.takes("new keeper")
        box = keeper.box if stays else self.box.do(keeper.box, "keep_anew")
        return keeper._replace(box=box, on_list=number)

    def _meet(self, side: tuple[int, ...], were: tuple, third: bool, most: bool, least: int):
        """The keepers of one side after a step, and whether they could give a receipt."""
        box, number = self.box, max(least, *[keeper.on_list for keeper in were])
        listed, present = self.lists[number], sum(1 << n for n in side)
        now = {n: self._adopt(n, keeper, number) for n, keeper in zip(side, were, strict=True)}
        ran = {n: box.do(k.box, "run", GRACE_S, present, third, most) for n, k in now.items()}
        here = tuple(n for n in side if n in listed)
        age_s = min([box.ask(ran[n], "watermark_age_s") for n in here], default=inf)
        disks = sum(1 << n for n in here if box.ask(ran[n], "is_sound"))
        holds = max(keeper.holds for keeper in were)
        for n in side:
            if n in listed:
                ran[n] = box.do(ran[n], "merge", age_s, disks, len(listed))
                ran[n] = box.do(ran[n], "review", self.lease_s)
            started_since = now[n].started_since and holds == DEPOSIT
            now[n] = self.Keeper(ran[n], holds if n in listed else NOTHING, number, started_since)
        giver = Box(self.rule)
        giver.run(GRACE_S, present, third, most)
        return tuple(now.values()), bool(here) and giver.gives_receipt(listed, here)

    def broken(self, s: State) -> bool:
        if not GRACE_S <= s.receipt_age_s < self.lease_s:
            return False
        late, ask = s.receipt_age_s > self.rule.LAST_RESORT_S, self.box.ask
        for keeper in s.keepers:
            if keeper.holds != ERASE and ask(keeper.box, "is_whole"):
                return True
            barred = keeper.holds == DEPOSIT and (late or keeper.started_since)
            if barred and ask(keeper.box, "serves"):
                return True
        return False


def still_to_count(rule: Rule, words: tuple, lag_s: int, none: object) -> tuple:
    """The words are by age. Those that are `lag_s` old have arrived, and count until they are too
    old for presence. So one that comes later than that counts for one second.
    """
    kept = max(int(rule.PRESENT_S) - 1, lag_s)
    return (*words[:kept], *[none] * (len(words) - kept))


class Races:
    """A second at a time, a keeper comes and goes while another gives a receipt without it. Word
    of the first takes up to `late_s` to reach the giver. Either may restart. If the keeper is
    `deaf`, the giver may pass it over instead, and word of that is as late. With `lists`, the
    giver's two thirds may lack its list in any second, and it may be cut off from them for a grace.

    The claim: a keeper that the receipt left out does not stay whole for the grace.
    """

    modules = (RULE,)

    class State(NamedTuple):
        keeper: int
        giver: int
        in_touch: tuple[bool, ...]
        """In each of the seconds that still count toward presence, the latest first."""
        receipt_age_s: int = -1
        passed: tuple[bool, ...] = ()
        """Whether the giver's heartbeats said so, in each epoch that others still carry."""
        told: bool = False
        """Whether the keeper will hear so if it has a quorum again before its spell ends."""

    def __init__(
        self, rule: Rule, deaf: bool = False, late_s: int = WORD_S, stays: bool = False,
        lists: bool = False,
    ) -> None:  # fmt: skip
        """A keeper that `stays` is never out of touch."""
        self.rule, self.deaf, self.late_s, self.lists = rule, deaf, late_s, lists
        self.places = (True,) if stays else (True, False)
        boxes = Box(rule, watched=False), Giver(rule)
        for box in boxes:
            box.run(2 * GRACE_S, 0b11, True, True)
        self.keeper, self.giver = (Machine(box, rule.LISTEN_S + 2) for box in boxes)
        whole = self.keeper.do(self.keeper.start, "make_whole")
        in_touch = still_to_count(rule, (True,) * (late_s + 1), 0, False)
        self.start = self.State(whole, self.giver.start, in_touch, passed=(False,) * (late_s + 2))

    def after(self, s: State):
        keeper, giver = self.keeper, self.giver
        age_s = s.receipt_age_s if s.receipt_age_s < 0 else min(s.receipt_age_s + 1, GRACE_S)
        for here, lag_s in product(self.places, (0, *range(2, self.late_s + 1))):
            in_touch = (here, *s.in_touch[:-1])
            present = 0b01 | any(in_touch[lag_s:]) << 1
            in_touch = still_to_count(self.rule, in_touch, lag_s, False)
            ran = giver.do(s.giver, "run", 1, present, True, True) if age_s < 0 else giver.start
            # The giver may die as it gives the receipt, and take with it what has yet to spread.
            passed = (age_s < 0 and giver.ask(ran, "is_passing"), *s.passed[:-1])
            passed = passed if age_s < 0 else (False,) * len(passed)
            told = here and (s.told or any(passed[lag_s:])) and self.rule.takes("passed over")
            heard = keeper.do(s.keeper, "was_passed_over") if told else s.keeper
            heard = keeper.do(heard, "run", 1, 0, here, here)
            carried = s.told and age_s <= self.rule.PRESENT_S
            after = self.State(heard, ran, in_touch, age_s, passed, carried)
            yield ("a second in touch" if here else "a second apart", "late by", lag_s), after
            if self.lists and age_s < 0:
                ran = giver.do(s.giver, "run_beside_older_lists", present)
                yield ("lists differ", here, "late by", lag_s), after._replace(giver=ran)
        if not self.deaf:
            yield "the keeper restarts", s._replace(keeper=keeper.do(s.keeper, "restart", True))
        if age_s < 0:
            started, unheard = giver.do(s.giver, "restart", True), (False,) * len(s.in_touch)
            if not self.deaf:
                yield "the giver restarts", s._replace(giver=started, in_touch=unheard)
            if self.lists:
                cut = giver.do(s.giver, "run", GRACE_S, 0b01, False, False)
                yield "the giver is cut off", s._replace(giver=cut, in_touch=unheard)
            for name, *told in (("a whole fellow", 0, 0), ("most disks", inf, 0b11)):
                if s.in_touch[0]:
                    merged = keeper.do(s.keeper, "merge", *told, 3)
                    yield f"it merges {name}", s._replace(keeper=merged)
            if giver.ask(s.giver, "gives_receipt", (0, 1), (0,)):
                told = s.passed[self.late_s]
                yield "a receipt is given without it", s._replace(receipt_age_s=0, told=told)
            if self.deaf:
                yield "it is passed over", s._replace(giver=giver.do(s.giver, "pass_over", 1))

    def broken(self, s: State) -> bool:
        return s.receipt_age_s >= GRACE_S and self.keeper.ask(s.keeper, "is_whole")


class Foundings:
    """From `init` on, a second at a time, a keeper comes and goes while another gives a receipt.

    The claim: `init` does not make the table of a keeper that the receipt left out whole.
    """

    modules = (RULE,)

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, ()

    def after(self, s: tuple[bool, ...]):
        for here in (True, False) if len(s) < GRACE_S + 2 else ():
            yield "a second in touch" if here else "a second apart", (*s, here)

    def broken(self, s: tuple[bool, ...]) -> bool:
        keeper, giver, is_left_out = Box(self.rule), Box(self.rule), False
        keeper.keep_anew()
        keeper.hearing.born_at = keeper.now
        for here in s:
            giver.run(1, 0b01 | here << 1, True, True)
            keeper.run(1, 0, here, here)
            keeper.review(inf)
            is_left_out |= giver.gives_receipt((0, 1), (0,))
        return is_left_out and keeper.is_whole()


class Clocks:
    """Keepers stop, start and meet in any groups, and some of their wall clocks are reset.

    The claim: a keeper that dates its disk does so rightly or within its doubt, unless most clocks
    were reset. And whatever was reset, one that has just met a keeper that never stopped is right.
    """

    modules = (RULE, CLOCK)
    HOUR_S = 3600.0

    class Keeper(NamedTuple):
        error_s: float = 0.0
        era: int = 1
        known: bool = True
        doubt_s: float = 0.0
        stopped: bool = False
        vote_s: float | None = None
        settled_s: float | None = None
        """What is left of its doubt, if its last meeting has settled that."""

    def __init__(self, rule: Rule, keepers: int, reset: int, hurried: bool = False) -> None:
        """Unless they are `hurried` they wait for a majority, and then may have no doubt."""
        self.rule, self.reset, self.hurried = rule, reset, hurried
        self.start = (self.Keeper(),) * keepers, ()
        marks = product((False, True), repeat=keepers)
        self.groups = [tuple(n for n in range(keepers) if mark[n]) for mark in marks][1:]

    def after(self, s: tuple):
        keepers = tuple(keeper._replace(settled_s=None) for keeper in s[0])
        for n, keeper in enumerate(keepers):
            for error_s in (0.0, self.HOUR_S, -self.HOUR_S) if n < self.reset else [keeper.error_s]:
                started = self.Keeper(
                    error_s, keeper.era, False, keeper.doubt_s, True, keeper.vote_s
                )
                after = (*keepers[:n], started, *keepers[n + 1 :])
                yield f"{n} restarts, out by {error_s}", (after, ())
        for group in self.groups:
            met = [
                self._meet(n, group, keepers) if n in group else k for n, k in enumerate(keepers)
            ]
            spans = [span for k in met for span in (k.doubt_s, 2 * abs(k.vote_s or 0.0))]
            if all(keeper.era <= 3 for keeper in met) and max(spans) <= 2 * self.HOUR_S:
                yield f"{group} meet", (tuple(met), group)

    def _meet(self, n: int, group: tuple[int, ...], keepers: tuple) -> Keeper:
        own = keepers[n]
        clock = self.rule.Clock(own.error_s, own.era, own.doubt_s, 0.0, own.vote_s)
        clock.known = own.known
        for other in group:
            if other != n:
                clock.hear(other, *keepers[other][:4], 0.0)
        clock.guess(len(keepers), self.hurried and 2 * clock.voices > len(keepers))
        for other in group if self.hurried else ():
            if other != n and (its := keepers[other]).known and its.vote_s is not None:
                clock.count_vote(other, its.doubt_s, its.error_s + its.vote_s, len(keepers))
        said = clock.ahead_s, clock.era, clock.known, clock.doubt_s, own.stopped, clock.vote_s
        return self.Keeper(*said, clock.settled and clock.settled[1])

    def broken(self, s: tuple) -> bool:
        keepers, group = s
        if 2 * self.reset < len(keepers) and not self.hurried:
            return any(k.known and (k.error_s or k.doubt_s) for k in keepers)
        if 2 * self.reset <= len(keepers):
            doubts = [(k, s) for k in keepers for s in (k.doubt_s, k.settled_s) if s is not None]
            return any(k.known and not -doubt_s <= k.error_s <= 0 for k, doubt_s in doubts)
        met = [keepers[n] for n in group]
        return not all(k.stopped for k in met) and any(k.error_s for k in met)
