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


def _boxes_lost(world: World, rng: Generator) -> World:
    """At the end of the ramp most boxes die, and stay dead."""
    boxes = [device.name for device in world.devices if device.kind == "fog"]
    dead = rng.choice(boxes, round(LOST_SHARE * len(boxes)), replace=False).tolist()
    return replace(_ramp(world, rng), events=[Event(RAMP_S, "kill", tuple(dead))])


SHAPES: Final[dict[str, Callable[[World, Generator], World]]] = {
    "ramp": _ramp,
    "boxes-lost": _boxes_lost,
    "centre-lost": _boxes_lost,  # `bench.spread` kills a design's centre with them
}


def make_world(scenario: str, rate: int, seconds: int, args: Namespace) -> World:
    shape = SHAPES.get(scenario)
    base = "rush-hour" if shape else scenario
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
