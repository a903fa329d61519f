"""The zones that a question had for those of its devices whose map was not the world's."""

from typing import Final

import polars as pl

from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores

_COLUMNS: Final = {"from_s": float, "to_s": float, "device": str, "segment": int, "zone": int}
_RELOAD_S: Final = 1.0
"""A node that is given another map may act on the earlier one for this long."""


def read_maps(run: Run) -> pl.DataFrame:
    return run.read("other_maps.csv", _COLUMNS)


def other_zones(run: Run, scores: Scores, more: pl.DataFrame | None = None) -> pl.DataFrame:
    """The `row` of each reply that passed through such a device, with the rows of `read_maps`.

    `more` has a `question` and a `device` that also had a part in it.
    """
    replies = scores.replies.select(
        *("question", "replied_s", "path", "node", "vouched_by"),
        segment=run.world.questions.segment[scores.question],
        fetched_s=scores.asked.due_s - scores.age_s - DEADLINE_S,
    ).with_row_index("row")
    names = pl.concat_str("path", "node", "vouched_by", separator=" ", ignore_nulls=True)
    parties = replies.select("question", device=names.str.split(" ")).explode("device")
    parties = parties if more is None else pl.concat([parties, more.select(parties.columns)])
    both = parties.unique().join(replies, on="question").join(read_maps(run), ["device", "segment"])
    return both.filter(
        pl.col("from_s") <= pl.col("replied_s"), pl.col("fetched_s") <= pl.col("to_s") + _RELOAD_S
    )
