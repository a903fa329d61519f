"""A hub of one cell among several, with the steps that the router would take around the rule."""

from math import inf

from spec.shipped import GRACE_S, Rule


def bits(seats: object) -> int:
    """From a string of digits, or any collection of seats."""
    return sum({1 << int(seat) for seat in seats})


class Hub:
    def __init__(self, rule: Rule, beacons: int) -> None:
        self.rule, self.beacons, self.now = rule, beacons, 0.0
        self.cell, self.city = rule.Hearing(0.0), rule.Horizon(0.0)
        self.standing = rule.Standing(0.0, True)

    def key(self) -> tuple:
        return self.cell, self.city, self.standing

    def run(
        self, seconds: int, heard: int, present: int = 1, third: bool = True, most: bool = True
    ) -> None:
        """It hears those beacons, and those members of its cell. Unless a model says otherwise the
        cell has two thirds of itself, as it has when it is cut off whole.
        """
        for _ in range(seconds):
            self.see([(self.now + 1, heard)], present, third, most)

    def see(self, epochs: list, present: int = 1, third: bool = True, most: bool = True) -> None:
        now = self.now = self.now + 1
        self.cell.see(now, present, now if third else -inf, now if most else -inf, False)
        self.city.see(now, epochs, [self.beacons])
        self.standing.make_whole(self.cell)

    def settle(self, heard: int, *cell: int) -> "Hub":
        """Runs until its start no longer matters."""
        self.run(int(self.rule.TRUST_S) + GRACE_S, heard, *cell)
        return self

    def pause(self, seconds: int) -> None:
        """Its cell's hearing runs on, so that only the city's is on trial."""
        for _ in range(seconds):
            now = self.now = self.now + 1
            self.cell.see(now, self.cell.present, now, now, False)

    def is_with_most(self) -> bool:
        return (self.city if self.rule.takes("city's two thirds") else self.cell).has_most(self.now)

    def view(self) -> tuple[bool, int, float]:
        return self.is_with_most(), self.city.heard, self.now - self.city.heard_at

    def mask(self, witnesses: tuple = ()) -> int:
        """The witnesses' times are given as ages."""
        dated = [(seat, self.now - a, self.now - b, mask) for seat, a, b, mask in witnesses]
        return self.rule.narrowed(dated, self.cell, self.city, self.now)

    def vouches(self, mask: int) -> bool:
        return self.rule.vouches(self.standing, self.cell, self.city, mask, self.now)


class Phone:
    """An asker. One that is `old` does not read the beacons in a view."""

    def __init__(self, rule: Rule, is_old: bool = False) -> None:
        self.rule, self.is_old, self.now = rule, is_old, 0.0
        self.trail = rule.Trail(0.0, False)

    def key(self) -> object:
        return self.trail

    def run(self, seconds: int, seat: int, is_with_most: bool, heard: int, age_s: float) -> None:
        """It asks, and has that hub's view each second."""
        for _ in range(seconds):
            self.trail.asked(self.now)
            now = self.now = self.now + 1
            if is_with_most:
                self.trail.heard_most(now - age_s, now)
            elif self.is_old:
                self.trail.heard_only(seat, now)
            else:
                self.trail.heard_beacons(seat, heard, now - age_s, now)

    def witnesses(self) -> tuple:
        now, trail = self.now, self.trail
        relied = trail.witnesses(now).items()
        return tuple((s, now - a, now - b, trail.mask_of(s, now)) for s, (a, b) in relied)
