import json
import re
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

import numpy as np
import pytest

from bench.compare import SEED, measure
from bench.rivals.designs import missing
from bench.rivals.floor import floor_ms
from bench.rivals.results import Result, highest_rate, read_results, store
from bench.rivals.scoring import after_ramp
from bench.rivals.sweep import RATES, sweep
from bench.rivals.worlds import make_world
from hivewise.lab.run.ports import reserve_ports


def rung(design, rate, good):
    return Result(1, design, "rush-hour", rate, 1000, 30, 1, 2, good, good, 90, 200, 1, 9, 0.5, 2)


def report_in(folder):
    return json.loads((folder / "run" / "report.json").read_text())


def test_a_rerun_replaces_only_its_own_result(tmp_path):
    path = tmp_path / "results.jsonl"
    for result in rung("a", 100, 0.5), rung("b", 100, 0.6), rung("a", 100, 0.7):
        store(result, path)
    assert [(r.design, r.good) for r in read_results(path)] == [("a", 0.7), ("b", 0.6)]


def test_a_rate_counts_only_if_every_lower_one_held():
    assert highest_rate([rung("a", 3, 0.99), rung("a", 1, 0.95), rung("a", 2, 0.94)]) == 1
    assert highest_rate([rung("a", 1, 0.9)]) is None


def test_the_floor_is_two_crossings_of_a_phones_link():
    mean_ms = 2 * (10 + 10 * 1.197 + 2)  # a log-normal's mean is exp(0.6² / 2) of its median
    p50_ms, p99_ms = floor_ms(20_000)
    assert 2 * 22 < p50_ms < mean_ms < p99_ms


@pytest.mark.real_clock
@pytest.mark.long
@pytest.mark.parametrize("design", ["kademlia-k3", "nats"])
def test_a_rival_finds_experts_on_real_processes(tmp_path, design, witness):
    """With 5 boxes, most questions need another box's entries, and with 3 replicas a look-up."""
    if needed := missing(design):
        pytest.skip(f"needs {needed}")
    args = Namespace(devices=12, fog=5, seed=SEED, fog_capacity=900, simulate=None)
    result, report = measure(design, "rush-hour", 50, 3, args, tmp_path), report_in(tmp_path)
    assert report["good_share"] + witness.excused(report) > 0.9
    assert result.good == pytest.approx(report["fleet_share"], abs=1e-5)


@pytest.mark.real_clock
@pytest.mark.long
def test_a_sweep_stores_its_results_and_names_the_highest_rate(tmp_path):
    results = tmp_path / "results.jsonl"
    command = [sys.executable, "-m", "bench.compare", "--sweep", "textbook", "--simulate", "1"]
    command += ["--fog-capacity", "900", "--devices", "12", "--fog", "5", "--rates", "50"]
    command += ["--seconds", "3", "--results", str(results)]
    said = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    [result] = read_results(results)
    assert result.good > 0.9
    assert result.fog_capacity == 900
    assert said.splitlines()[-1].startswith("textbook holds 95% up to ")


def test_the_declared_capacity_applies_to_fog_boxes_alone():
    args = Namespace(devices=8, fog=2, seed=1, fog_capacity=0)
    usual = make_world("rush-hour", 10, 1, args).devices
    args.fog_capacity = 25_000
    declared = make_world("rush-hour", 10, 1, args).devices
    assert [d.capacity for d in declared] == [25_000] * 2 + [d.capacity for d in usual[2:]]


@pytest.mark.parametrize("limit", RATES[:-1])
def test_a_sweep_finds_the_last_rate_that_holds_in_five_runs(limit):
    tried = []
    verdict = sweep(
        list(RATES), lambda rate: tried.append(rate) or (0.95 if rate <= limit else 0.94)
    )
    assert verdict == f"holds 95% up to {limit} q/s, and fails at {RATES[RATES.index(limit) + 1]}"
    assert len(tried) <= 5


def test_a_sweep_says_when_it_ran_out_of_time():
    verdict = sweep([1, 2, 3], {2: 1.0}.get)
    assert verdict == "holds 95% up to 2 q/s, and failed at no rate tried (time ran out first)"


def test_a_ramp_climbs_to_the_whole_rate_and_most_boxes_die_at_its_end():
    args = Namespace(devices=20, fog=5, seed=1, fog_capacity=0)
    world = make_world("boxes-lost", 1000, 15, args)
    counts, _ = np.histogram(world.questions.at_s, [0, 5, 10, 15])
    assert list(counts) == pytest.approx([1250, 3750, 5000], rel=0.1)
    [(at_s, action, dead)] = world.events
    assert (at_s, action, len(set(dead))) == (10, "kill", 3)


@pytest.mark.real_clock
@pytest.mark.long
def test_designs_take_turns_over_two_machines(tmp_path, witness):
    if needed := missing("nats"):
        pytest.skip(f"needs {needed}")
    command = [sys.executable, "-m", "bench.spread", "--hosts", "127.0.0.1,127.0.0.1"]
    command += ["--devices", "12", "--fog", "5", "--seconds", "13", "--prepare-s", "5"]
    command += ["--settle-s", "12", "nats:ramp:50", "nats:centre-lost:50"]
    with reserve_ports(99) as ports:
        first = next(port for port in ports if set(ports) >= set(range(port, port + 20)))
        machines = [
            subprocess.Popen(
                [*command, f"--port={first}", f"--machine={n}", f"--work={tmp_path / str(n)}"],
                cwd=Path(__file__).parents[2],
                stdout=subprocess.PIPE,
                text=True,
            )
            for n in range(2)
        ]
        said = [machine.communicate()[0] for machine in machines]
    spared, lost = (report_in(tmp_path / f"{n}/made-{n}") for n in range(2))
    printed = [float(re.search(r"second 10: ([\d.]+)%", text)[1]) / 100 for text in said]
    assert printed == pytest.approx([after_ramp(spared), after_ramp(lost)], abs=1e-4)
    assert printed[0] + witness.excused(spared, slice(10, None)) > 0.9 and printed[1] < 0.5
