"""Rides, observations and erases take effect in the order in which they came."""

import asyncio
import datetime as dt
from random import Random

import pytest

from hivewise import Observation
from hivewise.api.device import Erasure
from hivewise.api.encoding import encode
from hivewise.node.http.bodies import pieces_of
from hivewise.node.http.traces import read_recording
from hivewise.node.rides import store_ride
from tests.rides.grid import START, ZIGZAG, drive, segments


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(4))
async def test_each_erase_takes_just_what_came_since_the_last(box, seed):
    device, kinds = box[0].device, ["ride", "observe", "erase"] * 3
    Random(seed).shuffle(kinds)
    calls = []
    for number, kind in enumerate(kinds):
        start = START - dt.timedelta(days=number)
        if kind == "ride":
            body = encode({"fixes": drive(ZIGZAG, 40, start=start), "mode": "car"})
            calls.append(store_ride(device, await read_recording(pieces_of(body, 1 << 20), dt.UTC)))
        elif kind == "observe":
            one = Observation(segments(ZIGZAG)[0], start, "clear", 40.0)
            calls.append(device.observe([one], device.ids))
        else:
            calls.append(device.erase_trips(Erasure(everything=True)))
    stored = 0
    for kind, result in zip(kinds, await asyncio.gather(*calls), strict=True):
        assert result.erased == stored if kind == "erase" else result.stored
        stored = 0 if kind == "erase" else stored + result.stored
    assert device.status().observations == stored
