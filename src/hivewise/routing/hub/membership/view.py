"""All that the rest of a hub may know of membership. Only `role.Hub` drives the `Mesh` itself."""

from collections.abc import Callable, Collection, Mapping
from typing import Final

from hivewise.routing.greetings import Member
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.presence import Epoch
from hivewise.routing.ring import FIRST_LISTED, VOLUNTEERS, Ring, Seating
from hivewise.routing.rpc.neighbour import Neighbour


class Membership:
    """It changes nothing. A set of hubs is an integer with a bit for each seat."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self.seat: Final = mesh.seat

    # Who the hubs are

    @property
    def seating(self) -> Seating:
        return self._mesh.directory.seating

    @property
    def directory(self) -> Mapping[int, Member]:
        """Where each hub is, by its seat."""
        return self._mesh.directory.members

    @property
    def known(self) -> int:
        """The hubs that are in the directory."""
        return self._mesh.directory.known

    @property
    def everyone(self) -> int:
        """All that may be keeping zones, by any list in use."""
        return self.seating.counted | self.present | VOLUNTEERS

    @property
    def initialised(self) -> bool:
        return self._mesh.age.initialised

    @property
    def forming(self) -> bool:
        """Whether a new network of phones is still choosing its hubs."""
        return self._mesh.forming

    # Which of them are there

    @property
    def present(self) -> int:
        return self._mesh.present

    @property
    def missing(self) -> int:
        return self.seating.listed & ~self.present

    @property
    def has_boxes(self) -> bool:
        """Whether a listed fog box is present."""
        return self._mesh.has_boxes

    @property
    def ring(self) -> Ring:
        """By which zones are placed. It is slower than `present` to give a hub up."""
        return self._mesh.ring

    def is_told_to_label(self, keeper: str, zone: int) -> bool:
        return self._mesh.listening.is_told_to_label(keeper, self.ring.place_of.get(zone, 0))

    def is_present(self, seat: int) -> bool:
        return seat >= 0 and bool(self._mesh.present >> seat & 1)

    def is_late(self, seat: int) -> bool:
        """A hub that has missed one whole epoch is steered around, well before anything moves."""
        return not self._mesh.lately >> seat & 1

    def is_young(self, seat: int) -> bool:
        """Whether it has started or come back so lately that a question there would be labelled."""
        return self._mesh.is_young(seat)

    def is_flapping(self, seat: int) -> bool:
        return self._mesh.is_flapping(seat)

    def epochs_since(self, at: float) -> list[Epoch]:
        """What the hubs in reach have said in their heartbeats."""
        return self._mesh.presence.since(at)

    def heard_since(self, at: float) -> int:
        return self._mesh.presence.heard_since(at)

    def heard_at(self, is_enough: Callable[[int], bool]) -> float:
        """When it last heard a set of hubs that is enough."""
        return self._mesh.presence.heard_at(is_enough)

    @property
    def of_other_protocol(self) -> int:
        """The listed hubs that it has links to, but cannot work with."""
        return self._mesh.of_other_protocol

    # The links to them

    @property
    def peers(self) -> Collection[Neighbour]:
        return self._mesh.peers

    def any_link_to(self, seat: int) -> Neighbour | None:
        """Even one that has gone silent."""
        return self._mesh.linking.by_seat.get(seat)

    def link_to(self, seat: int) -> Neighbour | None:
        link = self.any_link_to(seat)
        return link if link is not None and link.usable else None

    def source(self, seat: int, since: float) -> Neighbour | None:
        """The link by which word of that hub came."""
        return self._mesh.presence.source(seat, since)

    def is_neighbour(self, seat: int) -> bool:
        return self._mesh.is_neighbour(seat)

    def is_far(self, seat: int) -> bool:
        """Whether the list puts another hub between the two. Only a long one does."""
        return seat >= FIRST_LISTED and seat != self.seat and not self.is_neighbour(seat)

    # How this hub stands

    @property
    def load(self) -> int:
        return self._mesh.load

    @property
    def phones(self) -> int:
        return self._mesh.phones

    @property
    def is_strained(self) -> bool:
        return self._mesh.is_strained

    @property
    def troubled(self) -> bool:
        """Whether one of its tables has not been whole for over a grace."""
        return self._mesh.troubled

    @property
    def is_shut(self) -> bool:
        """Whether changes may be failing to reach it."""
        return self._mesh.listening.shut or bool(self._mesh.of_other_protocol)
