"""The review file: what a build did with each road that changed, and the operator's last word."""

import csv
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Final

from hivewise.files.numbers import integer
from hivewise.files.table import FileError, read_table
from hivewise.model.carrying import ROUNDING_M, apart_m
from hivewise.model.citymap import CityMap, Segment, unproject
from hivewise.model.comparing import Comparison

_NONE: Final = "none"
_VERDICTS: Final = (
    "doubt",
    "closed",
    "split",
    "joined",
    "resized",
    "modes",
    "redrawn",
    "reopened",
    "added",
)


def write_review(
    path: Path, old: CityMap, source: CityMap, found: Comparison, decided: Mapping[int, int | None]
) -> Counter[str]:
    """Returns how many rows have each verdict."""
    rows = sorted(_rows(old, source, found, decided), key=lambda row: _VERDICTS.index(row[0]))
    renaming = old.revisions[-1].renaming
    with path.open("w", newline="", encoding="utf-8") as file:
        writer, place = csv.writer(file), ("lon", "lat") if source.geographic else ("x", "y")
        writer.writerow(["verdict", "old_id", "new_ids", "same_as", *place, "length_m", "key"])
        for verdict, road, others in rows:
            id, old_id, same_as, key = road.segment, "", "", ""
            if verdict != "added":
                old_id = str(renaming.own.get(id, id) if renaming else id)
                same_as, key = str(decided.get(id, "")).lower(), f"{_stem(old, source)}{id}"
                road = found.carry(road) if found.carry else road
            x, y = unproject(road.x, road.y) if source.geographic else (road.x, road.y)
            at = (round(x, 6), round(y, 6)) if found.carry or not key else ("", "")
            new_ids = " ".join(map(str, others))
            writer.writerow([verdict, old_id, new_ids, same_as, *at, road.length_m, key])
    return Counter(verdict for verdict, _, _ in rows)


def _rows(
    old: CityMap, source: CityMap, found: Comparison, decided: Mapping[int, int | None]
) -> Iterator[tuple[str, Segment, list[int]]]:
    inherited = Counter(heir.segment for heirs in found.successors.values() for heir in heirs)
    for id, road in old.segments.items():
        if id in found.kept:
            now = source.segments[found.kept[id]]
            moved_m = apart_m(source, found.carry(road), now) if found.carry else 0
            if road.modes != now.modes:
                yield "modes", road, [now.segment]
            elif id in decided or max(moved_m, abs(road.length_m - now.length_m)) > ROUNDING_M:
                yield "redrawn", road, [now.segment]
        elif heirs := found.successors.get(id):
            whole = "joined" if inherited[heirs[0].segment] > 1 else "resized"
            yield "split" if len(heirs) > 1 else whole, road, [heir.segment for heir in heirs]
        else:
            yield "doubt" if id in found.doubts else "closed", road, [*found.doubts.get(id, ())]
    for id in old.retired.keys() & found.kept.keys():
        yield "reopened", old.retired[id].road, [found.kept[id]]
    for id in old.retired.keys() & found.doubts.keys():
        yield "doubt", old.retired[id].road, [*found.doubts[id]]
    known = {*found.kept.values(), *inherited}
    yield from (("added", road, [id]) for id, road in source.segments.items() if id not in known)


def read_review(path: Path, old: CityMap, source: CityMap) -> dict[int, int | None]:
    """The source's id for each road that the operator has settled, or None. Raises `FileError`."""
    decided: dict[int, int | None] = {}
    given: dict[int, int] = {}
    for line, (same_as, key) in _decisions(path):
        try:
            id, now = _decision(same_as, key, old, source)
            if decided.setdefault(id, now) != now:
                raise ValueError("an earlier line says otherwise of this road")
            if now is not None and given.setdefault(now, id) != id:
                raise ValueError(f"an earlier line gives {now} to another road")
        except ValueError as error:
            raise FileError(path, line, str(error)) from None
    return decided


def is_edited(path: Path) -> bool:
    return path.exists() and any(_decisions(path))


def _decisions(path: Path) -> Iterator[tuple[int, list[str]]]:
    return (row for row in read_table(path, ("same_as", "key"), measures=()) if row[1][0])


def _decision(same_as: str, key: str, old: CityMap, source: CityMap) -> tuple[int, int | None]:
    if not key:
        raise ValueError("fill in same_as on the old road's line, which has a key")
    if not key.startswith(stem := _stem(old, source)):
        raise ValueError("this review is of other maps, whose ids may mean other roads")
    id = integer(key.removeprefix(stem), "key")
    if id not in old.segments and id not in old.retired:
        raise ValueError("the key has been changed")
    now = None if same_as.lower() == _NONE else integer(same_as, "same_as")
    if now is not None and now not in source.segments:
        raise ValueError(f"same_as {now} is no segment of the new map")
    return id, now


def _stem(old: CityMap, source: CityMap) -> str:
    """Ties a line to these two maps. As text, a long id also survives a spreadsheet."""
    return f"k{old.digest}/{source.digest}/"
