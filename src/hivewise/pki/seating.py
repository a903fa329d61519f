"""The authority's rules for the list of hubs. journal/enrolment.md has the reasons."""

from collections.abc import Sequence
from typing import Final

from hivewise.pki.hublist import MAX_SEATS, Contents, HubList
from hivewise.pki.identity import DAY_S, CertificateError
from hivewise.pki.ledger import Ledger
from hivewise.pki.roles import Role

LISTED_RELAYS: Final = 15
"""A network with no fog box has this many phones as its hubs."""
IN_USE_S: Final = 31 * DAY_S
"""How long a node may go on with a list that has been replaced."""


class Seating:
    """One change to the list."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._number = max(ledger.hubs_number + 1, int(ledger.now))
        """From the clock where it can be, so that even a ledger that was rolled back moves on."""

    def start(self) -> None:
        """For a ledger from before there were lists."""
        names = self._ledger.in_force("fog") or self._ledger.in_force("relay")[:LISTED_RELAYS]
        self._sign(Contents().adding(names, self._number))

    def admit(self, name: str, role: Role) -> None:
        if role == "fog":
            self.add([name])
        elif role == "relay":
            members = _members(self._ledger.hubs)
            if len(members) < LISTED_RELAYS and name not in members and self._relays() == members:
                self._sign(self._ledger.hubs.adding([name], self._number))

    def add(self, boxes: Sequence[str]) -> None:
        contents = self._ledger.hubs
        if _members(contents).issuperset(boxes) and not self._relays():
            return
        for name in self._relays():
            contents = contents.retiring(name, self._number)
        self._sign(contents.adding(boxes, self._number))

    def retire(self, names: Sequence[str], switched_off: bool) -> None:
        self._ledger.refuse_if_restored("change the list of hubs")
        contents = self._ledger.hubs
        for name in names:
            if not any(entry and entry.name == name for entry in self._ledger.hubs.seats):
                raise CertificateError(f"{name!r} is not on the list of hubs")
            contents = contents.retiring(name, self._number, switched_off)
        self._sign(contents)

    def retire_revoked(self, names: Sequence[str]) -> None:
        """With no names, it only forgets old lists. A phone's revocation leaves the list alone."""
        hubs = _members(self._ledger.hubs).intersection(names)
        if hubs or not names:
            self.retire(list(hubs), switched_off=False)

    def take_up(self, lists: Sequence[HubList]) -> None:
        """Go on from the newest of these, if this ledger has no record of signing it."""
        ledger = self._ledger
        contents = own = ledger.hubs
        newest = max(lists, key=lambda each: each.number, default=None)
        if newest is not None and newest.number and not ledger.has_signed(newest.number):
            ledger.keep_hubs(contents := newest.contents)
            self._number = max(self._number, newest.number + 1)
            # After a rollback that went unnoticed, this ledger has signed lists of its own.
            for entry in own.seats:
                if entry and entry.added > newest.number:
                    contents = contents.adding([entry.name], self._number)
                if entry and entry.removed > newest.number:
                    contents = contents.retiring(entry.name, self._number)
        for name in filter(ledger.is_shut_out, _members(contents)):
            contents = contents.retiring(name, self._number)
        self._sign(contents, anyway=ledger.hubs_number < own.number)

    def warnings(self) -> list[str]:
        hubs = HubList(self._ledger.hubs)
        if hubs.number and not hubs.members:
            return ["no hub is left on the list; enrol a box with `--role fog`"]
        gone, least = 0, 1.0
        for members in hubs.in_use:
            if (left := (members & hubs.members).bit_count() / members.bit_count()) < 3 / 4:
                gone, least = gone | members & ~hubs.members, min(least, left)
        if not gone:
            return []
        seats = enumerate(hubs.contents.seats)
        names = " ".join(entry.name for seat, entry in seats if entry and gone >> seat & 1)
        effect = "answers will be labelled and " * (least <= 1 / 4) + "idle phones will stay awake"
        return [
            f"{effect}, since only {least:.0%} of a recent list are still hubs, and the rest may "
            "be serving phones that are cut off. Once they are off for good, run "
            f"`hivewise ca retire CA --switched-off {names}`. Otherwise run `hivewise ca publish "
            f"CA` after {IN_USE_S // DAY_S} days"
        ]

    def _relays(self) -> set[str]:
        """The phones on the list."""
        members = _members(self._ledger.hubs)
        if len(members) > LISTED_RELAYS:
            return set()
        return {name for name in members if self._ledger.role_of(name) == "relay"}

    def _sign(self, contents: Contents, anyway: bool = False) -> None:
        """A list that says nothing new keeps its number, so that no hub falls behind."""
        ledger, before = self._ledger, self._ledger.hubs
        oldest = ledger.newest_by(ledger.now - IN_USE_S) if ledger.has_phones else self._number
        contents = contents.forgetting(oldest)
        same = contents.seats == before.seats
        if same and not anyway and HubList(contents).in_use == HubList(before).in_use:
            return
        ledger.refuse_if_restored("change the list of hubs")
        if len(contents.seats) > MAX_SEATS:
            raise CertificateError(f"the list of hubs has {MAX_SEATS} seats, and all are taken")
        ledger.keep_hubs(Contents(self._number, contents.oldest, contents.seats))


def _members(contents: Contents) -> set[str]:
    return {entry.name for entry in contents.seats if entry and not entry.removed}
