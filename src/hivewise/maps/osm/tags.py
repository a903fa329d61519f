"""What a way's tags say: who may go along it in each direction, and how fast."""

import re
from collections.abc import Mapping, Set
from enum import IntEnum
from functools import lru_cache
from typing import Final, NamedTuple

from hivewise.model.context import ROAD_MODES, Mode

_MOTORS: Final[tuple[Mode, ...]] = ("car", "bus")
_SLOW: Final = ("bike", "walk")
_KINDS: Final[dict[str, tuple[float, tuple[str, ...]]]] = {
    "motorway": (100, _MOTORS),
    "motorway_link": (40, _MOTORS),
    "trunk": (80, ROAD_MODES),
    "primary": (60, ROAD_MODES),
    "secondary": (50, ROAD_MODES),
    "tertiary": (40, ROAD_MODES),
    **{f"{kind}_link": (40, ROAD_MODES) for kind in ("trunk", "primary", "secondary", "tertiary")},
    **dict.fromkeys(("unclassified", "residential", "road"), (30, ROAD_MODES)),
    "living_street": (10, ROAD_MODES),
    **dict.fromkeys(("busway", "bus_guideway"), (50, ("bus",))),
    **dict.fromkeys(("service", "track", "cycleway", "path"), (20, _SLOW)),
    **dict.fromkeys(("footway", "pedestrian"), (20, ("walk",))),
    "bridleway": (20, ()),
    "steps": (3, ("walk",)),
    "ferry": (10, ROAD_MODES),
}
"""The km/h of each kind of way, and who may use it, unless its other tags say otherwise."""
_ACCESS: Final[dict[Mode, tuple[str, ...]]] = {
    "car": ("motorcar", "motor_vehicle", "vehicle", "access"),
    "bus": ("bus", "psv", "motor_vehicle", "vehicle", "access"),
    "bike": ("bicycle", "vehicle", "access"),
    "walk": ("foot", "access"),
}
"""The first that a way has decides."""
_INVITED: Final = {"bus": ("bus", "psv"), "bike": ("bicycle",), "walk": ("foot",)}
"""These can also open a kind of way that is not meant for the mode."""
_INVITED_ON_TRACKS: Final = ("motorcar", "motor_vehicle")
_OPEN: Final = frozenset(("yes", "designated", "official", "permissive", "destination"))
_SHUT: Final = frozenset(("no", "private", "agricultural", "forestry", "emergency", "military"))
_LANES: Final[dict[Mode, tuple[str, ...]]] = {
    "bus": ("busway", "busway:left", "busway:right", "busway:both"),
    "bike": ("cycleway", "cycleway:left", "cycleway:right", "cycleway:both"),
}
_SIDES: Final = ("forward", "backward")
_AGAINST: Final = {"forward": ("-1", "reverse"), "backward": ("yes", "true", "1")}
"""The values of `oneway` that shut each direction."""
_FOR_ALL: Final = (
    *("highway", "route", "area", "service", "oneway", "junction", "bridge", "duration"),
    *("maxspeed", "maxspeed:forward", "maxspeed:backward", "motorroad", "ferry"),
)
BARRIERS: Final = ("bollard", "block", "jersey_barrier", "planter", "cycle_barrier", "bus_trap")
"""No car gets past these. A gate is left out, since whoever drives up to one can often open it."""
_LIVE_TRACKS: Final = ("rail", "narrow_gauge", "preserved")
TRACK_KEYS: Final = (
    "railway",
    *(f"{state}:railway" for state in ("disused", "abandoned", "razed", "removed", "demolished")),
)
_TRAM_KMH: Final = {"tram": 40, "light_rail": 60}
_USUAL_DIRECTION: Final = "railway:preferred_direction"
_UNITS: Final = {None: 1, "mph": 1.609344, "knots": 1.852}


class Rank(IntEnum):
    """Ways are cut into segments in this order."""

    STREET = 0
    PATH = 1
    """With the service roads that a cyclist or a walker may use."""
    SERVICE = 2
    """The other service roads. They cut no street or path, so those keep their ids."""
    TRACK = 3
    """Of trams. They meet only each other."""


class Use(NamedTuple):
    """Each pair is along the way, and against it."""

    modes: tuple[tuple[Mode, ...], tuple[Mode, ...]]
    guests: tuple[tuple[Mode, ...], tuple[Mode, ...]]
    """The cars and buses that may also use a service road. They play no part in cutting it."""
    kmh: tuple[float, float]
    rank: Rank
    is_ferry: bool
    is_service: bool
    opens: bool
    """Whether it is a bridge that opens."""
    crossing_s: float
    """What a ferry takes from end to end, or 0."""


