"""The queue behind `make check` leaves out no test, hides no failure and starves no real node."""

from collections import Counter

import pytest

from bench.gate import faults
from bench.gate.__main__ import jobs_of, work
from bench.gate.batches import Case, Pytest
from bench.gate.jobs import Job, next_job

MARKS = [], ["long"], ["source"], ["real_clock"], ["long", "source", "real_clock"]
CASES = [Case(f"tests/test_{n // 7}.py::t{n}", MARKS[n % 5], n % 3 == 0) for n in range(500)]


@pytest.mark.parametrize("cores", [1, 2, 32])
def test_each_test_is_in_one_batch_of_its_kind_and_build(cores):
    jobs = jobs_of(["quick", "long"], CASES, cores)
    assert sorted(
        (test, job.kind == "real", job.env["HIVEWISE_BUILD"] == "source")
        for job in jobs
        for test in job.only
    ) == sorted((case.id, "real_clock" in case.marks, "source" in case.marks) for case in CASES)


def test_every_seed_of_every_range_is_played_once():
    def seeds(jobs):
        return Counter(
            (int(first) + n, " ".join(options[:-2]))
            for _, first, count, *options in (job.words for job in jobs)
            for n in range(int(count))
        )

    ranges = faults.SCHEDULES
    every = Counter((first + n, how) for first, count, how in ranges for n in range(count))
    assert seeds(faults.schedules()) == every
    assert seeds(faults.schedules(faults.FOR_A_MERGE)) == {(20000 + n, ""): 1 for n in range(100)}


@pytest.mark.parametrize(
    ("cores", "real", "started"),
    [
        (32, 99, {"real": 12, "simulated": 8}),
        (32, 1, {"real": 1, "simulated": 16}),
        (32, 0, {"install": 1, "simulated": 31}),
        (2, 99, {"real": 3}),
        (2, 1, {"real": 1}),
    ],
)
def test_jobs_on_the_real_clock_go_first_and_have_room(cores, real, started):
    waiting = [Job([f"s{n}"], "simulated", n) for n in range(99)] + [Job(["i"], "install")]
    waiting += [Job([f"r{n}"], "real", n) for n in range(real)]
    running = []
    while job := next_job(waiting, running, cores):
        waiting.remove(job)
        running.append(job)
    assert Counter(job.kind for job in running) == started
    for job in running:
        assert all(other.expected_s < job.expected_s for other in waiting if other.kind == job.kind)


@pytest.mark.long
def test_it_goes_on_after_failures_and_names_each(tmp_path):
    (file := tmp_path / "test_some.py").write_text(
        "import os\ndef test_good(): pass\ndef test_bad(): assert 0\ndef test_dies(): os._exit(0)\n"
    )
    (tmp_path / "pytest.ini").touch()

    def batch(name):
        only = [f"test_some.py::test_{name}"]
        return Pytest(["pytest", str(file)], env={"HIVEWISE_BUILD": "source"}, only=only)

    jobs = [Job(["no_such_module"]), *map(batch, ["bad", "dies", "gone", "good"])]
    missing, bad, dies, gone = work(jobs, 1, tmp_path / "scratch", measured := {})
    assert missing == "python -m no_such_module"
    assert bad == "HIVEWISE_BUILD=source python -m pytest test_some.py::test_bad"
    assert "it ended with code 0" in dies and "left out 1" in gone
    assert "test_some.py::test_good" in measured


def test_a_schedule_that_went_otherwise_is_named_by_its_seed():
    said = "1 went otherwise\n22003 --most-boxes 40 --sleep: expected [], got ['late_ready']\n"
    [again] = faults.schedules()[0].failures_in(said)
    assert again.startswith("python -m bench.schedules 22003 --most-boxes 40 --sleep  ")
