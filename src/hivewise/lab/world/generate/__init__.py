"""Invents worlds. The same arguments always give the same world."""

from pathlib import Path
from typing import Final

from numpy.random import default_rng

from hivewise.files.maps import read_map
from hivewise.lab.world import World
from hivewise.lab.world.generate.city import City, Trip
from hivewise.lab.world.generate.draft import Draft
from hivewise.lab.world.generate.roads import Roads
from hivewise.lab.world.generate.scenarios import SCENARIOS, Scenario
from hivewise.lab.world.generate.streets import invent_map

__all__ = ["SCENARIOS", "City", "Scenario", "Trip", "generate", "make_city"]

MIN_PHONES: Final = 2
MAX_DEVICES: Final = 6_000_000
SEGMENTS: Final = range(50, 1_000_001)


def generate(
    scenario: str,
    devices: int = 1000,
    rate: float | None = None,
    seconds: float | None = None,
    seed: int = 1,
    map: Path | None = None,
    *,
    fog: int | None = None,
    segments: int | None = None,
    thin: bool = True,
) -> World:
    """What is left as None comes from the scenario. `fog` counts among the `devices`.

    Without `thin`, a very large city keeps all its history, whatever memory that takes.
    """
    chosen = _scenario(scenario)
    rate, seconds = chosen.extent(devices, rate, seconds)
    city = make_city(scenario, devices, seed, map, fog=fog, segments=segments, thin=thin)
    draft = Draft(city, rate, seconds, default_rng([seed, 2]))
    if chosen.alter:
        chosen.alter(draft)
    return draft.finish()


def make_city(
    scenario: str,
    devices: int = 1000,
    seed: int = 1,
    map: Path | None = None,
    *,
    fog: int | None = None,
    segments: int | None = None,
    thin: bool = True,
) -> City:
    """The city behind the world with the same arguments. It knows the true travel times."""
    chosen = _scenario(scenario)
    fog = chosen.fog(devices) if fog is None else fog
    if fog < 0 or not fog + MIN_PHONES <= devices <= MAX_DEVICES:
        raise ValueError(
            f"{devices:,} devices with {fog:,} fog boxes: "
            f"a city has at least {MIN_PHONES} phones and at most {MAX_DEVICES:,} devices"
        )
    if seed < 0:
        raise ValueError("the seed must be 0 or more")
    if segments is not None and (map or segments not in SEGMENTS):
        raise ValueError(f"give either a map, or {SEGMENTS[0]} to {SEGMENTS[-1]:,} segments")
    if map:
        streets = list(read_map(map / "segments.csv" if map.is_dir() else map).segments.values())
    else:
        streets = invent_map(segments or chosen.segments(devices), default_rng([seed, 0]))
    return City(Roads(streets), devices, fog, default_rng([seed, 1]), thin)


def _scenario(name: str) -> Scenario:
    if name not in SCENARIOS:
        raise ValueError(f"there is no scenario {name!r}: choose from {', '.join(SCENARIOS)}")
    return SCENARIOS[name]
