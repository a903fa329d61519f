"""What happens within one grace, half a second at a time and with the shipped periods."""

from collections.abc import Iterable
from functools import cache
from itertools import combinations, product
from math import inf
from typing import Any, NamedTuple

from spec.explore import freeze, thaw
from spec.shipped import GRACE_S, WINDOW_S, Rule

TICK_S = 0.5
DELIVERY_S = 1.5
"""The unbroken contact in which a home gets an offer to a keeper, one lost packet included."""
FINDING_S = 3.0
"""And in which an expert whose home is gone gets it to another home."""


class Mesh:
    """Groups of hubs, each with the real `HubTrust` of one of them. They start long settled.

    Presence is as stale as it can be: a hub counts until `PRESENT_S` after it was last heard.
    """

    def __init__(self, rule: Rule, groups: dict[str, int]) -> None:
        self.rule, self.seats, self.listed = rule, {}, 0
        for name, count in groups.items():
            self.seats[name] = (1 << count) - 1 << self.listed
            self.listed += count
        self.lists = [(1 << self.listed) - 1]
        self._hears = cache(self._hears)

    def settled(self, names: Iterable[str]) -> dict[str, tuple]:
        """For each, its trust and when it last heard each group."""
        hubs = {}
        for name in names:
            trust = self.rule.HubTrust(-1000.0)
            for now in (-1000.0, *[-500 + tick * TICK_S for tick in range(4)]):
                trust.judge(now, self.lists[0], now, now, False, self.listed)
            for contact in (trust.quorum, trust.majority, trust.prompt):
                contact.heard_at = 0.0
            trust._judged_at = 0.0
            trust.judge(0.0, self.lists[0], 0.0, 0.0, False, self.listed)
            hubs[name] = trust, (0.0,) * len(self.seats)
        return hubs

    def tick(self, hubs: dict[str, tuple], side: Iterable[str], now: float, **trouble) -> None:
        """`side` is cut off from the rest."""
        for name, (trust, heard) in hubs.items():
            near = [(other in side) == (name in side) for other in self.seats]
            heard = tuple([now if here else at for here, at in zip(near, heard, strict=True)])
            present, quorum_s, majority_s = self._hears(tuple([now - at for at in heard]))
            troubled = trouble.get(name, False)
            trust.judge(now, present, now - quorum_s, now - majority_s, troubled, self.listed)
            hubs[name] = trust, heard

    def _hears(self, silences: tuple[float, ...]) -> tuple[int, float, float]:
        rule, hubs, present, quorum_s, majority_s = self.rule, 0, 0, inf, inf
        for silence_s, seats in sorted(zip(silences, self.seats.values(), strict=True)):
            hubs |= seats
            if silence_s <= rule.PRESENT_S:
                present = hubs
                quorum_s = min(quorum_s, silence_s if rule.is_quorum(hubs, self.lists) else inf)
                if rule.is_supermajority(hubs, self.lists):
                    majority_s = min(majority_s, silence_s)
        return present, quorum_s, majority_s


