"""Reads the usable ways of an extract, with pyosmium."""

from array import array
from collections.abc import Callable, Iterator
from itertools import groupby, pairwise
from math import cos, hypot, radians, remainder
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeAlias

import osmium

from hivewise.files.table import FileError
from hivewise.maps.osm.markup import markup_of
from hivewise.maps.osm.tags import (
    BARRIERS,
    TRACK_KEYS,
    Rank,
    Use,
    can_hold_traffic,
    is_out_of_use,
    keys_read,
    kinds_for,
    ramp_of,
    rule_for_cars,
    stopped_by,
    track_of,
    use_of,
    without,
)
from hivewise.maps.sources import extract_format
from hivewise.model.citymap import MAX_LATITUDE
from hivewise.model.context import Mode
from hivewise.model.lines import DEGREE_M, STEPS, added_node

Progress: TypeAlias = Callable[[str], object]
_Node: TypeAlias = tuple[int, int, int]
"""Its id, longitude and latitude."""

_STOPS: Final = ("highway", "traffic_signals"), ("railway", "level_crossing")
_CROSSING_LIGHTS: Final = ("crossing", "traffic_signals"), ("crossing:signals", "yes")
_FACING: Final = {"forward": 1, "backward": -1}
_SHUT_M: Final = 5.0
_NO_IDS: Final = (
    "its ways' points have no ids, so nothing shows where they meet. From Overpass, ask for"
    " `out geom` and not `out tags geom`"
)
_HISTORY: Final = (
    "it holds changes or several versions of the map. Give an extract of one date, such as"
    " `osmium time-filter` makes"
)


class Way(NamedTuple):
    """A way, or a part of one that has a barrier, or that leaves the extract and comes back."""

    id: int
    use: Use
    first: int
    last: int
    """Its ends, as places in the arrays of its `Extract`."""


class Extract:
    """The points of all ways lie end to end in four arrays, at 24 bytes each."""

    def __init__(self) -> None:
        self.ways: list[Way] = []
        self.nodes, self.lons, self.lats = array("q"), array("i"), array("i")
        self.along_m = array("d")
        """From the start of the point's way."""
        self.signals: dict[int, int] = {}
        """By node: 1 if they stop only traffic along the way, -1 if against it, or else 0."""
        self.signals_on_paths: dict[int, int] = {}
        """Those, and the lights at which a path crosses a street."""
        self.crossings: set[int] = set()
        self.barriers: dict[int, set[Mode]] = {}
        """By node: who cannot pass."""
        self.banned: dict[tuple[int, int], set[int]] = {}
        """By a way and a node at its end: the ways that a car may not turn into."""

    def add(self, id: int, use: Use, nodes: list[_Node], is_whole: bool) -> None:
        if len(nodes := [node for node, _ in groupby(nodes)]) < 2:
            return
        first, metres, before = len(self.nodes), 0.0, None
        for node in self._with_room_to_shut(use, nodes):
            ref, lon, lat = node
            if before:
                metres += _metres(before, node)
            self.nodes.append(ref)
            self.lons.append(lon)
            self.lats.append(lat)
            self.along_m.append(metres)
            before = node
        if use.crossing_s and is_whole and metres:
            use = use._replace(kmh=(3.6 * metres / use.crossing_s,) * 2)
        self.ways += self._between_barriers(Way(id, use, first, len(self.nodes) - 1))

    def _stopped_at(self, ref: int, use: Use) -> set[Mode]:
        stopped = self.barriers.get(ref)
        return stopped if stopped and without(use, stopped) != use else set()

    def _with_room_to_shut(self, use: Use, nodes: list[_Node]) -> list[_Node]:
        """Adds a node next to each barrier that has none near, or a whole street would be shut."""
        for at in [at for at, node in enumerate(nodes) if node[0] in self.barriers][::-1]:
            sides = [n for n in (at - 1, at + 1) if 0 <= n < len(nodes)]
            metres, side = min((_metres(nodes[at], nodes[n]), n) for n in sides)
            if metres > 2 * _SHUT_M and self._stopped_at(nodes[at][0], use):
                (ref, lon, lat), (other, to_lon, to_lat) = nodes[at], nodes[side]
                lon += round(remainder(to_lon - lon, 360 * STEPS) * _SHUT_M / metres)
                lat += round((to_lat - lat) * _SHUT_M / metres)
                nodes.insert(max(at, side), (added_node(ref, other), lon, lat))
        return nodes

    def _between_barriers(self, way: Way) -> Iterator[Way]:
        """A barrier shuts the way from its node to the nearer of the next two."""
        shut = dict[int, set[Mode]]()
        for at in range(way.first, way.last + 1):
            if self.nodes[at] in self.barriers and (
                stopped := self._stopped_at(self.nodes[at], way.use)
            ):
                sides = [start for start in (at - 1, at) if way.first <= start < way.last]
                start = min(sides, key=lambda n: self.along_m[n + 1] - self.along_m[n])
                shut.setdefault(start, set()).update(stopped)
        for first, last in pairwise(sorted({way.first, way.last, *shut, *[n + 1 for n in shut]})):
            use = without(way.use, shut[first]) if first in shut else way.use
            yield Way(way.id, use, first, last)