def kinds_for(wanted: frozenset[Mode]) -> list[tuple[str, str]]:
    """The tags of which a usable way has one."""
    driven = [kind for kind, (_, modes) in _KINDS.items() if "car" in modes] + ["service", "track"]
    kinds = driven if wanted == {"car"} else _KINDS
    tracks = [("railway", kind) for kind in _TRAM_KMH if "tram" in wanted]
    return [("route" if kind == "ferry" else "highway", kind) for kind in kinds] + tracks


def keys_read() -> frozenset[str]:
    access = {key for keys in _ACCESS.values() for key in keys}
    lanes = {key for keys in _LANES.values() for key in keys}
    return frozenset(_FOR_ALL).union(
        access,
        lanes,
        (f"{key}:{side}" for key in access for side in _SIDES),
        (f"oneway:{key}" for key in access),
        (f"{key}:oneway" for key in lanes),
        (f"{key}:conditional" for key in (*access, "oneway")),
    )


def stopped_by(tags: Mapping[str, str]) -> set[Mode]:
    """Who cannot pass a node that has one of the `BARRIERS`."""
    stopped = set[Mode]()
    for mode in _MOTORS if tags.get("bollard") != "rising" else ():
        told = next(filter(None, map(_at_its_most_open(tags).get, _ACCESS[mode])), None)
        if told in _SHUT or not (told or (mode, tags["barrier"]) == ("bus", "bus_trap")):
            stopped.add(mode)
    return stopped


def can_hold_traffic(tags: Mapping[str, str]) -> bool:
    """Whether trains run on this track. A tram passes a crossing in seconds."""
    return tags.get("railway") in _LIVE_TRACKS and not is_out_of_use(tags)


def rule_for_cars(tags: Mapping[str, str]) -> str:
    """Of a turn restriction: no, only, or something else. One for some hours counts for nothing."""
    is_lifted = "motorcar" in tags.get("except", "") or any(
        key.endswith(("conditional", "hour_on", "day_on")) for key in tags
    )
    rule = tags.get("restriction:motorcar") or tags.get("restriction", "")
    return "" if is_lifted or rule.endswith("on_red") else rule.partition("_")[0]


def is_out_of_use(tags: Mapping[str, str]) -> bool:
    return "yes" in (tags.get("disused"), tags.get("abandoned"))


def without(use: Use, stopped: Set[Mode]) -> Use:
    along, against = [tuple([mode for mode in some if mode not in stopped]) for some in use.modes]
    return use._replace(modes=(along, against))


def _at_its_most_open(tags: Mapping[str, str]) -> dict[str, str]:
    """A map has no hours. A way that it lacked would have its riders matched to another."""
    found = dict(tags)
    for name, conditions in tags.items():
        key = name.removesuffix(":conditional")
        values = {one.partition("@")[0].strip() for one in conditions.split(";") if "@" in one}
        if name == "oneway:conditional":
            found |= {key: "no"} if values - {tags.get(key, "yes")} else {}
        elif key != name and values - _SHUT:
            found[key] = "yes"
    return found


@lru_cache(maxsize=1 << 14)
def use_of(pairs: tuple[tuple[str, str], ...], wanted: frozenset[Mode]) -> Use | None:
    """From a way's tags. None for a way that no wanted mode may use."""
    tags = _at_its_most_open({key: value for key, value in pairs if value})
    kind = "ferry" if tags.get("route") == "ferry" else tags.get("highway", "")
    is_yard = kind == "service" and tags.get("service") in ("driveway", "parking_aisle")
    if kind not in _KINDS or tags.get("area") == "yes":
        return None
    usual_kmh, usual_modes = _KINDS[kind]
    if is_yard:
        usual_modes = ()
    elif tags.get("motorroad") == "yes":
        usual_modes = tuple(mode for mode in usual_modes if mode in _MOTORS)
    elif kind == "ferry" and (
        tags.get("ferry") in ("footway", "path", "cycleway")
        or not _OPEN.isdisjoint(map(tags.get, ("foot", "bicycle")))
    ):
        is_road = "car" in _KINDS.get(tags.get("ferry", ""), (0, ()))[1]
        takes_cars = is_road or _OPEN.intersection(map(tags.get, _ACCESS["car"]))
        usual_modes = ROAD_MODES if takes_cars else _SLOW
    forward, backward = (
        tuple(m for m in ROAD_MODES if m in wanted and _may_go(m, side, tags, m in usual_modes))
        for side in _SIDES
    )
    guests = [m for m in _MOTORS if m in wanted and kind == "service" and not is_yard]
    there, back = (tuple(m for m in guests if _may_go(m, side, tags, True)) for side in _SIDES)
    if not ((modes := forward + backward) or there or back):
        return None
    along, against = (
        _kmh(tags.get(f"maxspeed:{side}") or tags.get("maxspeed", "")) or usual_kmh
        for side in ("forward", "backward")
    )
    return Use(
        (forward, backward),
        (there, back),
        (along, against),
        Rank.STREET if "car" in modes else Rank.PATH if modes else Rank.SERVICE,
        kind == "ferry",
        kind == "service",
        tags.get("bridge") == "movable",
        _seconds(tags.get("duration", "")) if kind == "ferry" else 0,
    )


