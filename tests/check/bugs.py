"""A bug to plant in real node processes, which import it by name."""

from hivewise.node.database import Database
from hivewise.routing.peer import Peer


def peer_that_saves_lazily(host):
    """Its node writes each batch of observations only when the next arrives."""
    put, unsaved = Database.put, []

    def put_later(database, table, rows):
        if table == "observations":
            rows, unsaved[:] = list(unsaved), rows
        put(database, table, rows)

    Database.put = put_later
    return Peer(host)
