"""A world in parts: a map, a recipe and a census, from which each machine makes its own part.

A part has an equal share of the fog boxes and phones, from all over the city, with their own
questions and events. All parts have the same roads, traffic, weather and places of work. What
riders ask depends on what the whole city knows, which the census says. History is nearly all of a
world, so even a part's is only ever drawn for a block of devices at a time.
"""

import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, fields, replace
from datetime import date
from functools import partial
from pathlib import Path
from typing import Final, Literal

import msgspec
import numpy as np
from numpy.random import default_rng
from numpy.typing import NDArray

from hivewise.files.maps import read_map
from hivewise.lab.world import Device, Event, Ints, Observations, World, read_world, write_map
from hivewise.lab.world.cast import Cast
from hivewise.lab.world.generate import MAX_DEVICES, MIN_PHONES, make_city
from hivewise.lab.world.generate.city import TODAY, City
from hivewise.lab.world.generate.demand import Census, Demand, Topics
from hivewise.lab.world.generate.draft import Draft
from hivewise.lab.world.generate.habits import Habits
from hivewise.lab.world.generate.metropolis import restarting
from hivewise.lab.world.generate.roads import Roads
from hivewise.lab.world.generate.scenarios import SCENARIOS
from hivewise.routing.interface import DEFAULT_CAPACITY

RECIPE_FILE: Final = "recipe.json"
CENSUS_FILE: Final = "census.npz"
_METROPOLIS: Final = "metropolis", "metropolis-no-surge"
EVERYWHERE: Final = (
    "rush-hour", "churn", "dense", "storm", "storm-after-calm", "tenth-lost", *_METROPOLIS,
)  # fmt: skip
"""The scenarios in which the same happens to every part."""
BLOCK: Final = 50
"""Devices whose history is drawn together. Its rows then fit the processor's cache."""
MAX_PARTS: Final = 1024
BOX_PREFIX: Final = "fog-"


class Recipe(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    scenario: str
    devices: int
    fog: int
    rate: float
    seconds: float
    seed: int
    parts: int
    trips: list[int] = []
    """A sum over each part's habits. Another generator would not match the census."""
    restarting: list[list[int]] = []
    """Groups of boxes that will start again from their disks, by number."""

    def name_of(self, number: int) -> str:
        return f"{BOX_PREFIX}{number}" if number < self.fog else f"phone-{number - self.fog}"

    def boxes(self) -> list[Device]:
        """They are the city's first devices, and none is absent."""
        return [Device(self.name_of(n), "fog", DEFAULT_CAPACITY["fog"]) for n in range(self.fog)]


@dataclass(frozen=True)
class Part:
    """What one machine plays from. Of an ordinary world, that is the whole."""

    world: World
    today: date
    seconds: float
    numbers: Ints
    """For each of `world`'s devices, its number in the whole city."""
    is_fog: NDArray[np.bool_]
    """By that number."""
    cast: Cast
    """By that number too."""
    history: Callable[[Ints], Iterator[tuple[int, Observations]]]
    """Yields each of some of `world`'s devices with its history."""
    recipe: Recipe | None = None
    index: int = 0

    @property
    def restarting(self) -> list[list[int]]:
        return self.recipe.restarting if self.recipe else []


def read_recipe(folder: Path) -> Recipe | None:
    """None for an ordinary world."""
    path = folder / RECIPE_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=Recipe) if path.exists() else None
    except msgspec.DecodeError as error:
        raise ValueError(f"{path}: {error}") from None


def write_parts(
    folder: Path,
    parts: int,
    processes: int,
    scenario: str,
    devices: int,
    rate: float | None = None,
    seconds: float | None = None,
    seed: int = 1,
    map: Path | None = None,
    *,
    fog: int | None = None,
    segments: int | None = None,
) -> int:
    """Takes the census, a part to a process, for the arguments of `generate`.

    Returns how many rows the history has.
    """
    if scenario not in EVERYWHERE:
        raise ValueError(f"a world in parts has one of the scenarios {', '.join(EVERYWHERE)}")
    chosen = SCENARIOS[scenario]
    rate, seconds = chosen.extent(devices, rate, seconds)
    fog = chosen.fog(devices) if fog is None else fog
    if not 1 <= parts <= min(fog, MAX_PARTS) or fog % parts or devices % parts:
        raise ValueError(
            f"{fog:,} fog boxes and {devices - fog:,} phones do not make {parts} equal parts "
            f"that each have a fog box; at most {MAX_PARTS} parts are allowed"
        )
    if not (MIN_PHONES * parts <= devices - fog and devices <= MAX_DEVICES):
        raise ValueError(
            f"a part has at least {MIN_PHONES} phones, and a city at most {MAX_DEVICES:,} devices"
        )
    size = segments if map or segments else chosen.segments(devices)
    roads = make_city(scenario, MIN_PHONES, seed, map, fog=0, segments=size).roads
    recipe = Recipe(
        scenario=scenario,
        devices=devices,
        fog=fog,
        rate=rate,
        seconds=seconds,
        seed=seed,
        parts=parts,
    )
    if folder.exists() and any(folder.iterdir()):
        raise ValueError(f"{folder} is not empty: choose a new folder for the world")
    census, trips, rows, groups = Census.blank(roads), [], 0, []
    with ProcessPoolExecutor(processes, multiprocessing.get_context("fork")) as pool:
        counts = pool.map(partial(_count, recipe, roads), range(parts))
        for its, its_trips, its_rows, boxes in counts:
            groups.append(boxes)
            census = Census(census.knowers + its.knowers, np.maximum(census.most, its.most))
            trips.append(its_trips)
            rows += its_rows
    folder.mkdir(parents=True, exist_ok=True)
    write_map(roads.segments, folder)
    np.savez_compressed(folder / CENSUS_FILE, knowers=census.knowers, most=census.most)
    joined = [np.concatenate(group).tolist() for group in zip(*groups, strict=True)]
    done = msgspec.json.encode(msgspec.structs.replace(recipe, trips=trips, restarting=joined))
    (folder / RECIPE_FILE).write_bytes(msgspec.json.format(done))
    return rows


