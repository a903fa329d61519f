"""Cuts the records of a world in parts by zone, so that no machine need hold them all.

A question is judged by the offers for its context and by the visits of its query. So a *slice* of
the zones, with all that every machine recorded about them, is a run in itself. There are as many
slices as machines. A node records only the id of a visit, and a route's ids count up through
all its zones, so each slice picks its own visits from everyone's.
"""

import gc
import shutil
from collections import ChainMap
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import fields
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import getrandbits
from typing import Any, Final

import msgspec
import numpy as np
import polars as pl

from hivewise.api.questions import DEADLINE_MS
from hivewise.files.maps import read_map
from hivewise.lab.check import check_slice
from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.names import Names
from hivewise.lab.records import NodeRow, Outage, RunInfo, RunLog
from hivewise.lab.resolving import Resolver
from hivewise.lab.run.gather import losses, write_run
from hivewise.lab.run.lives import added, read_life
from hivewise.lab.run.packed.journal import JOURNAL_SUFFIX
from hivewise.lab.run.plan import Plan
from hivewise.lab.world import Device, Ints, Observations, Questions, World, leases_s
from hivewise.lab.world.parts import Part, Recipe
from hivewise.model.citymap import CityMap

_NUMBER_BITS: Final = 32
_MACHINE_FILE: Final = "machine.json"
_REPLY: Final = ["question", "replied_s"]
_FOR_ALL: Final = ("events", "stalls", "keepers", "link_changes")
_OF_DEVICES: Final = ("snapshots.jsonl", "load.csv", "cores.csv")
"""These are not about any zone. Each machine's go to the slice of its own number."""


class _Machine(msgspec.Struct):
    index: int
    infos: list[RunInfo]
    """Of each of its processes."""


