"""One short run in the background: do what is due, and say when the next is needed."""

import asyncio
import datetime as dt
import time
from contextlib import suppress
from typing import Final

from hivewise.api.notices import Synced
from hivewise.node.device import Device
from hivewise.node.runtime.reactor import clock

RETRY_S: Final = 900.0
"""After a run that could not finish. Phones give background work no more often."""
LONGEST_REST_S: Final = 86_400.0
"""Even with nothing to deposit, a phone should hear of new maps, boxes and revocations."""
_LOOK_S: Final = 0.05
_STAMP_S: Final = 0.001
"""A check-in's time is rounded down to this."""
_SAVING_S: Final = 0.25
"""Kept back from the budget, for what a sleep must find on the disk."""


async def sync(device: Device, budget_s: float) -> Synced:
    began, rest_s = clock(), 0.0
    with suppress(TimeoutError):
        async with asyncio.timeout(budget_s - min(_SAVING_S, budget_s / 2)):
            await device.peering.notify("woke")
            device.editions.try_now()
            device.try_enrolment_now()
            while (rest_s := await _rest_s(device, began)) <= 0:
                await asyncio.sleep(_LOOK_S)
    try:
        async with asyncio.timeout(began + budget_s - clock()):
            await asyncio.shield(device.notify("will_sleep"))
    except TimeoutError:
        rest_s = 0.0
    release_s = device.archive.store.next_release_in_s
    wait_s = rest_s if rest_s > 0 else min(RETRY_S, release_s if release_s > 0 else RETRY_S)
    next_run_at = dt.datetime.fromtimestamp(int(time.time() + wait_s) + 1, dt.UTC)
    return Synced(rest_s > 0, next_run_at, device.peering.shared_until())


async def _rest_s(device: Device, began: float) -> float:
    """How long the node could now sleep. It is 0 or less while it has something to do.

    Each part must say yes. One that has failed, or that is not there to ask, has said nothing.
    """
    if not await device.bring_model_up_to_date() or device.peering.shared_until():
        return 0.0
    waits = [LONGEST_REST_S, device.archive.store.next_release_in_s, device.enrolment_due_in_s()]
    if (router := device.desk.router) is None:  # it may be between two maps
        return min(waits) if device.controls.suspended else 0.0
    with device.driver:
        routed = router.status()
    # Only a hub that has answered in this run can say that the keepers still have everything.
    if routed.viewed_at + _STAMP_S < began or device.editions.is_behind:
        return 0.0
    return min(*waits, routed.rest_s)
