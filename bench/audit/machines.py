"""Two aids for a run on several machines whose faults are made outside the lab."""

import argparse
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import polars as pl

CHALLENGE_TRIPS = 30
CONTEXT = ["segment", "hour", "weather", "days"]


def read(path: Path) -> pl.DataFrame:
    return pl.read_csv(path, infer_schema=False)


def append(path: Path, rows: pl.DataFrame) -> None:
    header = pl.read_csv(path, infer_schema=False, n_rows=0)
    with path.open("ab") as file:
        rows = pl.concat([header, rows.cast(pl.String)], how="diagonal").select(header.columns)
        rows.write_csv(file, include_header=False)


def add_writes(world: Path, writes: int, challengers: int, seed: int) -> None:
    """Keeps every disk busy, and has new experts overtake old ones, all through the world.

    Labels go missing where an offer rises during a fault, so a world needs many that do.
    """
    random, trips = np.random.default_rng(seed), read(world / "observations.csv")
    questions = read(world / "questions.csv")
    seconds = questions["at_s"].cast(float).max()
    history = trips.filter(pl.col("at_s").is_null()).with_columns(pl.col("seconds").cast(float))

    def times(per_s: int) -> pl.Series:
        return pl.Series(random.uniform(0, seconds, int(per_s * seconds)).round(3))

    def varied(rows: pl.DataFrame, spread: float) -> pl.DataFrame:
        factors = pl.Series(random.lognormal(0, spread, len(rows)))
        return rows.with_columns((pl.col("seconds") * factors).round(2))

    at_s = times(writes)
    again = history.sample(len(at_s), with_replacement=True, seed=seed).with_columns(at_s=at_s)
    append(world / "observations.csv", varied(again, 0.05))

    usual = history.group_by("segment").agg(pl.col("seconds").median())
    asked = questions.group_by("segment", "weather", hour=pl.col("time").str.head(2)).len()
    at_s = times(challengers)
    popular = asked.join(usual, on="segment").sort("len", *CONTEXT[:3]).tail(2 * len(at_s))
    chosen = popular.sample(len(at_s), with_replacement=True, seed=seed).with_columns(
        at_s=at_s, device=pl.Series(random.choice(history["device"].unique().sort(), len(at_s)))
    )
    today = date.fromisoformat(trips["time"].max()[:10])
    days = [today - timedelta(n) for n in range(15)]
    days = [str(day) for day in days if (day.weekday() < 5) == (today.weekday() < 5)]
    steady = chosen.join(pl.DataFrame({"day": (days * 10)[:CHALLENGE_TRIPS]}), how="cross")
    steady = steady.with_columns(time=pl.format("{}T{}:30:00", "day", "hour"))
    append(world / "observations.csv", varied(steady.select(trips.columns), 0.05))


def note_old_disks(run: Path, machine: int, copied_s: float, restored_s: float) -> None:
    """Tells `lab check` what a machine lost when it was given an old copy of its disks.

    Trips acknowledged after the copy count as erased, and offers that its devices did not load
    again as withdrawn. All that was acknowledged before the copy must still be there.
    """
    names = read(run / "machines.csv").filter(machine=str(machine))["device"].to_list()
    at_s, ours = pl.col("at_s").cast(float), pl.col("device").is_in(names)
    lost = read(run / "acks.csv").filter(ours, at_s.is_between(copied_s, restored_s))
    append(run / "erased.csv", lost.select("device", "id", at_s=restored_s))
    offers = read(run / "offers.csv").filter(ours).sort(at_s, maintain_order=True)
    loaded = offers.filter(at_s > restored_s).filter(at_s == at_s.min().over("device"))
    keys = ["device", *CONTEXT]
    gone = offers.filter(at_s <= restored_s).select(keys).unique().join(loaded, keys, how="anti")
    append(run / "offers.csv", gone.with_columns(at_s=restored_s, model_version=0, confidence=0))
    print(f"the old disks lack {len(lost):,} trips and {len(gone):,} offers")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.machines", description=__doc__)
    commands = parser.add_subparsers(required=True)
    writes = commands.add_parser("writes", help="add live observations to a generated world")
    writes.add_argument("world", type=Path)
    writes.add_argument("--writes", type=int, default=2000, help="trips a second")
    writes.add_argument("--challengers", type=int, default=5, help="new experts a second")
    writes.add_argument("--seed", type=int, default=1)
    writes.set_defaults(command=add_writes)
    old = commands.add_parser("old-disks", help="after `lab merge`, note a restored machine")
    old.add_argument("run", type=Path)
    old.add_argument("machine", type=int)
    for name in "copied_s", "restored_s":
        old.add_argument(name, type=float, help="on the world's clock, while the machine was down")
    old.set_defaults(command=note_old_disks)
    options = vars(parser.parse_args())
    options.pop("command")(**options)


if __name__ == "__main__":
    main()
