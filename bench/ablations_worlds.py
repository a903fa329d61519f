"""Small cities that put routing under one strain each. Boxes' capacities go with the rate."""

from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np
from numpy.random import default_rng

from hivewise.lab.world import World
from hivewise.lab.world.generate import SCENARIOS, make_city
from hivewise.lab.world.generate.draft import Draft

SIZES: Final = (1, 1, 1, 1, 1, 1, 4, 4, 4, 16)
"""Of each ten boxes in `mixed-sizes`."""


def _limit(draft: Draft, share: float, sizes: tuple[int, ...] = (1,)) -> None:
    """A box of size 1 can take that share of the city's questions."""
    for box in draft.city.boxes:
        capacity = int(draft.rate * share * sizes[box % len(sizes)])
        draft.devices[box] = draft.devices[box]._replace(capacity=capacity)


def _hot_road(crowd: str, draft: Draft) -> None:
    """Half of all questions are about one road. Its eight keepers can take two thirds of those."""
    SCENARIOS[crowd].alter(draft)
    draft.events.clear()  # its expert stays
    roads, counts = np.unique(draft.topics.road, return_counts=True)
    hot = roads[np.argsort(-counts)[:5]]
    draft.topics.road[np.isin(draft.topics.road, hot)] = hot[0]
    _limit(draft, 1 / 24)


def _restarts(draft: Draft) -> None:
    """A third of the boxes restart in turn, and can then vouch for nothing for two minutes."""
    boxes = draft.rng.permutation(draft.city.boxes)[: -(-len(draft.city.boxes) // 3)]
    for turn, box in enumerate(boxes.tolist()):
        draft.happen(8 + 2 * turn, "kill", [box])
        draft.happen(9 + 2 * turn, "start", [box])


def _busy_losses(draft: Draft) -> None:
    SCENARIOS["lose-60"].alter(draft)
    _limit(draft, 1 / 4)


WORLDS: Final[dict[str, Callable[[Draft], None]]] = {
    "skewed": lambda draft: _limit(draft, 1 / 4),  # `ablations.py` skews the homes
    "hot-road": partial(_hot_road, "stadium"),
    "hot-road-shared": partial(_hot_road, "stadium-shared"),
    "restarts": _restarts,
    "busy-losses": _busy_losses,
    "mixed-sizes": lambda draft: _limit(draft, 1 / 10, SIZES),
}


def world_of(name: str, devices: int, boxes: int, rate: int, seconds: int, seed: int) -> World:
    """One of these, or of the lab's scenarios."""
    city = make_city("rush-hour" if name in WORLDS else name, devices, seed, fog=boxes)
    draft = Draft(city, rate, seconds, default_rng([seed, 2]))
    if alter := WORLDS.get(name) or SCENARIOS[name].alter:
        alter(draft)
    return draft.finish()
