"""Puts devices' names in place of the aliases in a run's replies, once the run is over."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

import numpy as np
import polars as pl

from hivewise.lab.names import Names
from hivewise.lab.world import World

_SHOWN = {"name": pl.String, "zone": pl.Int64, "device": pl.String}


class Resolver:
    """Trying every key in every zone would take hours in a large city, so it starts from hints."""

    def __init__(self, world: World, names: Names) -> None:
        self._world, self._names = world, names
        self._devices = pl.Series([device.name for device in world.devices])
        self._segments = pl.Series(list(world.city.zone_of), dtype=pl.Int64)
        self._zones = pl.Series(list(world.city.zone_of.values()), dtype=pl.Int64)
        self._served: dict[str, int] = {}
        self._hints = defaultdict[int, list[pl.Series]](list)
        self._untried: dict[int, Iterator[str]] = {}
        self._shown = [pl.DataFrame(schema=_SHOWN)]

    def expect(self, seen: pl.DataFrame, load: pl.DataFrame | None = None) -> None:
        """A phone appears at the segments where it was `seen`, or as a relay, which serves many."""
        zones = seen.select("device", self._zone_of(seen["segment"])).drop_nulls()
        zones = zones.unique(maintain_order=True)  # so that the same records take the same work
        for (zone,), its in zones.partition_by("zone", as_dict=True).items():
            self._hints[zone].append(its["device"])
        if load is not None:
            served = load.group_by("device").agg(pl.col("served").sum())
            self._served |= dict(served.sort("device").iter_rows())

    def _candidates(self, zone: int, likely: list[str]) -> Iterator[str]:
        """Each device is tried once for a zone, the likeliest first."""
        if zone not in self._untried:
            self._untried[zone] = chain(*self._hints[zone], likely, self._names.keys)
        return self._untried[zone]

    def resolve(self, replies: pl.DataFrame) -> pl.DataFrame:
        """An alias that nobody has is left, for the checker to find."""
        asked = self._world.questions[replies["question"].cast(pl.Int64).to_numpy()]
        named = replies.select(
            name=pl.concat_str(
                pl.col("^(path|node|vouched_by|nearby_node)$"), separator=" ", ignore_nulls=True
            ),
            zone=self._zone_of(pl.Series(asked.segment)),
            asker=self._devices.gather(asked.device.astype(np.int64)),
        )
        each = (
            named.lazy()
            .with_columns(pl.col("name").str.split(" "))
            .explode("name")
            .filter(pl.col("name") != pl.col("asker"), pl.col("name") != "")
        )
        shown = each.select("name", "zone").unique().collect(engine="streaming")
        likely = sorted(self._served, key=self._served.__getitem__, reverse=True)
        for name, zone in shown.iter_rows():
            self._names.resolve(name, zone, self._candidates(zone, likely))
        # Only now, since an alias that was made for one zone may first have been met in another.
        devices = [self._names.resolve(name, zone, ()) for name, zone in shown.iter_rows()]
        shown = shown.with_columns(device=pl.Series(devices, dtype=pl.String))
        self._shown.append(shown)
        aliases = shown.filter(pl.col("name") != pl.col("device")).unique("name")
        if aliases.is_empty():
            return replies
        old, new = aliases["name"], aliases["device"]
        path = pl.col("path").str.split(" ").list.eval(pl.element().replace(old, new))
        return replies.with_columns(
            path.list.join(" "), pl.col("^(node|vouched_by|nearby_node)$").replace(old, new)
        )

    def device(self, name: str, zone: int) -> str:
        return self._names.resolve(name, zone, self._candidates(zone, []))

    def shown(self) -> pl.DataFrame:
        """Each name that an app was shown for a device other than its own, and in which zones."""
        return pl.concat(self._shown).unique().sort("device", "zone", "name")

    def _zone_of(self, segments: pl.Series) -> pl.Series:
        return segments.replace_strict(self._segments, self._zones, default=None).alias("zone")
