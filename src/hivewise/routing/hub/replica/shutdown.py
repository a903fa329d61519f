"""Frees the tables of a hub that has left, and may join again in the same process.

A router is full of cycles, so they would otherwise stay until one collection freed them all.
"""

from collections.abc import Iterator

from hivewise.routing.hub.replica.zones import Tables


def releasing(tables: Tables) -> Iterator[int]:
    """Its disk stays as it is. Freeing an answer is a small part of the work of filing one."""
    for table in list(tables.all.values()):
        for held in table.freeing():
            if isinstance(held, int):
                yield 1 + held // 8
                continue
            if held.logged:
                tables.filing.log.remove(held)
            yield 1 + held.size // 8
