"""Which process runs which device."""

import numpy as np

from hivewise.lab.run.plan import Packing
from hivewise.lab.world import Ints
from hivewise.lab.world.parts import BLOCK, Part


def deal(part: Part, machines: int, packing: Packing) -> Ints:
    """Each device's process, by its number. Machines get hubs in turn, and then phones.

    No real hub waits behind a thousand phones, so hubs have processes of their own, unless a
    machine has only one. Nor does it wait while another box reads its disk, so each group of
    restarting boxes has a process too, if that leaves one for the others.
    """
    is_hub = part.is_fog.copy()
    is_hub[part.cast.hubs] = True
    turn = np.empty(len(is_hub), np.int64)
    turn[np.argsort(~is_hub, kind="stable")] = np.arange(len(turn))
    place, each = turn // machines, packing.processes
    for_hubs = min(packing.hub_processes or each // 2, int(place[is_hub].max()) + 1)
    if part.recipe is not None:  # phones whose history is drawn together stay together
        place[~is_hub] //= BLOCK
    process = np.where(is_hub, place % max(for_hubs, 1), for_hubs + place % (each - for_hubs))
    if 0 < (groups := len(part.restarting)) < for_hubs:
        process[is_hub] = groups + place[is_hub] % (for_hubs - groups)
        for its, boxes in enumerate(part.restarting):
            process[boxes] = its
    return turn % machines * each + process
