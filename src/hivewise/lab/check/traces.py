"""Promise 3, across replies: nothing in them lets one rider follow another from zone to zone."""

from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, Findings, listed
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.model.context import SLOTS

_CLOSE: Final = 2**53 // 1000
"""Two opaque versions are this close once in 500. Those of a clock or a counter always are."""
_COUNT_RATIO: Final = 1.5
_ENOUGH_PHONES: Final = 30
"""Among fewer, even a coarse figure tells phones apart."""
_RARE: Final = 0.03
_OFTEN: Final = 0.15


def check(run: Run, offers: Offers) -> Findings:
    has_names = run.needs("shown.csv", "the names that riders were shown")
    return figures(run, offers) | (_names(run) if has_names else {})


def figures(run: Run, offers: Offers) -> Findings:
    said = {**offers.figures, **offers.spreads, "count": offers.count}
    rows = pl.DataFrame(
        {
            **{name: getattr(offers, name) for name in ("at_s", "device", "holding", "version")},
            "zone": run.zones(offers.context),
            "commute": offers.device * SLOTS + offers.context % SLOTS,
            **said,
        },
        nan_to_null=True,
    ).filter((offers.confidence > 0) & ~run.is_fog[offers.device])
    spread = rows.group_by("device", "version").agg(zones=pl.col("zone").n_unique())
    return {
        "version_links_zones": listed(
            [
                f"{run.names[device]} has version {version} in {zones} zones"
                for device, version, zones in spread.filter(pl.col("zones") > 1).sort("*").rows()
            ]
        ),
        "version_not_opaque": _telling_versions(rows),
        "exact_count": _exact_counts(rows["count"]),
        "figure_links_zones": _telling_figures(rows, [*said]),
    }


def _names(run: Run) -> Findings:
    shown = run.read("shown.csv", {"name": str, "zone": int, "device": str})
    boxes = pl.Series(run.names).filter(run.is_fog)
    shown = shown.filter(~pl.col("device").is_in(boxes.implode()))
    names = shown.group_by("name", "device").agg(zones=pl.col("zone").n_unique()).sort("name")
    is_real = pl.col("name").is_in(run.names)
    real, aliases = names.filter(is_real), names.filter(~is_real, pl.col("zones") > 1)
    return {
        "real_name": listed([f"{name} was shown to other riders" for name in real["name"]]),
        "alias_links_zones": listed(
            [f"{device} was {name} in {zones} zones" for name, device, zones in aliases.rows()]
        ),
    }


def _telling_versions(rows: pl.DataFrame) -> Finding:
    """Compares each of a context's versions with the next, and each of a phone's with the next."""
    faults = []
    for key, whose in (("holding", "one context"), ("device", "one phone")):
        ordered = rows.sort(key, "at_s", maintain_order=True)
        gaps = ordered["version"].diff().abs().filter(ordered[key].diff() == 0)
        gaps = gaps.filter(gaps > 0)
        if (close := int((gaps < _CLOSE).sum())) >= 3 + len(gaps) / 20:
            faults.append(f"{close} of {len(gaps)} versions of {whose} are close to the one before")
    return listed(faults)


def _exact_counts(counts: pl.Series) -> Finding:
    """A count is the same all along a commute, so only a few values far apart may be in use."""
    values = counts.drop_nulls().unique().sort().to_numpy()
    near = np.flatnonzero(values[1:] < _COUNT_RATIO * values[:-1])
    return listed(
        [f"counts of {values[n]:.0f} and {values[n + 1]:.0f} are both shown" for n in near]
    )


def _telling_figures(rows: pl.DataFrame, figures: list[str]) -> Finding:
    """A figure whose rare values recur in two zones of one phone's commute."""
    drawn = rows.sample(fraction=1, shuffle=True, seed=0)
    drawn = drawn.unique(["commute", "zone"], keep="first", maintain_order=True)
    drawn = drawn.sort("commute", maintain_order=True)
    is_pair = drawn["commute"].diff() == 0
    if drawn["device"].filter(is_pair).n_unique() < _ENOUGH_PHONES:
        return listed([])
    faults = []
    for name in (name for name in figures if not drawn[name].has_nulls()):
        value = pl.col(name)
        links = (value == value.shift()) & (pl.len().over(value) <= _RARE * pl.len())
        if (rate := drawn.select(links.filter(is_pair).mean()).item()) >= _OFTEN:
            faults.append(f"a rare {name} recurs in {rate:.0%} of the pairs of a commute's zones")
    return listed(faults)
