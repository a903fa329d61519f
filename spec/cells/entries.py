"""What an entry must do, once the keepers are in another cell and give the receipts."""

from copy import deepcopy
from itertools import product
from typing import NamedTuple

from spec.cells import MODULES
from spec.cells.hubs import Hub, bits
from spec.machines import Machine
from spec.receipts import Box
from spec.shipped import CLOCK, GRACE_S, Rule

LOWEST, KEEPER = range(2)


class Delivery:
    """An entry, the giver that it hands a record to, and a keeper that never gets it."""

    def __init__(self, rule: Rule, is_heard: bool) -> None:
        self.rule, self.is_heard = rule, is_heard
        self.present = bits([LOWEST, KEEPER] if is_heard else [KEEPER])
        self.keeper = Hub(rule, 1).settle(1, self.present)
        self.now, self.errand = self.keeper.now, rule.Errand(self.keeper.now)
        self.held_since: float | None = None
        self.on_the_way: list[tuple[float, float, int]] = []
        """Each mark, after when it arrives and when it was made."""

    def key(self) -> tuple:
        return self.errand, self.held_since, self.on_the_way, self.keeper.standing.missed_at

    def second(self, is_taken: bool, restarts: bool) -> None:
        rule, keeper = self.rule, self.keeper
        keeper.run(1, 1, self.present)
        now = self.now = keeper.now
        if is_taken:
            if self.held_since is None:
                self.held_since = now - self.errand.waited_s(now)
            self.errand.was_taken(LOWEST, now)
        if self.is_heard and self.held_since is not None and now >= self.held_since + rule.OWED_S:
            self.on_the_way.append((now + rule.WORD_S, now, rule.NOBODY))  # as `Intake` does
        if restarts:
            self.held_since = None
        if (holder := self.errand.mark(now)) is not None:
            legs = 1 if rule.takes("marks spread by themselves") else 2
            self.on_the_way.append((now + legs * rule.WORD_S, now, holder))
        for arrives_at, at, holder in self.on_the_way:
            if arrives_at <= now:
                rule.heed(keeper.standing, keeper.cell, holder, at, now)
        self.on_the_way = [one for one in self.on_the_way if one[0] > now]

    def vouches(self) -> bool:
        return self.keeper.vouches(self.rule.ANY)


class Marks:
    """A second at a time, an entry gets a record through to a giver, or does not. The giver may
    restart too quickly to be missed. A keeper never gets the record, whether or not the giver
    hears it. Every mark is as late as word may be.

    The claim: a grace after the entry had the record, the keeper does not vouch.
    """

    modules = MODULES

    def __init__(self, rule: Rule, is_heard: bool) -> None:
        self.delivery = Machine(Delivery(rule, is_heard), GRACE_S)
        self.start = self.delivery.start, 0

    def after(self, s: tuple):
        for taken, restarts in product((False, True), repeat=2) if s[1] < GRACE_S else ():
            after = self.delivery.do(s[0], "second", taken, restarts), s[1] + 1
            yield f"a second: {taken=}, the giver {restarts=}", after

    def broken(self, s: tuple) -> bool:
        return s[1] >= GRACE_S and self.delivery.ask(s[0], "vouches")


class Caches:
    """A keeper is cut off with an entry, just as an erase has its receipt elsewhere. The entry asks
    it at any time, and reads the reply at any later time, as after a pause.

    The claim: from a grace later the entry repeats only labelled replies, and only for 3 minutes.
    """

    modules = MODULES
    start = (0, None, None)
    """The time, when it asked, and when it read the reply."""

    def __init__(self, rule: Rule) -> None:
        self.rule, self.replies, keeper = rule, [], Box(rule)
        keeper.run(GRACE_S, 0, True, True)
        keeper.make_whole()
        for _ in range(int(rule.LAST_RESORT_S) + GRACE_S):
            self.replies.append((keeper.serves(), not keeper.is_whole()))
            keeper.run(1, 0, False, False)

    def after(self, s: tuple):
        now, asked_at, read_at = s
        if now + 1 < len(self.replies):
            yield "a second", (now + 1, asked_at, read_at)
        if self.replies[now][0]:
            yield "it asks", (now, now, None)
        if asked_at is not None and read_at is None:
            yield "it reads the reply", (now, asked_at, now)

    def broken(self, s: tuple) -> bool:
        now, asked_at, read_at = s
        if read_at is None:
            return False
        is_labelled = self.replies[asked_at][1]
        since = asked_at if self.rule.takes("from the asking") else read_at
        is_barred = now >= (self.rule.LAST_RESORT_S if is_labelled else GRACE_S)
        return is_barred and self.rule.may_repeat(since, is_labelled, now)


class Dates:
    """Either of two cells restarts while the other runs, with all its wall clocks wrong alike. It
    is steady again only after two minutes with the city. A phone dates its doubt by one steady
    cell, and at once restarts under either.

    The claim: the phone still labels.
    """

    modules = (*MODULES, CLOCK)
    HOUR_S = 3600.0

    class Cell(NamedTuple):
        error_s: float = 0.0
        era: int = 1
        is_steady: bool = True

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, (self.Cell(),) * 2

    def after(self, s: tuple):
        for n, (own, other) in enumerate((s, s[::-1])):
            cells = []
            if other.is_steady and own.era < 3:
                for error_s in (0.0, self.HOUR_S, -self.HOUR_S):
                    clock = self.rule.Clock(error_s, own.era, 0.0, 0.0)
                    clock.guess(1, True)
                    cells.append((f"restarts, out by {error_s}", clock, False))
            clock = self.rule.Clock(own.error_s, own.era, 0.0, 0.0)
            clock.known = True
            if self.rule.takes("swaps carry the clock"):
                clock.hear(0, other.error_s, other.era, True, 0.0, 0.0)
            for event, one, is_steady in [*cells, ("is with the city", clock, True)]:
                cell = self.Cell(one.ahead_s, one.era, is_steady)
                yield f"cell {n} {event}", (other, cell) if n else (cell, other)

    def broken(self, s: tuple) -> bool:
        restarted = self.rule.Whereabouts(0.0, True)
        for before, after in product([cell for cell in s if cell.is_steady], repeat=2):
            (where := deepcopy(restarted)).backdate(0.0, before.error_s - after.error_s)
            if not where.is_lost(0.0):
                return True
        return False


class Visits:
    """An entry asks a keeper over a link that is made on demand. Any packet may come again, the
    keeper may restart, and the entry may forget the link. The rule has no code for this, so both
    clauses are steps of the model.

    The claim: the question visits the keeper once at most.
    """

    modules = ()

    class State(NamedTuple):
        run: int = 1
        link: int | None = None
        """The keeper's run with which the entry's link was made. With 0, its key fits any."""
        packets: frozenset[int] = frozenset()
        is_known: bool = False
        visits: int = 0

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, self.State()

    def after(self, s: State):
        takes = self.rule.takes
        if s.link is None:
            yield "the entry dials", s._replace(link=s.run * takes("handshake"))
        else:
            yield "it forgets the link", s._replace(link=None)
            if not s.packets or not takes("one link for a question"):
                yield "it sends the question", s._replace(packets=s.packets | {s.link})
        if s.run < 3:
            yield "the keeper restarts", s._replace(run=s.run + 1, is_known=False)
        if s.packets & {0, s.run} and not s.is_known:
            yield "a packet arrives", s._replace(is_known=True, visits=s.visits + 1)

    def broken(self, s: State) -> bool:
        return s.visits > 1
