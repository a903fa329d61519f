"""Can a thief who has the disk of every box link a rider's home to their work?

    python -m bench.privacy.keepers [--boxes N] [--cities N] [--seed N]

The riders are those of `bench.privacy.reader`, who hide no ends. Their records are read from the
simulated boxes' disks, and joined by one kind of clue at a time, on top of the map and the figures.
A week of renewals is played without the network, by each record's real period. Only someone who
watches a running box sees those times. A thief sees what a real file keeps of their order.
"""

import argparse
from bisect import bisect_left
from collections.abc import Sequence
from pathlib import Path
from random import Random
from statistics import mode
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import msgpack

from bench.privacy.linking import Piece, coarse_pace
from bench.privacy.reader import HOUR_S, Clues, Town, report
from hivewise.model.context import context_of, is_coarse
from hivewise.node.runtime.rowfile import RowFile
from hivewise.routing import saved
from hivewise.routing.depositor.records import Own
from hivewise.routing.hub.storage.packing import unpack
from hivewise.routing.interface import LONGEST_LEASE_S

DAY_S, WEEK = 24 * HOUR_S, range(7)
HABITS = {"every 10 minutes": 96, "twice a day": 2}


def stolen(town: Town) -> list[tuple[Piece, saved.Shelved, str]]:
    """Each record once, with its rider's name for the scoring."""
    rows = {key: row for box in town.story.devices.values() for key, row in box.shelf.items()}
    found = []
    for key in [key for key in rows if key[:1] == saved.RECORD]:
        filed = saved.read(rows[key], saved.Filed)
        assert filed is not None
        one = saved.Shelved(unpack(saved.packed_in(filed, key)), filed.until)
        said = {context_of(item.segment, item.slot): item.estimate for item in one.record.items}
        if said := {context: one for context, one in said.items() if not is_coarse(context)}:
            name = town.story.resolve(one.record.node, min(said))
            legs = {town.legs[context]: estimate for context, estimate in said.items()}
            found.append((Piece(town.riders[name], one.record.zone, legs), one, name))
    return found


def wakings(a_day: int, random: Random) -> list[float]:
    """By day, until some moment of the week's last day."""
    at = [day * DAY_S + random.uniform(7, 23) * HOUR_S for day in WEEK for _ in range(a_day)]
    return sorted(at)[: -random.randint(1, a_day)]


def last_renewal(period_s: float, awake: list[float]) -> float:
    place = 0
    while (after := bisect_left(awake, awake[place] + period_s)) < len(awake):
        place = after
    return awake[place]


def frames_in_a_file(rows: list[saved.Shelved], renewed: list[float]) -> list[int]:
    """The write that each row lies in, if the last renewals all came in one rush hour."""
    times, now, frame_of = sorted(set(renewed)), 0.0, dict[bytes, int]()
    keys = [saved.key_of(saved.RECORD, row.record.zone, row.record.node) for row in rows]
    with TemporaryDirectory() as folder:
        file = RowFile(Path(folder) / "deposits", lambda: now)
        file.load(lambda key: False)
        for at in times:
            now += 0.9 * HOUR_S / len(times)
            file.write({keys[n]: msgpack.encode(rows[n]) for n, t in enumerate(renewed) if t == at})
            file.tidy()
        data, start = file.path.read_bytes(), 0
    while start < len(data):
        end = start + 8 + int.from_bytes(data[start : start + 4], "little")
        entries = msgpack.decode(data[start + 8 : end])[1]
        frame_of |= {key: start for key, _, _ in entries}
        start = end + sum(size for _, size, _ in entries)
    return [frame_of[key] for key in keys]


def near(values: Sequence[float], *spans: float) -> list[np.ndarray]:
    return [abs(np.subtract.outer(values, values)) <= span for span in spans]


def clues_in(town: Town) -> tuple[list[Piece], Clues]:
    pieces, rows, names = map(list, zip(*stolen(town), strict=True))
    numbers, ends = [row.record.number / 1000 for row in rows], [row.until for row in rows]
    clues = {
        "the map and the figures": [],
        "numbers and expiries": [*near(numbers, 1, 60), *near(ends, 1, 60, HOUR_S)],
        "coarse answers": near([coarse_pace(piece) for piece in pieces], 0, 0.05, 0.1),
        "days": near([mode(item.day for item in row.record.items) for row in rows], 0),
    }
    for habit, a_day in HABITS.items():
        awake = {name: wakings(a_day, town.random) for name in town.riders}
        renewed = [
            last_renewal(own.renewal * LONGEST_LEASE_S, awake[name])
            for piece, name in zip(pieces, names, strict=True)
            for own in [Own(town.story.devices[name].alias_key, piece.zone)]
        ]
        clues[f"when each was last renewed, if the app runs {habit}"] = near(renewed, 0)
        clues[f"the file's order, if it runs {habit}"] = near(frames_in_a_file(rows, renewed), 0)
    return pieces, clues | {
        "names, as a running keeper of 0.6.0 had": [np.equal.outer(names, names)]
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--boxes", type=int, default=4)
    parser.add_argument("--cities", type=int, default=4, help="after one that it learns from")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    report([clues_in(Town(args.boxes, args.seed + n)) for n in range(args.cities + 1)])


if __name__ == "__main__":
    main()
