"""A simulated run is a complete run, and its seed decides all of it."""

import os
import subprocess
import sys

import pytest

from hivewise.lab import merge as merging
from hivewise.lab.check import check_run
from hivewise.lab.names import Names
from hivewise.lab.sim import city as cities
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.cast import sleepers
from hivewise.lab.world.generate import generate

SIMULATE = """
import sys
from pathlib import Path
from hivewise.lab.sim.simulate import simulate
simulate(Path(sys.argv[1]), Path(sys.argv[2]), seed=7, processes=int(sys.argv[3]))
"""


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    folder = tmp_path_factory.mktemp("world")
    write_world(generate("blackout", devices=30, rate=40, seconds=20, fog=5, segments=200), folder)
    return folder


@pytest.fixture(scope="module")
def run(world, tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    simulate(world, folder, seed=7)
    return folder


def rows(run):
    records = (path for path in run.iterdir() if path.name not in ("report.json", "misses.csv"))
    return {path.name: sorted(path.read_text().splitlines()) for path in records}


def test_the_checker_finds_every_record_and_no_broken_promise(run):
    report = check_run(run)
    assert report["answered"] > 0 and report["unchecked"] == []
    assert not any(report["violations"].values())


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("processes", [1, 2])
@pytest.mark.long
def test_a_seed_gives_the_same_run_with_any_hash_seed_and_processes(
    world, run, processes, tmp_path
):
    command = [sys.executable, "-c", SIMULATE, world, tmp_path, str(processes)]
    subprocess.run(command, check=True, env=os.environ | {"PYTHONHASHSEED": str(processes)})
    assert rows(tmp_path) == rows(run)


@pytest.mark.long
def test_another_seed_gives_another_run(world, run, tmp_path):
    simulate(world, tmp_path, seed=8)
    assert rows(tmp_path)["replies.csv"] != rows(run)["replies.csv"]


def test_a_failure_in_one_shard_stops_them_all_and_is_reported(world, tmp_path):
    def script(city):
        if city.seeds[0] in city.disks:
            city.at(0.5, lambda: 1 / 0)

    with pytest.raises(RuntimeError, match="ZeroDivisionError"):
        simulate(world, tmp_path, processes=2, script=script)


def test_an_earlier_run_is_never_overwritten(world, run):
    with pytest.raises(ValueError, match="not empty"):
        simulate(world, run)


@pytest.mark.long
def test_records_and_history_may_be_taken_in_slices_of_any_size(world, run, tmp_path, monkeypatch):
    whole = check_run(run)
    monkeypatch.setattr("hivewise.lab.merge.BATCH_BYTES", 50_000)
    monkeypatch.setattr("hivewise.lab.sim.city._CHUNK_ROWS", 777)
    monkeypatch.setattr("hivewise.lab.check.observed._SLICE_ROWS", 777)
    monkeypatch.setattr("hivewise.lab.check.lookup._LONG", 1)
    simulate(world, tmp_path, seed=7)
    assert rows(tmp_path) == rows(run)
    assert check_run(tmp_path) == whole


@pytest.mark.long
def test_a_large_citys_phones_join_through_any_box_and_its_sleepers_are_frozen(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(cities, "LARGE_CITY", 8)
    world = generate("metropolis", devices=40, rate=20, seconds=5, fog=10, segments=200)
    write_world(world, tmp_path / "world")

    def at_first(city):
        phones = [device for device in city.disks if device.kind == "phone"]
        seeds = {seed for phone in phones for seed in phone.settings.seeds}
        frozen = {phone.name for phone in phones if phone.state == "paused"}
        return len(seeds), frozen, [phone.started_at for phone in phones]

    [(seeds, frozen, starts_s)] = simulate(tmp_path / "world", tmp_path / "run", script=at_first)
    assert seeds == 10 and frozen == sleepers(world.events) and len(frozen) > 20
    assert min(starts_s) > 2 and max(starts_s) - min(starts_s) > 15
    report = check_run(tmp_path / "run")
    assert report["from_stopped_share"] > 0 and not any(report["violations"].values())


@pytest.mark.long
def test_merging_in_many_batches_tries_no_more_aliases_than_in_one(tmp_path, monkeypatch):
    world = generate("rush-hour", devices=40, rate=100, seconds=2, fog=3, segments=2000)
    write_world(world, tmp_path / "world")
    tried, expect = [], Names.expect

    def counted(names, name, zone):
        tried[-1] += 1
        expect(names, name, zone)

    monkeypatch.setattr(Names, "expect", counted)
    for size in merging.BATCH_BYTES, 1:
        monkeypatch.setattr(merging, "BATCH_BYTES", size)
        tried.append(0)
        simulate(tmp_path / "world", tmp_path / str(size))
    assert 0 < tried[1] <= tried[0]
