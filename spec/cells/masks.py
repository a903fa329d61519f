"""Whether masks of beacons show that a keeper was on the side of a relay or an asker."""

from functools import cache
from itertools import product
from typing import NamedTuple

from spec.cells import MODULES
from spec.cells.hubs import Hub, Phone, bits
from spec.machines import Machine
from spec.shipped import GRACE_S, Rule

OWN, FELLOW, STRANGER = range(3)
"""The seats of an entry, another member of its cell, and a hub of another cell."""


class Masks:
    """Four beacons, two of which stay together, are on either of two sides, a grace at a time. So
    is the `witness`: a relay, or the hub at which a new or an old phone asks. Each hub has two
    thirds of its own cell throughout. The keeper may pause, and a phone's next question enters
    beside the keeper. An expert with no receipt stands beside the witness whenever it likes.

    The claim: for two minutes after that, a reply with no label is from a keeper with the offer.
    And if half of the beacons are merely dead, phones that stay at their entry get no label.
    """

    modules = MODULES
    BEACONS, PAIR = 0b1111, 0b1100

    class State(NamedTuple):
        keeper: int
        witness: int
        owed_s: int = -1
        is_calm: bool = True

    def __init__(self, rule: Rule, witness: str) -> None:
        self.rule, self.is_relay = rule, witness == "relay"
        first = Hub(rule, self.BEACONS).settle(self.BEACONS, bits([OWN, FELLOW]))
        other = first if self.is_relay else Phone(rule, witness == "old phone")
        self.keeper, self.witness = Machine(first, rule.TRUST_S), Machine(other, rule.TRUST_S)
        self.start = self.State(self.keeper.start, self.witness.start)
        sides = [one | pair for one in range(4) for pair in (0, self.PAIR)]
        self.seat = FELLOW if witness == "old phone" else STRANGER
        self.steps = list(product(sides, (True, False)))
        self._view = cache(lambda heard: Hub(rule, self.BEACONS).settle(heard).view())

    def after(self, s: State):
        keeper, witness, seat = self.keeper, self.witness, self.seat
        for near, is_near in self.steps:
            heard = near if is_near else self.BEACONS & ~near
            present = bits([OWN, FELLOW] if is_near or seat != FELLOW else [OWN])
            view = (heard,) if self.is_relay else (seat, *self._view(heard))
            moved = witness.do(s.witness, "run", GRACE_S, *view)
            ran = keeper.do(s.keeper, "run", GRACE_S, near, present)
            is_hidden = not is_near or 3 * near.bit_count() <= self.BEACONS.bit_count()
            owed_s = self.rule.window_s if is_hidden else max(s.owed_s - GRACE_S, -1)
            is_calm = s.is_calm and is_near and near & self.PAIR == self.PAIR
            event = f"the keeper hears beacons {near:04b}, and the witness {heard:04b}"
            yield event, self.State(ran, moved, owed_s, is_calm)
        if self.is_relay:
            woken = keeper.do(keeper.do(s.keeper, "pause", GRACE_S - 1), "run", 1, self.BEACONS)
            moved = witness.do(s.witness, "run", GRACE_S, self.BEACONS)
            yield "the keeper is paused", self.State(woken, moved, self.rule.window_s, False)

    def broken(self, s: State) -> bool:
        if self.is_relay:
            mask = self.witness.ask(s.witness, "mask")
        else:
            mask = self.keeper.ask(s.keeper, "mask", self.witness.ask(s.witness, "witnesses"))
        vouches = self.keeper.ask(s.keeper, "vouches", mask)
        return (s.owed_s >= 0 and vouches) or (s.is_calm and not vouches)


class Listener(Hub):
    """It remembers epochs for longer than any rule here would."""

    def __init__(self, rule: Rule, own: int, ferries: int, beacons: int) -> None:
        super().__init__(rule, beacons)
        self.own, self.ferries, self.word_at = own, ferries, self.settle(beacons).now

    def key(self) -> tuple:
        return self.city, self.word_at

    def second(self, news: str) -> None:
        if news == "ferries":
            self.word_at = self.now + 1
        elif news == "echo" and not self.rule.takes("numbered words"):
            self.word_at += 1  # an age does not grow in flight
        self.see([(self.now + 1, self.own), (self.word_at, self.ferries)])