def track_of(tags: Mapping[str, str]) -> Use | None:
    """A way may be a street too. Of two parallel tracks, each is kept to its usual direction."""
    usual_kmh = _TRAM_KMH.get(tags.get("railway", ""))
    if usual_kmh is None or is_out_of_use(tags) or tags.get("service") == "yard":
        return None
    oneway, usual = tags.get("oneway:tram", tags.get("oneway")), tags.get(_USUAL_DIRECTION)
    shut = [oneway in _AGAINST[side] or usual in {*_SIDES} - {side} for side in _SIDES]
    modes: list[tuple[Mode, ...]] = [() if is_shut else ("tram",) for is_shut in shut]
    kmh = _kmh(tags.get("maxspeed", "")) or usual_kmh
    return Use((modes[0], modes[1]), ((), ()), (kmh, kmh), Rank.TRACK, False, False, False, 0)


def ramp_of(pairs: tuple[tuple[str, str], ...], wanted: frozenset[Mode]) -> Use | None:
    """For a service road that is not otherwise read, but leads on to a ferry for those modes."""
    kept = tuple(pair for pair in pairs if pair[0] in ("highway", "area", "oneway", "maxspeed"))
    return use_of(kept, wanted.intersection(_MOTORS))


def _may_go(mode: Mode, side: str, tags: dict[str, str], is_usual: bool) -> bool:
    """The most specific tag decides, and one for a direction comes before that for both."""
    invited = _INVITED.get(mode, ()) + _INVITED_ON_TRACKS * (tags.get("highway") == "track")
    for key in _ACCESS[mode]:
        if told := tags.get(f"{key}:{side}") or tags.get(key):
            values = {value.strip() for value in told.split(";")}
            if _SHUT.issuperset(values.difference(_INVITED["bus"] if mode == "car" else ())):
                return False
            if key in invited and values & _OPEN:
                return f"{key}:{side}" in tags or not _is_against(mode, side, tags)
            break
    return is_usual and not _is_against(mode, side, tags)


def _is_against(mode: Mode, side: str, tags: dict[str, str]) -> bool:
    """Whether the way is one-way for the mode, in the other direction."""
    for key in _ACCESS[mode]:
        if own := tags.get(f"oneway:{key}"):
            return own in _AGAINST[side]
    has_contraflow = mode == "walk" or any(
        tags.get(key, "").startswith("opposite") or tags.get(f"{key}:oneway") in ("no", "-1")
        for key in _LANES.get(mode, ())
    )
    is_implied = tags.get("highway") == "motorway" or tags.get("junction") in (
        "roundabout",
        "circular",
    )
    return not has_contraflow and tags.get("oneway", "yes" * is_implied) in _AGAINST[side]


def _kmh(limit: str) -> float:
    """Reads 50, 30 mph and DE:zone30. A limit such as none, signals or RO:rural gives 0."""
    if found := re.search(r"(\d+(?:\.\d+)?) *(mph|knots)?", limit):
        kmh = float(found[1]) * _UNITS[found[2]]
        return kmh if 3 <= kmh <= 200 else 0
    return {"urban": 50, "walk": 7}.get(limit.rpartition(":")[2], 0)


def _seconds(duration: str) -> float:
    """Reads mm, hh:mm, hh:mm:ss and PT1H20M. Anything else gives 0."""
    for form in (r"()(\d+)()", r"(\d+):(\d+)(?::(\d+))?", r"PT(?:(\d+)H)?(?:(\d+)M)?(?:(\d+)S)?"):
        if found := re.fullmatch(form, duration):
            hours, minutes, seconds = (int(part or 0) for part in found.groups())
            return 3600 * hours + 60 * minutes + seconds
    return 0
