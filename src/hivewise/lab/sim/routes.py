"""Turns a world's single questions into routes."""

from dataclasses import replace
from typing import Final

import numpy as np

from hivewise.lab.world import World

_LEGS: Final = 6
_EVERY: Final = 3


def in_routes(world: World, seed: int) -> World:
    """Every third question stays, and begins a route whose other legs are drawn from them all."""
    questions = world.questions
    firsts = np.arange(0, len(questions), _EVERY)
    rows = np.random.default_rng(abs(seed)).integers(len(questions), size=(len(firsts), _LEGS))
    rows[:, 0] = firsts
    asked = questions[firsts.repeat(_LEGS)]
    legs = replace(questions[rows.ravel()], at_s=asked.at_s, device=asked.device)
    return replace(world, questions=legs)
