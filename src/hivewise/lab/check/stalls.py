"""Late replies beside the stalls of the processes that hosted their apps."""

from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, Section, Spans, percentile
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.world import Floats, Ints

_GIVING_UP_S: Final = DEADLINE_S - 0.025
"""When the client refuses by itself. An earlier stall cannot make that late."""


def explained_by_stalls(run: Run, scores: Scores) -> Bools:
    """A stall excuses nothing. It explains a reply if it held that up by its whole lateness."""
    explained, rows = scores.late.copy(), np.flatnonzero(scores.late)
    if len(rows):
        window = scores.asked.due_s[rows] + _GIVING_UP_S, scores.column("replied_s")[rows]
        stalled_s = _stalled_s(run, _read(run), scores.asked.asker[rows], *window)
        explained[rows] = stalled_s >= scores.wait_s[rows] - DEADLINE_S
    return explained


def summary(run: Run) -> Section:
    stalls = _read(run)
    return {
        "stalls": len(stalls) if run.has("stalls.csv") else None,
        "longest_stall_ms": percentile((stalls["to_s"] - stalls["from_s"]).to_numpy() * 1000, 100),
    }


def _read(run: Run) -> pl.DataFrame:
    return run.read("stalls.csv", {"process": str, "from_s": float, "to_s": float})


def _stalled_s(
    run: Run, stalls: pl.DataFrame, askers: Ints, from_s: Floats, to_s: Floats
) -> Floats:
    """For how much of each window the asker's app was stalled."""
    apps = run.read("apps.csv", {"device": str, "process": str})
    processes = pl.Enum(pl.concat([apps["process"], stalls["process"]]).unique())
    number = pl.col("process").cast(processes).to_physical().cast(pl.Int64)
    hosts = apps.select(number, asker=run.devices(apps["device"], "apps.csv")).unique()
    waits = pl.DataFrame({"asker": askers}).with_row_index("row").join(hosts, on="asker")
    rows = waits["row"].to_numpy()
    process, starts_s, ends_s = stalls.select(number, "from_s", "to_s")
    spans = Spans.union([(process.to_numpy(), starts_s.to_numpy(), ends_s.to_numpy())])
    kept, first_s, last_s = spans.within(waits["process"].to_numpy(), from_s[rows], to_s[rows])
    return np.bincount(rows[kept], last_s - first_s, len(askers)).astype(float)