def _metres(one: _Node, other: _Node) -> float:
    east = remainder(other[1] - one[1], 360 * STEPS)
    east *= cos(radians(other[2] + one[2]) / (2 * STEPS))
    return hypot(east, other[2] - one[2]) * (DEGREE_M / STEPS)


def read_ways(path: Path, modes: frozenset[Mode], progress: Progress) -> Extract:
    """Raises `FileError`."""
    if (format := extract_format(path)) is None:
        raise FileError(path, None, "it is not an OpenStreetMap extract in PBF or XML")
    if ".osh" in path.suffixes:
        raise FileError(path, None, _HISTORY)
    # With a relative name such as http:x, libosmium would run curl.
    file = osmium.io.File(str(path.absolute()), format)
    try:
        by_nodes, (deleted, remark) = not _ways_have_places(file), markup_of(path, format)
        if "error" in remark:
            raise _Refused(
                f"the server cut this download short ({remark[:200]}); download it again"
            )
        extract = _read(file, modes, progress, by_nodes, deleted)
    except _Refused as error:
        raise FileError(path, None, str(error)) from None
    except (RuntimeError, ValueError, osmium.InvalidLocationError) as error:
        cause = f"it is damaged, cut short or no OpenStreetMap extract ({error})"
        raise FileError(path, None, cause) from None
    if not extract.ways:
        cause = f"it has no road for {' or '.join(sorted(modes))}, or lacks the roads' nodes"
        raise FileError(path, None, cause)
    extract.ways.sort(key=lambda way: way.id)  # so that the file's order changes nothing
    return extract


class _Refused(Exception):
    pass


def _read(
    file: osmium.io.File,
    modes: frozenset[Mode],
    progress: Progress,
    by_nodes: bool,
    deleted: set[tuple[str, int]],
) -> Extract:
    """Nodes are read in a pass of their own, since Overpass may write them after their ways."""
    extract = Extract()
    places = osmium.NodeLocationsForWays(osmium.index.create_map("flex_mem"))
    places.ignore_errors()
    marked = osmium.filter.TagFilter(
        *_STOPS, *_CROSSING_LIGHTS, *[("barrier", kind) for kind in BARRIERS]
    )
    for node in _objects(file, osmium.osm.NODE, places, marked):
        if ("node", node.id) in deleted:
            continue
        if node.tags.get("barrier") in BARRIERS:
            extract.barriers[node.id] = stopped_by(dict(node.tags))
        if node.tags.get("railway") == "level_crossing" and not is_out_of_use(dict(node.tags)):
            extract.crossings.add(node.id)
        if node.tags.get("highway") == "traffic_signals":
            extract.signals[node.id] = _FACING.get(node.tags.get("traffic_signals:direction"), 0)
        if any(node.tags.get(key) == value for key, value in _CROSSING_LIGHTS):
            extract.signals_on_paths[node.id] = 0
    extract.signals_on_paths |= extract.signals
    if extract.crossings:
        extract.crossings -= _without_trains(file, deleted)
    versions: dict[int, int] = {}
    drawn: dict[int, _Node] | None = None
    keys, usable = keys_read(), osmium.filter.TagFilter(*kinds_for(modes))

    def add(way: Any, use: Use) -> None:
        nonlocal drawn
        nodes = [(node.ref, node.x, node.y) for node in way.nodes]
        if sum(not node[0] for node in nodes) > 1:
            raise _Refused(_NO_IDS)
        if min(nodes, default=(0,))[0] < 0:
            drawn = _drawn(file) if drawn is None else drawn
            nodes = [drawn.get(node[0], node) for node in nodes]
        parts = [list(part) for is_placed, part in groupby(nodes, _is_placed) if is_placed]
        for part in parts:
            extract.add(way.id, use, part, len(part) == len(nodes))

    unread = set[int]()
    for way in _objects(file, osmium.osm.WAY, usable, *[places] * by_nodes):
        if ("way", way.id) in deleted:
            continue
        if (id := way.id) in versions:  # as where two extracts that overlap were put together
            if versions[id] != way.version:
                raise _Refused(_HISTORY)
            continue
        versions[id] = way.version
        if not len(versions) % 10_000:
            progress(f"{len(versions):,} ways read")
        if use := use_of(tuple((k, v) for k, v in way.tags if k in keys), modes):
            add(way, use)
        else:
            unread.add(id)
        if "tram" in modes and "railway" in way.tags and (use := track_of(dict(way.tags))):
            add(way, use)
    if quays := _quays(extract):
        service = osmium.filter.TagFilter(("highway", "service"))
        for way in _objects(file, osmium.osm.WAY, service, *[places] * by_nodes):
            if way.id in unread and any(node.ref in quays for node in way.nodes):
                unread.remove(way.id)
                if use := ramp_of(tuple((k, v) for k, v in way.tags), modes):
                    add(way, use)
    _read_bans(file, extract, deleted)
    return extract


