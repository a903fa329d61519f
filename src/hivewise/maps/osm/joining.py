"""Cuts ways into edges where they meet, and joins the edges that are too short to time."""

from collections import Counter
from collections.abc import Iterator
from itertools import compress, pairwise
from typing import Final, NamedTuple, TypeAlias

from hivewise.maps.osm.reading import Extract, Way
from hivewise.maps.osm.tags import Rank
from hivewise.model.context import Mode

SHORT_M: Final = 30
"""With a fix every 10 s, a shorter road is often timed a third wrong."""
_TRACK_M: Final = 150


class Edge(NamedTuple):
    """The part of a way from one of its points to another, which may be an earlier one."""

    way: Way
    start: int
    end: int
    length_m: float

    @property
    def is_against(self) -> bool:
        return self.end < self.start

    @property
    def modes(self) -> tuple[tuple[Mode, ...], ...]:
        """Who may go from its start to its end, and who back."""
        return self.way.use.modes[::-1] if self.end < self.start else self.way.use.modes

    def turned(self) -> "Edge":
        return Edge(self.way, self.end, self.start, self.length_m)


Street: TypeAlias = list[Edge]
"""Edges end to end, which make one segment in each direction that is open."""


def turned(street: Street) -> Street:
    return [edge.turned() for edge in reversed(street)]


def streets_of(extract: Extract) -> Iterator[Street]:
    """In the order of their ranks."""
    nodes, ends = extract.nodes, set[int]()
    for rank in Rank:
        is_track = rank == Rank.TRACK
        met = _met(extract, rank if is_track else Rank.STREET, max(rank, Rank.PATH))
        leaving: dict[int, list[Edge]] = {}
        for way in extract.ways:
            if way.use.rank == rank:
                inner = [at for at in range(way.first + 1, way.last) if nodes[at] in met]
                if is_track:
                    inner = sorted({*inner, *_every_block(extract, way)})
                for start, end in pairwise((way.first, *inner, way.last)):
                    length_m = extract.along_m[end] - extract.along_m[start]
                    leaving.setdefault(nodes[start], []).append(Edge(way, start, end, length_m))
                    leaving.setdefault(nodes[end], []).append(Edge(way, end, start, length_m))
        for chain in _chains(extract, leaving, set() if is_track else ends):
            yield from _grouped(chain)
        ends.update(leaving)


def _every_block(extract: Extract, way: Way) -> Iterator[int]:
    """Tracks seldom meet, and a ride that begins or ends within a segment does not time it."""
    for at in range(way.first + 1, way.last):
        if extract.along_m[at] // _TRACK_M > extract.along_m[at - 1] // _TRACK_M:
            yield at


def _met(extract: Extract, first: Rank, last: Rank) -> set[int]:
    """Where ways of those ranks meet. The parts of one way share the places of their ends."""
    counted = bytearray(len(extract.nodes))
    for way in extract.ways:
        if first <= way.use.rank <= last:
            counted[way.first : way.last + 1] = b"\1" * (way.last + 1 - way.first)
    return {node for node, count in Counter(compress(extract.nodes, counted)).items() if count > 1}


def _chains(extract: Extract, leaving: dict[int, list[Edge]], ends: set[int]) -> Iterator[Street]:
    """Each edge once, in runs that offer no turn and let the same modes through all along."""
    passed = {
        node
        for node, (one, *others) in leaving.items()
        if len(others) == 1 and node not in ends and _continues(one, others[0])
    }
    taken = bytearray(len(extract.nodes))
    # What is left after the true junctions is rings that meet nothing.
    for node in (*sorted(leaving.keys() - passed), *sorted(passed)):
        for edge in leaving[node] if node in passed else leaving.pop(node):
            chain = []
            while not taken[first := min(edge.start, edge.end)]:
                taken[first] = True
                chain.append(edge)
                if (reached := extract.nodes[edge.end]) in passed:
                    one, other = leaving[reached]
                    edge = other if min(one.start, one.end) == first else one
            if chain:
                yield chain


def _continues(one: Edge, other: Edge) -> bool:
    return one.modes == other.modes[::-1] and one.way.use.is_ferry == other.way.use.is_ferry


def _grouped(chain: Street) -> Iterator[Street]:
    """Cuts it wherever that leaves no short street on either side."""
    first, behind_m, ahead_m = 0, 0.0, sum([edge.length_m for edge in chain])
    for count, edge in enumerate(chain, 1):
        behind_m, ahead_m = behind_m + edge.length_m, ahead_m - edge.length_m
        if behind_m >= SHORT_M <= ahead_m:
            yield chain[first:count]
            first, behind_m = count, 0.0
    yield chain[first:]
