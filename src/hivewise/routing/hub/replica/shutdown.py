"""Frees the tables of a hub that has left, and may join again in the same process.

A router is full of cycles, so they would otherwise stay until one collection freed them all.
"""

from collections.abc import Iterator

from hivewise.routing.hub.replica.zones import Tables


def releasing(tables: Tables) -> Iterator[int]:
    """Its disk stays as it is. Freeing an answer is a small part of the work of filing one."""
    tables.filing.log.start_anew()
    for table in list(tables.all.values()):
        for count in table.freeing():
            yield 1 + count // 8