def _count(recipe: Recipe, roads: Roads, part: int) -> tuple[Census, int, int, list[Ints]]:
    city, census, rows = _city(recipe, roads, part), Census.blank(roads), 0
    for _, history in _blocks(recipe, city, part, np.arange(len(city.devices))):
        census.add(roads, history)
        rows += len(history)
    groups = restarting(city) if recipe.scenario in _METROPOLIS else []
    return census, _trips(city), rows, [boxes * recipe.parts + part for boxes in groups]


def _city(recipe: Recipe, roads: Roads, part: int) -> City:
    parts, own = recipe.parts, default_rng([recipe.seed, 4, part])
    common = default_rng([recipe.seed, 3])
    return City(roads, recipe.devices // parts, recipe.fog // parts, own, False, parts, common)


def _trips(city: City) -> int:
    return int(city.habits.trips.sum()) + int(city.habits.route.sum(dtype=np.int64))


def _blocks(
    recipe: Recipe, city: City, part: int, devices: Ints
) -> Iterator[tuple[Ints, Observations]]:
    """For each block that holds any of the devices: those devices, and the block's history."""
    habits, wanted = city.habits, devices // BLOCK
    order = np.argsort(habits.device // BLOCK, kind="stable")
    blocks = np.unique(wanted)
    firsts, ends = np.searchsorted(habits.device[order] // BLOCK, [blocks, blocks + 1])
    for block, first, end in zip(blocks.tolist(), firsts, ends, strict=True):
        its = Habits(*(getattr(habits, f.name)[order[first:end]] for f in fields(Habits)))
        rng = default_rng([recipe.seed, 5, part, block])
        yield devices[wanted == block], city.history(its, rng)


def load_part(folder: Path, index: int, machines: int = 1) -> Part:
    recipe = read_recipe(folder)
    return _make_part(recipe, folder, index) if recipe else _whole(read_world(folder), machines)


def _whole(world: World, machines: int) -> Part:
    cast = Cast(world.devices, world.events, machines)
    past = world.observations[world.observations.is_history]

    def history(devices: Ints) -> Iterator[tuple[int, Observations]]:
        return _each(devices, past[np.isin(past.device, devices)])

    numbers = np.arange(len(world.devices))
    return Part(world, world.today, world.duration_s, numbers, world.is_fog, cast, history)


def _make_part(recipe: Recipe, folder: Path, index: int) -> Part:
    roads = Roads(list(read_map(folder / "segments.csv").segments.values()))
    city = _city(recipe, roads, index)
    if _trips(city) != recipe.trips[index]:
        raise ValueError(f"{folder} was made by another version of the generator: make it again")
    with np.load(folder / CENSUS_FILE) as counted:
        census = Census(counted["knowers"], counted["most"])
    demand = Demand(roads, census, default_rng([recipe.seed, 6]))
    # A scenario looks at what the whole city asks. The part's riders then ask their share of that.
    drawn = 1 if recipe.scenario in _METROPOLIS else recipe.parts  # it would fill a machine
    rate = recipe.rate * (drawn / recipe.parts)
    draft = Draft(city, rate, recipe.seconds, default_rng([recipe.seed, 7, index]), demand)
    if alter := SCENARIOS[recipe.scenario].alter:
        alter(draft)
    own = draft.rng.permutation(len(draft.asked_s)) % drawn == 0
    draft.asked_s, draft.topics = draft.asked_s[own], Topics.from_keys(draft.topics.keys()[own])
    numbers = np.arange(len(city.devices)) * recipe.parts + index

    def history(devices: Ints) -> Iterator[tuple[int, Observations]]:
        for some, rows in _blocks(recipe, city, index, devices):
            yield from _each(some, rows)

    world, is_fog = (
        _renamed(draft.finish(), numbers, recipe),
        np.arange(recipe.devices) < recipe.fog,
    )
    today, cast = date.fromisoformat(str(TODAY)), Cast(recipe.boxes(), [], recipe.parts)
    return Part(world, today, recipe.seconds, numbers, is_fog, cast, history, recipe, index)


def _renamed(world: World, numbers: Ints, recipe: Recipe) -> World:
    names = {
        device.name: recipe.name_of(number)
        for device, number in zip(world.devices, numbers.tolist(), strict=True)
    }
    return replace(
        world,
        devices=[device._replace(name=names[device.name]) for device in world.devices],
        events=[Event(*e[:2], tuple(names[name] for name in e.devices)) for e in world.events],
    )


def _each(devices: Ints, rows: Observations) -> Iterator[tuple[int, Observations]]:
    rows = rows[np.argsort(rows.device, kind="stable")]
    firsts, ends = np.searchsorted(rows.device, [devices, devices + 1])
    for device, first, end in zip(devices.tolist(), firsts, ends, strict=True):
        yield device, rows[first:end]