class Piles:
    """An offer rises, and stands for a grace beside an asker while cuts follow one another. Then
    they heal, and the expert may be lost, alone or with its home, or the asker may restart.

    The claim: from then on the keeper has the offer, or each reply is labelled by the asker, and
    also by the keeper or the relay if the offer stood beside that one too.
    """

    class State(NamedTuple):
        hubs: Any
        asker: Any
        stood_s: float = 0.0
        beside: frozenset[str] = frozenset({"keeper", "relay"})
        home: str = "home"
        """The group of the hub that the expert is linked to."""
        holders: frozenset[str] = frozenset()
        after_gap: bool = False
        missed: bool = False
        may_restart: bool = False

    def __init__(
        self, rule: Rule, groups: dict[str, int], spells_s: tuple[float, ...], gaps: bool = False,
        sides: tuple[str, ...] = (), restart: bool = False,
    ) -> None:  # fmt: skip
        """With `gaps`, cuts may heal for too short a time to deliver anything to the keeper.

        `sides` narrows the choice of who is cut off with the expert. With `restart`, the relay may
        restart between any two cuts, or after the last.
        """
        self.rule, self.mesh = rule, Mesh(rule, groups)
        self.spells_s, self.gaps = spells_s, gaps
        every = [side for count in range(len(groups)) for side in combinations(groups, count)]
        self.sides = [frozenset(side) for side in [side.split() for side in sides] or every]
        self.everyone = frozenset(groups)
        asker = rule.AskerTrust(0.0, False, 0)
        for name in groups:
            asker.add(name, -1000.0)
        hubs = self._freeze(self.mesh.settled(groups), 0)
        self.start = self.State(hubs, self._freeze(asker, 0), may_restart=restart)
        self._hubs_after = cache(self._hubs_after)

    def _freeze(self, thing: Any, now: float) -> Any:
        return freeze(thing, float(now), 3.0 * GRACE_S)

    def _restart(self, s: State) -> State:
        hubs = thaw(s.hubs)
        hubs["relay"] = self.rule.HubTrust(0.0), (-inf,) * len(hubs)
        return s._replace(
            hubs=self._freeze(hubs, 0), home="" if s.home == "relay" else s.home,
            holders=s.holders - {"relay"}, may_restart=False,
        )  # fmt: skip

    def after(self, s: State):
        if s.may_restart and not s.missed:
            yield "the relay restarts", self._restart(s)
        if s.stood_s >= GRACE_S:
            for lost in () if s.missed else dict.fromkeys([frozenset(), s.holders]):
                seconds = DELIVERY_S if s.holders - lost else GRACE_S + self.rule.PRESENT_S
                healed = self._pass(s, self.everyone - lost, seconds)
                if healed is not None and healed.missed:
                    yield f"all but the expert and {sorted(lost)} heal", healed
            return
        spells = list(product(self.sides, self.spells_s))
        if not s.stood_s:
            spells.append((self.everyone, DELIVERY_S))
        elif self.gaps and s.holders and not s.after_gap:
            spells.append((self.everyone, TICK_S))
        if s.stood_s > GRACE_S - DELIVERY_S:
            spells.append((self.everyone, DELIVERY_S))
        for side, seconds in spells:
            moves = side and s.home not in side
            if moves and seconds < FINDING_S + DELIVERY_S:
                continue
            for home in sorted(side) if moves else [s.home]:
                if (following := self._spell(s, side, seconds, home)) is not None:
                    yield f"{seconds} s beside {sorted(side)}, linked to {home}", following

    def _hubs_after(self, frozen: Any, side: frozenset[str], seconds: float) -> tuple[Any, list]:
        """With each tick's claims of a supermajority, and the hubs that would send no label."""
        hubs, said, keeper_bits = thaw(frozen), [], self.mesh.seats["keeper"]
        for name, heard_at in zip(self.mesh.seats, hubs["relay"][1], strict=True):
            if heard_at == -inf and name != "relay" and (name in side) == ("relay" in side):
                hubs[name][0].restarted(self.mesh.seats["relay"], 0.0)
        for tick in range(1, round(seconds / TICK_S) + 1):
            self.mesh.tick(hubs, side, now := tick * TICK_S)
            keeper, relay = hubs["keeper"][0], hubs["relay"][0]
            relays = relay.steady and bool(relay.contacts.unbroken(now, -inf) & keeper_bits)
            claims = {name: trust.has_supermajority for name, (trust, _) in hubs.items()}
            relays &= ("keeper" in side) == ("relay" in side)
            said.append((now, claims, ["keeper", "relay"][: keeper.steady * (1 + relays)]))
        broken = hubs["keeper"][0].steady_at() >= seconds + WINDOW_S
        return None if broken else self._freeze(hubs, seconds), said

    def _spell(self, s: State, side: frozenset[str], seconds: float, home: str) -> State | None:
        """None once the offer has arrived, or the keeper has had a break."""
        had_at = dict.fromkeys(s.holders, 0.0)
        if home in side:
            had_at.setdefault(home, TICK_S if home == s.home else FINDING_S)
        near = [name for name in had_at if (name in side) == ("keeper" in side)]
        arrives_at = min([had_at[n] + DELIVERY_S * (n != "keeper") for n in near], default=inf)
        if arrives_at <= seconds and s.stood_s + arrives_at <= GRACE_S:
            return None
        s = s._replace(home=home, holders=frozenset(had_at), after_gap=seconds == TICK_S)
        following = self._pass(s, side, min(seconds, arrives_at - TICK_S))
        return following if following and (following.missed or arrives_at > seconds) else None

    def _pass(self, s: State, side: frozenset[str], seconds: float) -> State | None:
        hubs, said = self._hubs_after(s.hubs, side, seconds)
        asker, beside = thaw(s.asker), s.beside & side if s.stood_s < GRACE_S else s.beside
        restarted = s.stood_s >= GRACE_S and not asker.recently_partitioned(0.0, 0.0)
        for now, claims, vouching in said:
            for name in sorted(side):
                if not claims[name]:
                    asker.outnumbered(name, sorted(self.everyone - side), now)
            heard = [(n, now if n in side else -inf, claims[n] and n in side, 0) for n in claims]
            asker.hear(heard, False, now)
            for name in vouching if s.stood_s + now >= GRACE_S else ():
                reached = name in side and "keeper" in side
                if name in beside or (reached and (restarted or asker.trusts(name, now, False, 0))):
                    return s._replace(missed=True)
        if hubs is None:
            return None
        asker, stood_s = self._freeze(asker, seconds), s.stood_s + seconds
        return s._replace(hubs=hubs, asker=asker, stood_s=min(stood_s, GRACE_S), beside=beside)

    def broken(self, s: State) -> bool:
        return s.missed


