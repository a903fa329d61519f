"""Whether the hubs have one map."""

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.ring import FIRST_LISTED


def maps_differ(mesh: Mesh) -> bool:
    """By the directory, since a keeper may have no link to this hub, or be away for a while."""
    own = mesh.directory.own.map
    return any(
        hub.map != own and (seat >= FIRST_LISTED or mesh.is_present(seat))
        for seat, hub in mesh.directory.members.items()
    )
