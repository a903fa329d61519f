"""Measures how long packets wait inside the real nodes of a cluster, for the simulator to copy.

HIVEWISE_BUILD=source python -m bench.node.waits WORLD --out RUN
"""

import argparse
import time
from collections import Counter
from pathlib import Path
from typing import Final

from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.cluster.samples import read_samples
from hivewise.lab.sim.waits import OUTCOMES, pace_of
from hivewise.links.wire import Address
from hivewise.node.runtime.driver import Driver
from hivewise.routing.interface import Router

_EVERY_S: Final = 5.0
_waits_us: Counter[int] = Counter()
_receive: Final = Driver._receive


def _timed_receive(self: Driver, data: bytes, address: Address, arrived: float) -> None:
    _waits_us[max(0, round((time.time() - arrived) * 1e4) * 100)] += 1
    _receive(self, data, address, arrived)


# The nodes' fork server imports this module for the probe, before any node has a driver.
Driver._receive = _timed_receive  # type: ignore[method-assign]


def probe(_: Router) -> list[tuple[int, int]]:
    counts = list(_waits_us.items())
    _waits_us.clear()
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    args = parser.parse_args()
    replay(args.world, args.out, Options(probe=probe, probe_every_s=_EVERY_S))
    by_pace: dict[int, Counter[int]] = {}
    started: set[str] = set()
    for _, device, sample in read_samples(args.out):
        if device in started:  # the first sample goes back to the node's start
            waits = Counter(dict(sample))
            by_pace.setdefault(pace_of(waits.total() / _EVERY_S), Counter()).update(waits)
        started.add(device)
    for pace, waits in sorted(by_pace.items()):
        ordered = sorted(waits.elements())
        size = max(1, len(ordered) // OUTCOMES)
        means_ms = [sum(ordered[n * size :][:size]) / size / 1000 for n in range(OUTCOMES)]
        print(f"pace {pace}, {len(ordered):,} packets:", *(f"{ms:.1f}" for ms in means_ms))


if __name__ == "__main__":
    from bench.node import waits as importable  # the nodes find the probe by its module's name

    importable.main()