class Ferries:
    """A lasting cut parts a keeper from an entry and its asker. Each side has some beacons. The
    other beacons go from side to side together, or are on neither, and stay for `dwell_s` or more.
    Their last word may go round a side again, taking a second in flight.

    The claim: a grace into the cut, the keeper vouches for neither the entry nor the asker.
    """

    modules = MODULES

    class State(NamedTuple):
        keeper: int
        entry: int
        asker: int
        place: str | None = None
        stayed_s: int = 0
        cut_s: int = 0

    def __init__(self, rule: Rule, beacons: tuple[int, int, int], dwell_s: int) -> None:
        """How many `beacons` are with the keeper, go between, and are with the entry."""
        self.dwell_s, (near, between, _) = dwell_s, beacons
        ours, everyone = (1 << near) - 1, (1 << sum(beacons)) - 1
        ferries = (1 << between) - 1 << near
        sides = ours, everyone & ~ours & ~ferries
        hubs = [Listener(rule, own, ferries, everyone) for own in sides]
        self.keeper, self.entry = (Machine(hub, rule.TRUST_S) for hub in hubs)
        self.asker = Machine(Phone(rule), rule.TRUST_S)
        self.start = self.State(self.keeper.start, self.entry.start, self.asker.start)

    def after(self, s: State):
        may_move = s.place is None or s.stayed_s >= self.dwell_s
        places = ("the keeper", "the entry", "neither") if may_move else (s.place,)
        for place, echo in product(places if s.cut_s < GRACE_S else (), ("", "echo")):
            keeper = self.keeper.do(s.keeper, "second", "ferries" * ("keeper" in place) or echo)
            entry = self.entry.do(s.entry, "second", "ferries" * ("entry" in place) or echo)
            asker = self.asker.do(s.asker, "run", 1, STRANGER, *self.entry.ask(entry, "view"))
            stayed_s = min(s.stayed_s + 1, self.dwell_s) if place == s.place else 1
            after = self.State(keeper, entry, asker, place, stayed_s, s.cut_s + 1)
            yield f"a second with {place} {echo}".strip(), after

    def broken(self, s: State) -> bool:
        if s.cut_s < GRACE_S:
            return False
        askers = self.keeper.ask(s.keeper, "mask", self.asker.ask(s.asker, "witnesses"))
        masks = askers, self.entry.ask(s.entry, "mask")
        return any(self.keeper.ask(s.keeper, "vouches", mask) for mask in masks)


class Glimpses(Phone):
    """An asker whose entry has been cut off from half of the running beacons since time 0."""

    def key(self) -> tuple:
        return self.trail, round(2 * self.now)

    def half_second(self, has_view: bool) -> None:
        now = self.now = self.now + 0.5
        self.trail.asked(now)
        if has_view:
            city = self.rule.Horizon(now)
            city.see(now, [(now // 1, Views.FAR), (0.0, Views.NEAR)], [Views.BEACONS])
            self.trail.heard_beacons(STRANGER, city.heard, city.heard_at, now)

    def is_lost(self) -> bool:
        return self.trail.is_lost(self.now)


class Views:
    """Half a second at a time, an asker gets a view from an entry that is cut off, or gets none. It
    checks in `every_s`. The entry notices the cut late, and never has two thirds of the beacons.

    The claim: if it asks on the keeper's side a grace into the cut, the reply is labelled.
    """

    modules = MODULES
    NEAR, FAR, BEACONS = 0b00011, 0b00100, 0b11111

    def __init__(self, rule: Rule, every_s: float) -> None:
        self.every_s = every_s
        self.keeper = Hub(rule, self.BEACONS).settle(self.NEAR | self.FAR)
        self.keeper.run(GRACE_S, self.NEAR)
        (asker := Glimpses(rule)).trail.asked(0.0)
        self.asker = Machine(asker, rule.TRUST_S)
        self.start = self.asker.start, 0.0

    def after(self, s: tuple):
        is_due = (s[1] + 1) % self.every_s == 0
        for has_view in (False, True)[: 1 + is_due] if s[1] < GRACE_S else ():
            after = self.asker.do(s[0], "half_second", has_view), s[1] + 0.5
            yield f"{after[1]} s: {'a view' if has_view else 'none'}", after

    def broken(self, s: tuple) -> bool:
        if s[1] < GRACE_S or self.asker.ask(s[0], "is_lost"):
            return False
        return self.keeper.vouches(self.keeper.mask(self.asker.ask(s[0], "witnesses")))


class Slots:
    """A new list gives a retired beacon's slot to another box. A relay and a keeper each hold
    either list, and the five boxes are on any two sides.

    The claim: the keeper vouches for no relay on the other side. With no cut it vouches for any
    whose list it knows.
    """

    modules = MODULES
    start = ()

    def __init__(self, rule: Rule) -> None:
        self.rule, self.slots = rule, {1: (0, 1, 2, 3), 2: (4, 1, 2, 3)}

    def after(self, s: tuple):
        for one in product(range(1 << 5), (1, 2), (1, 2)) if s == () else ():
            yield "the keeper's side is {:05b}; it has list {}, the relay {}".format(*one), one

    def broken(self, s: tuple) -> bool:
        (near, own, theirs), rule = s, self.rule
        is_whole, known = near == 0b11111, {n: one for n, one in self.slots.items() if n <= own}
        keeper, relay = (Hub(rule, bits(self.slots[n])) for n in (own, theirs))
        keeper.settle(near & keeper.beacons)
        relay.settle((near if is_whole else ~near) & relay.beacons)
        mask = rule.unpacked(rule.packed(relay.mask(), self.slots[theirs]), theirs, known)
        return keeper.vouches(mask) != (is_whole and theirs in known)
