"""Adds cuts to a generated world, such as `metropolis`, which has kills, pauses and wipes but none.

    python -m bench.audit.cuts world

They fall before and after the district's outage, so that the larger side keeps two thirds of the
boxes and goes on vouching. Or every answer would have a label, and none could be found to lack one.
"""

import argparse
import csv
from pathlib import Path
from random import Random

from bench.audit.city import rows


def cuts(world: Path, seconds: float, random: Random) -> list[tuple[float, str, str]]:
    devices = list(rows(world / "devices.csv"))
    boxes, phones = ([d["device"] for d in devices if d["kind"] == k] for k in ("fog", "phone"))

    def some(names: list[str], share: float) -> list[str]:
        return random.sample(names, max(1, round(share * len(names))))

    mute, apart = some(boxes, 0.02), some(boxes, 0.2)
    heard, half = sorted({*boxes, *phones} - {*mute}), len(apart) // 2
    spells = [
        (0.1, 0.25, "partition", "heal", some(boxes, 0.15) + some(phones, 0.15)),
        (0.7, 0.8, "block", "unblock", [*mute, ">", *heard]),
        (0.75, 0.9, "block", "unblock", [*apart[:half], ">", *apart[half:]]),
    ]
    return [
        (round(share * seconds, 3), action, " ".join(names))
        for start, end, begin, finish, names in spells
        for share, action in ((start, begin), (end, finish))
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("world", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    path = options.world / "events.csv"
    events = [(float(row["at_s"]), row["action"], row["devices"]) for row in rows(path)]
    events += cuts(options.world, events[-1][0], Random(options.seed))
    with path.open("w", newline="", encoding="utf-8") as file:
        ordered = sorted(events, key=lambda event: event[0])
        csv.writer(file).writerows([("at_s", "action", "devices"), *ordered])


if __name__ == "__main__":
    main()
