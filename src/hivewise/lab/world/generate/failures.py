"""The faults that a real fleet of boxes always has, while its phones sleep."""

import math
from typing import Final

import numpy as np

from hivewise.lab.world import Action, Event, Floats, Ints
from hivewise.lab.world.blocks import ARROW
from hivewise.lab.world.generate.city import City
from hivewise.lab.world.generate.draft import Draft
from hivewise.lab.world.generate.sleep import asleep

OUT_SHARE: Final = 0.1
FLAPPING_SHARE: Final = 0.02
STALLING_SHARE: Final = 0.03
DISTRICT_SHARE: Final = 0.15
SICK_SHARE: Final = 0.01
"""Of the boxes, half alive. As many again are frozen for most of the time."""
CUT_SHARE: Final = 0.05
"""Of the phones' spells. These end just as the phone has something to deposit."""
REPAIRED_SHARE: Final = 0.3
"""Of the boxes that are out. A real one waits for days, but a world is a time-lapse."""


def bad_day(draft: Draft) -> None:
    asleep(draft)
    failing_boxes(draft, draft.rng.permutation(draft.city.boxes))
    _sick_boxes(draft)
    _cut_deposits(draft)


def _sick_boxes(draft: Draft) -> None:
    """Of those that have no other fault, if the fleet can spare them."""
    struck = {name for event in draft.events for name in event.devices}
    names = {box: draft.devices[box].name for box in draft.city.boxes.tolist()}
    well = draft.rng.permutation([box for box in names if names[box] not in struck]).tolist()
    count = min(math.ceil(SICK_SHARE * len(names)), len(well) // 10)
    for box in well[:count]:
        at_s = round(draft.rng.uniform(0.05, 0.3) * draft.seconds, 3)
        others = [name for name in names.values() if name != names[box]]
        for ways in (names[box], ARROW, *others), (*others, ARROW, names[box]):
            draft.events.append(Event(at_s, "block", ways))
    for box in well[count : 2 * count]:
        _come_and_go(draft, box, ("pause", "resume"), up_s=(1, 2), down_s=(3, 5))


def _cut_deposits(draft: Draft) -> None:
    phones = {draft.devices[phone].name: phone for phone in draft.city.phones.tolist()}
    ends = [
        (phones[event.devices[0]], event.at_s - draft.rng.uniform(0.05, 0.2))
        for event in draft.events
        if event.action == "pause" and event.devices[0] in phones and event.at_s > 1
        if draft.rng.random() < CUT_SHARE
    ]
    if ends:
        cut, at_s = np.array(ends).T
        draft.live.append(draft.backlog(cut.astype(np.int64), at_s))


def fates(boxes: Ints) -> list[Ints]:
    """Those that are out, that flap, that stall, and the rest."""
    sizes = [math.ceil(share * len(boxes)) for share in (FLAPPING_SHARE, STALLING_SHARE)]
    return np.split(boxes, np.cumsum([round(OUT_SHARE * len(boxes)), *sizes]))


def district_of(city: City, boxes: Ints, centre: Floats) -> list[Ints]:
    """Those of some boxes that are in the district, and the rest."""
    boxes = boxes[np.argsort(np.linalg.norm(city.xy[boxes] - centre, axis=1))]
    return np.split(boxes, [round(DISTRICT_SHARE * len(city.boxes))])


def failing_boxes(draft: Draft, boxes: Ints, centre: Floats | None = None) -> None:
    """The district that fails lies round the `centre`, or else round any box."""
    city, rng = draft.city, draft.rng
    out, flapping, stalling, well = fates(boxes)
    for box in flapping.tolist():
        _come_and_go(draft, box, ("kill", "start"), up_s=(5, 40), down_s=(5, 20))
    for box in stalling.tolist():
        _come_and_go(draft, box, ("pause", "resume"), up_s=(20, 100), down_s=(0.5, 8))

    centre = city.xy[rng.choice(city.boxes)] if centre is None else centre
    district, well = district_of(city, well, centre)
    draft.happen(0.4 * draft.seconds, "kill", district)
    draft.happen(0.6 * draft.seconds, "start", district)

    # As a dead box is repaired, and comes back with an empty disk, another dies.
    draft.happen(0.001, "kill", out)
    repaired = out[: math.ceil(REPAIRED_SHARE * len(out))]
    for box, other in zip(repaired.tolist(), rng.permutation(well).tolist(), strict=False):
        at_s = rng.uniform(0.1, 0.9) * draft.seconds
        draft.happen(at_s, "wipe", [box])
        draft.happen(at_s, "kill", [other])


def _come_and_go(
    draft: Draft, box: int, actions: tuple[Action, Action], up_s: tuple[float, float],
    down_s: tuple[float, float],
) -> None:  # fmt: skip
    at_s = draft.rng.uniform(*up_s)
    while (back_s := at_s + draft.rng.uniform(*down_s)) < draft.seconds:
        draft.happen(at_s, actions[0], [box])
        draft.happen(back_s, actions[1], [box])
        at_s = back_s + draft.rng.uniform(*up_s)