def _read_bans(file: osmium.io.File, extract: Extract, deleted: set[tuple[str, int]]) -> None:
    """Of the turns from one way to another at a node."""
    rules = list[tuple[int, int, int, str]]()
    for one in _objects(
        file, osmium.osm.RELATION, osmium.filter.TagFilter(("type", "restriction"))
    ):
        refs = {member.role + member.type: member.ref for member in one.members}
        if refs.keys() >= {"fromw", "vian", "tow"} and ("relation", one.id) not in deleted:
            rules.append((refs["fromw"], refs["vian"], refs["tow"], rule_for_cars(dict(one.tags))))
    meeting = {via: set[int]() for _, via, _, _ in rules}
    for way in extract.ways if rules else ():
        for node in meeting.keys() & extract.nodes[way.first : way.last + 1]:
            meeting[node].add(way.id)
    for start, via, end, rule in rules:
        if rule in ("no", "only") and end in meeting[via]:
            banned = {end} if rule == "no" else meeting[via] - {end}
            extract.banned.setdefault((start, via), set()).update(banned - {start})


def _quays(extract: Extract) -> set[int]:
    """The nodes at which cars board a ferry. Its ramp may be drawn as a drive, or as private."""
    ferries = [way for way in extract.ways if way.use.is_ferry and way.use.rank == Rank.STREET]
    return {extract.nodes[at] for way in ferries for at in (way.first, way.last)}


def _without_trains(file: osmium.io.File, deleted: set[tuple[str, int]]) -> set[int]:
    """The nodes of tracks on which no train runs. An extract may have no tracks at all."""
    idle, live = set[int](), set[int]()
    for way in _objects(file, osmium.osm.WAY, osmium.filter.KeyFilter(*TRACK_KEYS)):
        is_live = can_hold_traffic(dict(way.tags)) and ("way", way.id) not in deleted
        (live if is_live else idle).update(node.ref for node in way.nodes)
    return idle - live


def _ways_have_places(file: osmium.io.File) -> bool:
    """As from Overpass's `out geom`, which leaves the nodes themselves out."""
    for way in _objects(file, osmium.osm.WAY):
        return any(node.location.valid() for node in way.nodes)
    return False


def _objects(file: osmium.io.File, kind: Any, *steps: Any) -> Iterator[Any]:
    threads = osmium.io.ThreadPool(2)  # more only fill the memory, since Python is the slow part
    with osmium.io.Reader(file, kind, threads) as reader:
        if reader.header().has_multiple_object_versions:
            raise _Refused(_HISTORY)
        yield from osmium.OsmFileIterator(reader, *steps)


def _drawn(file: osmium.io.File) -> dict[int, _Node]:
    """An editor gives new nodes negative ids, for which pyosmium's index has no room."""
    nodes = _objects(file, osmium.osm.NODE)
    return {n.id: (n.id, n.location.x, n.location.y) for n in nodes if n.id < 0}


def _is_placed(node: _Node) -> bool:
    """A node that the file lacks has a latitude of over 200 degrees."""
    return abs(node[2]) <= MAX_LATITUDE * STEPS and abs(node[1]) <= 180 * STEPS
