"""A bug to plant in real node processes, which import it by name."""

from hivewise.node.store.store import Receipt, Store
from hivewise.routing.peer import Peer


def peer_that_saves_lazily(host):
    """Its node acknowledges observations at once, and writes them only when more arrive."""
    add, unsaved = Store.add, []

    def add_later(store, batches, ids=None):
        _, publication = add(store, unsaved, ids)
        unsaved[:] = batches
        return [Receipt(len(batch), 0) for batch in batches], publication

    Store.add = add_later
    return Peer(host)
