"""The worlds of a comparison: the lab's scenarios, and rush hours that every design can play."""

from argparse import Namespace
from collections.abc import Callable
from dataclasses import replace
from typing import Final

from numpy.random import Generator, default_rng

from hivewise.lab.world import Event, World
from hivewise.lab.world.generate import generate

RAMP_S: Final = 10
LOST_SHARE: Final = 0.6


def _ramp(world: World, rng: Generator) -> World:
    """The rate climbs evenly from nothing, and is whole from `RAMP_S`."""
    questions = world.questions
    return replace(world, questions=questions[rng.random(len(questions)) * RAMP_S < questions.at_s])


def _lose_boxes(world: World, rng: Generator) -> World:
    """At `RAMP_S` most boxes die, and stay dead."""
    boxes = [device.name for device in world.devices if device.kind == "fog"]
    dead = rng.choice(boxes, round(LOST_SHARE * len(boxes)), replace=False).tolist()
    events = [*world.events, Event(RAMP_S, "kill", tuple(dead))]
    return replace(world, events=sorted(events, key=lambda event: event.at_s))


def _ramp_and_lose(world: World, rng: Generator) -> World:
    return _ramp(_lose_boxes(world, rng), rng)


SHAPES: Final[dict[str, tuple[str, Callable[[World, Generator], World]]]] = {
    "ramp": ("rush-hour", _ramp),
    "boxes-lost": ("rush-hour", _ramp_and_lose),
    "centre-lost": ("rush-hour", _ramp_and_lose),  # `bench.spread` kills a design's centre too
    "asleep-lost": ("asleep", _lose_boxes),
}
"""Each alters one of the lab's scenarios."""
RAMPS: Final = "ramp", "boxes-lost", "centre-lost"
"""These are scored from `RAMP_S` on."""


def base_of(scenario: str) -> str:
    return SHAPES[scenario][0] if scenario in SHAPES else scenario


def make_world(scenario: str, rate: int, seconds: int, args: Namespace) -> World:
    base, shape = SHAPES.get(scenario, (scenario, None))
    world = generate(base, args.devices, rate, seconds, args.seed, fog=args.fog)
    if shape:
        world = shape(world, default_rng(args.seed))
    if not args.fog_capacity:
        return world
    devices = [
        device._replace(capacity=args.fog_capacity) if device.kind == "fog" else device
        for device in world.devices
    ]
    return replace(world, devices=devices)