class Troubles:
    """From the moment that an offer rises, one kind of trouble keeps it from a keeper for a grace.

    The claim: the keeper labels for as long as the offer counts.
    """

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, None

    def after(self, state: object):
        rule = self.rule
        for listed in () if state else (4, 100, 4000):
            for event, seen, after_s in (
                ("a home is overdue", (True, 0, listed, False, False), rule.OVERDUE_S),
                ("homes keep phones out", (False, 1 + listed // 101, listed, False, False), 3),
                ("the keeper has an old list", (False, 0, listed, True, False), 0),
                ("a hub has another map", (False, 0, listed, False, True), 0),
            ):
                for lull_at in (inf, 7.5):
                    following = seen, after_s + 2 * rule.EPOCH_S, listed, lull_at
                    yield f"among {listed}, {event}, with a lull at {lull_at} s", following

    def broken(self, state: tuple) -> bool:
        seen, heard_s, listed, lull_at = state
        mesh = Mesh(self.rule, {"keeper": listed})
        hubs, troubled = mesh.settled(["keeper"]), self.rule.is_troubled(*seen)
        for tick in range(1, round(3 * GRACE_S / TICK_S)):
            now = tick * TICK_S
            mesh.tick(
                hubs, (), now, keeper=troubled and heard_s < now <= GRACE_S and now != lull_at
            )
            if now >= GRACE_S and hubs["keeper"][0].steady:
                return True
        return hubs["keeper"][0].steady_at() < GRACE_S + WINDOW_S


class Bridges:
    """An asker is on two sides for a grace, and finds that out from a home or by searching.

    The claim: while the second side lasts, and after it is lost, the asker trusts no home.
    """

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, None

    def after(self, state: object):
        rule = self.rule
        latest_s = rule.PRESENT_S + rule.SEARCH_S + rule.PING_S
        for tick in () if state else range(1, round(latest_s / TICK_S) + 1):
            for searched in {True, tick * TICK_S > rule.PRESENT_S}:
                how = "a search" if searched else "its homes"
                yield f"it learns from {how} after {tick * TICK_S} s", (tick * TICK_S, searched)

    def broken(self, state: tuple) -> bool:
        found_at, searched = state
        asker = self.rule.AskerTrust(0.0, False, 0)
        asker.add("home", -1000.0)
        for tick in range(1, round(3 * GRACE_S / TICK_S)):
            now = tick * TICK_S
            split = found_at <= now <= GRACE_S
            if searched and now == found_at:
                asker.add("second", now)
            asker.hear([("home", now, True, 0)], split, now)
            if now >= GRACE_S and asker.trusts("home", now, split, 0):
                return True
        return False


class Flaps:
    """An asker reaches two sides, but each cut between them heals for a moment before it finds out.
    Then the expert's side is lost.

    The claim: in a network of up to 100 hubs, the keeper has had a break.
    """

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, None

    def after(self, state: object):
        for others, tick in () if state else product((2, 98), range(7, 18)):
            yield f"among {others + 2}, each cut lasts {tick * TICK_S} s", (others, tick + 1)

    def broken(self, state: tuple) -> bool:
        others, period = state
        mesh = Mesh(self.rule, {"keeper": 1, "home": 1, "others": others})
        hubs = mesh.settled(["keeper"])
        for tick in range(1, round(3 * GRACE_S / TICK_S)):
            healed = not tick % period and tick * TICK_S < GRACE_S
            mesh.tick(hubs, () if healed else {"home"}, tick * TICK_S)
        return hubs["keeper"][0].steady_at() < GRACE_S + WINDOW_S


class GivingUp:
    """A home cannot reach a keeper, and the other hubs side with each by turns.

    The claim: if the home stops waiting for the keeper and lets its expert sleep, then that keeper
    has had a break by the time that it has a quorum again.
    """

    class State(NamedTuple):
        hubs: Any
        turn: str = ""
        turn_s: float = 0.0
        apart_s: float = 0.0
        asleep: bool = False

    def __init__(self, rule: Rule, turn_s: float, longest_s: float) -> None:
        self.rule, self.turn_s, self.longest_s = rule, turn_s, longest_s
        self.mesh = Mesh(rule, {"keeper": 1, "home": 1, "others": 6})
        self.start = self.State(self._freeze(self.mesh.settled(["keeper", "home"]), 0.0))

    def _freeze(self, hubs: dict[str, tuple], now: float) -> Any:
        return freeze(hubs, now, 2.0 * GRACE_S)

    def after(self, s: State):
        may_turn = not s.turn or s.turn_s >= self.turn_s
        for turn in ("home", "keeper") if s.apart_s < self.longest_s and not s.asleep else ():
            if turn != s.turn and not may_turn:
                continue
            hubs = thaw(s.hubs)
            self.mesh.tick(hubs, {turn, "others"}, TICK_S)
            home, keeper = hubs["home"][0], hubs["keeper"][0]
            if keeper.quorum.mended_at > -inf:
                continue
            given_up = home.contacts.given_up(TICK_S) & self.mesh.seats["keeper"]
            asleep = bool(given_up) and home.experts_may_sleep(TICK_S)
            turn_s = min(s.turn_s + TICK_S, self.turn_s) if turn == s.turn else TICK_S
            following = self.State(self._freeze(hubs, TICK_S), turn, turn_s, s.apart_s + TICK_S)
            yield f"the others are with the {turn}", following._replace(asleep=asleep)

    def broken(self, s: State) -> bool:
        hubs = thaw(s.hubs) if s.asleep else {}
        self.mesh.tick(hubs, {"keeper", "others"}, TICK_S)
        return s.asleep and hubs["keeper"][0].quorum.mended_at == -inf


class Outages:
    """An asker and an expert are cut off from every hub, again and again. The asker catches each
    spell of contact, and the expert only one that lasts `FINDING_S`.

    The claim: if the expert has caught none within a grace, the asker has had a break.
    """

    class State(NamedTuple):
        asker: Any
        stood_s: float = 0.0
        contact_s: float = 0.0

    def __init__(self, rule: Rule) -> None:
        asker = rule.AskerTrust(-1000.0, False, 0)
        asker.add("home", -1000.0)
        asker.excuse(0.0, 1000.0)
        asker.hear([("home", 0.0, True, 0)], False, 0.0)
        self.start = self.State(freeze(asker, 0.0, 3.0 * GRACE_S))

    def after(self, s: State):
        for cut in (True, False) if s.stood_s < GRACE_S else ():
            asker, contact_s = thaw(s.asker), 0.0 if cut else s.contact_s + TICK_S
            if cut:
                asker.alone(0.0, TICK_S)
            else:
                asker.hear([("home", TICK_S, True, 0)], False, TICK_S)
            if contact_s < FINDING_S and (cut or s.stood_s):
                frozen = freeze(asker, TICK_S, 3.0 * GRACE_S)
                yield "cut" if cut else "contact", self.State(frozen, s.stood_s + TICK_S, contact_s)

    def broken(self, s: State) -> bool:
        return s.stood_s >= GRACE_S and thaw(s.asker).anchor.no_recent_break(0.0, -inf)
