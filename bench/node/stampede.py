"""Boxes that all dial at once, each on a share of a core.  python -m bench.node.stampede

The wires are real, and the processors and the network are imaginary, so the result does not depend
on this machine. A dial that fails is made again after 0.5 to 1.5 s.
"""

import argparse
import logging
import tempfile
from collections import Counter
from pathlib import Path

from hivewise.links.authority import Authority
from tests.secure.harness import Device
from tests.secure.slow import Stampede

CASES = {
    "4,000 call 1 seed, a core each": (4001, 1, 1),
    "4,000 call 1 seed, 31 to a core": (4001, 1, 31),
    "4,000 call 3 seeds, 31 to a core": (4003, 3, 31),
    "201 all call each other, a core each": (201, 0, 1),
    "201 all call each other, 31 to a core": (201, 0, 31),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limit-s", type=float, default=200)
    parser.add_argument("--only", type=int, nargs="*", help="Cases, counted from 0.")
    given = parser.parse_args()
    logging.disable()  # the boxes share one key, which they would report as cloned
    with tempfile.TemporaryDirectory() as scratch:
        credentials = Device(Authority.create(Path(scratch, "ca")), "box").credentials()
    for number, (title, (boxes, seeds, slowdown)) in enumerate(CASES.items()):
        if given.only and number not in given.only:
            continue
        run = Stampede(credentials, boxes, seeds, slowdown, given.seed)
        took_s = run.until_linked(given.limit_s)
        events = sum((Counter(box.wire.counters) for box in run.boxes), Counter())
        print(
            f"{title}: {len(run.linked)} of {run.wanted} links in {took_s:.1f} s; a link cost "
            f"{run.key_steps / max(len(run.linked), 1):.2f} steps of TLS (4 at best) and "
            f"{run.packets / max(len(run.linked), 1):.0f} packets; {events['untrusted']} untrusted"
        )


if __name__ == "__main__":
    main()
