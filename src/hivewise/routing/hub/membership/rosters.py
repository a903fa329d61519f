"""The rosters that a hub gives its phones."""

from zlib import crc32

from hivewise.links.wire import Address
from hivewise.routing.greetings import MAX_STANDBYS, Roster, encode
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.params import ROSTER_HUBS
from hivewise.routing.ring import VOLUNTEERS, beacons_at, draw, seats_in
from hivewise.routing.rosters import STANDBYS
from hivewise.routing.rule import has_two_thirds


class Rostering:
    def __init__(self, directory: Directory) -> None:
        self._directory, self._digest = directory, -1
        self._rosters: dict[int, bytes] = {}

    def name_standbys(self, willing: set[tuple[int, Address]]) -> None:
        """Depositing phones come and go, so those that are named stay until stronger ones call."""
        before = self._directory.own.standbys
        named = sorted([*before, *sorted(willing - set(before))], key=lambda one: -one[0])
        self._directory.name_standbys(tuple(named[:MAX_STANDBYS]))

    def roster(self, phone: str) -> bytes:
        """Phones get different parts of a long list, and each the same part from every hub."""
        directory = self._directory
        members, seats = directory.members, directory.seating.shuffled
        if self._digest != directory.digest + directory.edition:
            self._digest, self._rosters = directory.digest + directory.edition, {}
        part = crc32(phone.encode()) % (-(-len(seats) // ROSTER_HUBS) or 1)
        if part not in self._rosters:
            start = part * ROSTER_HUBS
            known = [seat for seat in seats[start:] + seats[:start] if seat in members]
            seating = directory.seating
            lists = [one & beacons_at(seating.depth_by(one)) for one in seating.lists]
            drawn = draw(known, lists)
            drawn += seats_in(directory.known & VOLUNTEERS)  # absent ones may be serving a cut
            standbys = sorted({one for seat in drawn for one in members[seat].standbys})
            self._rosters[part] = encode(
                Roster(
                    [(seat, members[seat].address) for seat in drawn],
                    [address for _, address in standbys[-STANDBYS:]],
                    has_two_thirds(directory.known, directory.seating.lists),
                    directory.edition,
                    directory.quorate,
                )
            )
        return self._rosters[part]
