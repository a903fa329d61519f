"""What a way's tags say: who may go along it in each direction, and how fast."""

import re
from functools import lru_cache
from typing import Final, NamedTuple

from hivewise.model.context import MODES, Mode

_MOTORS: Final = ("car", "bus")
_SLOW: Final = ("bike", "walk")
_KINDS: Final[dict[str, tuple[float, tuple[str, ...]]]] = {
    "motorway": (100, _MOTORS),
    "motorway_link": (40, _MOTORS),
    "trunk": (80, MODES),
    "primary": (60, MODES),
    "secondary": (50, MODES),
    "tertiary": (40, MODES),
    **{f"{kind}_link": (40, MODES) for kind in ("trunk", "primary", "secondary", "tertiary")},
    **dict.fromkeys(("unclassified", "residential"), (30, MODES)),
    "living_street": (10, MODES),
    **dict.fromkeys(("busway", "bus_guideway"), (50, ("bus",))),
    **dict.fromkeys(("service", "track", "cycleway", "path"), (20, _SLOW)),
    **dict.fromkeys(("footway", "pedestrian"), (20, ("walk",))),
    "steps": (3, ("walk",)),
    "ferry": (10, MODES),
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
_CONTRAFLOW: Final[dict[Mode, tuple[str, ...]]] = {
    "bus": ("oneway:bus", "oneway:psv", "busway"),
    "bike": ("oneway:bicycle", "cycleway"),
}
_FOR_ALL: Final = (
    *("highway", "route", "area", "service", "oneway", "junction", "bridge", "duration"),
    *("maxspeed", "maxspeed:forward", "maxspeed:backward"),
)
_UNITS: Final = {None: 1, "mph": 1.609344, "knots": 1.852}


class Use(NamedTuple):
    """Each pair is along the way, and against it."""

    modes: tuple[tuple[Mode, ...], tuple[Mode, ...]]
    kmh: tuple[float, float]
    is_driven: bool
    is_ferry: bool
    opens: bool
    """Whether it is a bridge that opens."""
    crossing_s: float
    """What a ferry takes from end to end, or 0."""


def kinds_for(wanted: frozenset[Mode]) -> list[tuple[str, str]]:
    """The tags of which a usable way has one. No other tag opens a kind of way to cars."""
    kinds = [kind for kind, (_, modes) in _KINDS.items() if wanted != {"car"} or "car" in modes]
    return [("route" if kind == "ferry" else "highway", kind) for kind in kinds]


def keys_for(wanted: frozenset[Mode]) -> list[str]:
    own = (key for mode in wanted for key in _ACCESS[mode] + _CONTRAFLOW.get(mode, ()))
    return sorted({*_FOR_ALL, *own})


@lru_cache(maxsize=1 << 14)
def use_of(values: tuple[str | None, ...], wanted: frozenset[Mode]) -> Use | None:
    """`values` are of `keys_for(wanted)`. None for a way that no wanted mode may use."""
    tags = {key: value for key, value in zip(keys_for(wanted), values, strict=True) if value}
    kind = "ferry" if tags.get("route") == "ferry" else tags.get("highway", "")
    is_yard = kind == "service" and tags.get("service") in ("driveway", "parking_aisle")
    if kind not in _KINDS or tags.get("area") == "yes":
        return None
    usual_kmh, usual_modes = _KINDS[kind]
    modes = tuple(
        mode
        for mode in MODES
        if mode in wanted and _may_use(mode, tags, mode in usual_modes and not is_yard)
    )
    if not modes:
        return None
    is_implied = kind == "motorway" or tags.get("junction") in ("roundabout", "circular")
    oneway = tags.get("oneway", "yes" if is_implied else "no")
    exempt = tuple(mode for mode in modes if _goes_both_ways(mode, tags))
    along, against = (
        _kmh(tags.get(f"maxspeed:{side}") or tags.get("maxspeed", "")) or usual_kmh
        for side in ("forward", "backward")
    )
    return Use(
        (exempt if oneway == "-1" else modes, exempt if oneway in ("yes", "true", "1") else modes),
        (along, against),
        "car" in modes,
        kind == "ferry",
        tags.get("bridge") == "movable",
        _seconds(tags.get("duration", "")) if kind == "ferry" else 0,
    )


def _may_use(mode: Mode, tags: dict[str, str], is_usual: bool) -> bool:
    key = next((key for key in _ACCESS[mode] if key in tags), "")
    if key in _INVITED.get(mode, ()) and tags[key] in ("yes", "designated", "permissive"):
        return True
    return is_usual and tags.get(key) not in ("no", "private")


def _goes_both_ways(mode: Mode, tags: dict[str, str]) -> bool:
    return mode == "walk" or any(
        tags.get(key, "").startswith("no" if key.startswith("oneway") else "opposite")
        for key in _CONTRAFLOW.get(mode, ())
    )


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
