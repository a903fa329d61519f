"""Whether the hubs have one map."""

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.ring import FIRST_LISTED, VOLUNTEERS


class HubMaps:
    """It goes by the directory, since a keeper may have no link to this hub, or be away."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._as_of, self._differ = mesh, (-1, -1), False

    def differ(self) -> bool:
        mesh, directory = self._mesh, self._mesh.directory
        if (state := (directory.digest, mesh.present & VOLUNTEERS)) != self._as_of:
            self._as_of = state
            self._differ = any(
                hub.map != directory.own.map and (seat >= FIRST_LISTED or mesh.is_present(seat))
                for seat, hub in directory.members.items()
            )
        return self._differ