def question_numbers(part: Part, rows: Ints) -> Ints:
    """Unique over all parts. In an ordinary world, the rows themselves."""
    return rows + part.index * ((1 << _NUMBER_BITS) // (part.recipe.parts if part.recipe else 1))


def query_id(number: int) -> int:
    """Of a question, or of a route's first leg."""
    return getrandbits(63 - _NUMBER_BITS) << _NUMBER_BITS | number


def _slice_of_zone(city: CityMap, slices: int) -> dict[int, int]:
    return {zone: rank % slices for rank, zone in enumerate(city.zones)}


def _slice_of(city: CityMap, slices: int) -> dict[int, int]:
    turn = _slice_of_zone(city, slices)
    return {segment: turn[zone] for segment, zone in city.zone_of.items()}


def note_part(part: Part, out: Path) -> None:
    """Keeps what the judges need of a part that exists nowhere else."""
    if part.recipe is None:
        return
    devices, questions = part.world.devices, part.world.questions
    listed = pl.DataFrame(devices, Device._fields, orient="row").with_columns(number=part.numbers)
    listed.write_parquet(out / "devices.parquet")
    columns = {column.name: getattr(questions, column.name) for column in fields(Questions)}
    columns["device"] = part.numbers[questions.device].astype(np.int32)
    columns["question"] = question_numbers(part, np.arange(len(questions)))
    pl.DataFrame(columns).write_parquet(out / "questions.parquet")


def cut(world_dir: Path, recipe: Recipe, plan: Plan, machine: int, out: Path) -> None:
    """Writes a folder `slice-K` for each slice, beside the machine's journals."""
    merged, processes = out / "merged", plan.processes_of(machine)
    shutil.rmtree(merged, ignore_errors=True)
    with ProcessPoolExecutor(len(processes), get_context("spawn")) as pool:
        work = pool.map(partial(_merge_journal, world_dir, recipe, plan, out), processes)
        infos, keys_of = zip(*work, strict=True)

    city = read_map(world_dir / "segments.csv")
    by_zone = pl.col("zone").cast(pl.Int64).replace_strict(_slice_of_zone(city, plan.machines))
    by_segment = pl.col("segment").cast(pl.Int64).replace_strict(_slice_of(city, plan.machines))
    questions = pl.read_parquet(out / "questions.parquet").with_columns(slice=by_segment)
    number = pl.col("question").cast(pl.Int64)
    by_question = number.replace_strict(questions["question"], questions["slice"])
    folders = [out / f"slice-{index}" for index in range(plan.machines)]
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()

    def deal(name: str, rows: pl.DataFrame, by: pl.Expr) -> None:
        groups = rows.with_columns(slice=by).partition_by("slice", include_key=False, as_dict=True)
        for index, folder in enumerate(folders):
            groups.get((index,), rows.clear()).write_parquet(folder / f"{name}.parquet")

    def scan(name: str) -> pl.LazyFrame:
        files = [merged / str(process) / f"{name}.csv" for process in processes]
        return pl.scan_csv(files, infer_schema=False, glob=False)

    def read(name: str) -> pl.DataFrame:
        return scan(name).collect()

    deal("questions", questions, by_segment)
    deal("offers", read("offers"), by_segment)
    deal("receipts", read("receipts"), by_zone)
    deal("replies", read("replies"), by_question)
    paths = scan("replies").select(*_REPLY, "id", "path")
    deal("nearby", scan("nearby").join(paths, on=_REPLY).collect(), by_question)
    askers = questions.select("slice", number="device")
    devices = pl.read_parquet(out / "devices.parquet")
    askers = askers.unique().join(devices.select("number", device="name"), on="number")
    deal("apps", read("apps").join(askers.drop("number"), on="device"), pl.col("slice"))
    keys = pl.Series(list(map(ChainMap(*keys_of).__getitem__, devices["name"])))
    for_all = {name: read(name) for name in _FOR_ALL} | {"devices": devices.with_columns(keys=keys)}
    for_all["visits"] = scan("visits").cast({"id": pl.Int64}).collect()
    for name, rows in for_all.items():
        rows.write_parquet(merged / f"{name}.parquet")
        for folder in folders:
            (folder / f"{name}.parquet").hardlink_to(merged / f"{name}.parquet")
    for name in ("load", "cores"):
        read(name).write_csv(folders[machine] / f"{name}.csv")
    snapshots = (merged / str(process) / "snapshots.jsonl" for process in processes)
    (folders[machine] / "snapshots.jsonl").write_bytes(b"".join(map(Path.read_bytes, snapshots)))
    for folder in folders:  # last: it says that the folder is whole
        (folder / _MACHINE_FILE).write_bytes(msgspec.json.encode(_Machine(machine, list(infos))))
    shutil.rmtree(merged)


def _merge_journal(
    world_dir: Path, recipe: Recipe, plan: Plan, out: Path, process: int
) -> tuple[RunInfo, dict[str, list[bytes]]]:
    """Makes a run of one process's records. Returns its settings and its devices' alias keys."""
    gc.disable()
    life = read_life(out / f"{process}{JOURNAL_SUFFIX}", plan.processes)
    end_s = max(recipe.seconds + DEADLINE_MS / 1000, life.pulse.alive_s)
    outages, kills = losses([life], {process: list(life.tapes)}, [], recipe.seconds, end_s)
    info = plan.info(world_dir, end_s, outages, {})
    write_run([life], info, kills, out / "merged" / str(process))
    return info, life.names.keys


def judge(
    world_dir: Path, plan: Plan, parts: Sequence[Path], index: int, out: Path
) -> list[Outage]:
    """Scores one slice into `out`, from every machine's folder for it among the `parts`."""
    run = out / f"slice-{index}"
    gc.disable()  # it would walk a city's millions of names and events again and again
    try:
        world, lost = _join(world_dir, plan, parts, index, run)
        check_slice(run, world, index, plan.machines, out)
    finally:
        gc.enable()
    shutil.rmtree(run)
    return lost


def _join(
    world_dir: Path, plan: Plan, parts: Sequence[Path], index: int, run: Path
) -> tuple[World, list[Outage]]:
    """Makes a run of the slice."""
    plan.processes_of(index)
    found = (file for part in parts for file in part.rglob(f"slice-{index}/{_MACHINE_FILE}"))
    read = {file.parent: msgspec.json.decode(file.read_bytes(), type=_Machine) for file in found}
    folders = {machine.index: folder for folder, machine in read.items()}
    if missing := [machine for machine in range(plan.machines) if machine not in folders]:
        raise ClusterError(f"the folder slice-{index} of machine {missing[0]} is missing")
    infos = [info for machine in range(plan.machines) for info in read[folders[machine]].infos]
    if len({info.extra["zero_unix_s"] for info in infos}) > 1:
        raise ClusterError("these parts are not all of one run")

    def scan(name: str) -> pl.LazyFrame:
        files = (folder / f"{name}.parquet" for folder in folders.values())
        return pl.concat([pl.scan_parquet(file, glob=False) for file in files])

    def table(name: str) -> pl.DataFrame:
        return scan(name).collect()

    def among(rows: pl.LazyFrame, keys: pl.DataFrame) -> pl.DataFrame:
        found = rows.join(keys.unique().lazy(), keys.columns, maintain_order="left")
        return found.collect(engine="streaming")

    devices, questions = table("devices").sort("number"), table("questions").sort("question")
    world = _world_of(read_map(world_dir / "segments.csv"), devices, questions)
    end_s = max(info.end_s or 0 for info in infos)
    lost = [outage for info in infos for outage in info.outages]
    with closing(RunLog(run)) as log:
        log.info(plan.info(world_dir, end_s, lost, added([info.extra for info in infos])))
        leases = zip(world.devices, leases_s(world.devices, plan.deposit_s), strict=True)
        log.nodes(NodeRow(device.name, device.kind, deposit_s=s) for device, s in leases)
    for name in _OF_DEVICES:
        shutil.copy(folders[index] / name, run)
    for name in ("apps", "stalls", "events", "receipts", "keepers"):
        table(name).write_csv(run / f"{name}.csv")
    number = pl.col("id") % (1 << _NUMBER_BITS)
    offers = table("offers")
    visits = among(scan("visits").with_columns(question=number), questions.select("question"))
    met = visits.join(visits.select("id", peer="device"), on="id").select("device", "peer")
    among(scan("link_changes"), met).write_csv(run / "link_changes.csv")
    offers.write_csv(run / "offers.csv")
    visits.write_csv(run / "visits.csv")
    resolver = Resolver(world, Names(dict(devices.select("name", "keys").iter_rows())))
    for seen in (visits.join(questions.select("question", "segment"), on="question"), offers):
        resolver.expect(seen.select("device", pl.col("segment").cast(pl.Int64)))
    del offers, visits
    for name in ("replies", "nearby"):
        said = table(name)
        rows = np.searchsorted(questions["question"], said["question"].cast(pl.Int64))
        resolver.resolve(said.with_columns(question=rows)).write_csv(run / f"{name}.csv")
    return world, lost


def _world_of(city: CityMap, devices: pl.DataFrame, questions: pl.DataFrame) -> World:
    asked: list[Any] = [questions[column.name].to_numpy() for column in fields(Questions)]
    # With no observations, a world's today is the Monday that the generator's always is.
    empty: list[Any] = [*(each[:0] for each in asked[:4]), np.empty(0, "M8[s]"), np.empty(0)]
    listed = list(map(Device._make, devices.select(Device._fields).iter_rows()))
    return World(list(city.segments.values()), listed, Observations(*empty), Questions(*asked))
