"""The rosters that a hub gives its phones."""

from zlib import crc32

from hivewise.routing.greetings import Roster, encode
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.params import ROSTER_HUBS
from hivewise.routing.ring import VOLUNTEERS, draw, seats_in
from hivewise.routing.rosters import STANDBYS
from hivewise.routing.rule import has_two_thirds


class Rostering:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._digest = mesh, -1
        self._rosters: dict[int, bytes] = {}

    def roster(self, phone: str) -> bytes:
        """Phones get different parts of a long list, and each the same part from every hub."""
        directory = self._mesh.directory
        members, seats = directory.members, directory.seating.shuffled
        if self._digest != directory.digest + directory.edition:
            self._digest, self._rosters = directory.digest + directory.edition, {}
        part = crc32(phone.encode()) % (-(-len(seats) // ROSTER_HUBS) or 1)
        if part not in self._rosters:
            start = part * ROSTER_HUBS
            known = [seat for seat in seats[start:] + seats[:start] if seat in members]
            drawn = draw(known, directory.seating.lists)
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
