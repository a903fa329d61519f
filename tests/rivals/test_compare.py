import subprocess
import sys
from pathlib import Path

from bench.plots import draw_all
from bench.rivals.floor import floor_ms
from bench.rivals.results import RESULTS, Result, highest_rate, read_results, store


def rung(design, rate, good):
    return Result(1, design, "rush-hour", rate, 1000, 30, 1, 2, good, good, 90, 200, 1, 9, 0.5, 2)


def test_a_rerun_replaces_only_its_own_result(tmp_path):
    path = tmp_path / "results.jsonl"
    for result in rung("a", 100, 0.5), rung("b", 100, 0.6), rung("a", 100, 0.7):
        store(result, path)
    assert [(r.design, r.good) for r in read_results(path)] == [("a", 0.7), ("b", 0.6)]


def test_a_rate_counts_only_if_every_lower_one_held():
    assert highest_rate([rung("a", 3, 0.99), rung("a", 1, 0.95), rung("a", 2, 0.94)]) == 1
    assert highest_rate([rung("a", 1, 0.9)]) is None


def test_the_floor_is_four_crossings_of_a_phones_link():
    mean_ms = 4 * (10 + 10 * 1.197 + 2)  # a log-normal's mean is exp(0.6² / 2) of its median
    p50_ms, p99_ms = floor_ms(20_000)
    assert 4 * 22 < p50_ms < mean_ms < p99_ms


def test_the_kademlia_rival_finds_experts_on_real_processes(tmp_path):
    """With 5 boxes and 3 replicas, some look-ups must cross the DHT."""
    results = tmp_path / "results.jsonl"
    command = [sys.executable, "-m", "bench.compare", "--designs", "kademlia-k3"]
    command += ["--scenarios", "rush-hour", "--devices", "12", "--fog", "5", "--rates", "50"]
    command += ["--seconds", "3", "--results", str(results)]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    [result] = read_results(results)
    assert result.good > 0.8


def test_the_plots_are_drawn_from_the_stored_results(tmp_path):
    draw_all(read_results(RESULTS), tmp_path)
    assert len([png for png in tmp_path.glob("*.png") if png.stat().st_size > 10_000]) == 5
