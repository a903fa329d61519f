"""Gates the three failures that routing by confidence is prone to, in the simulator.

    python -m bench.failures meltdown stale herding [--seeds 1 2 3] [--jobs 2]

Each has a world that Hivewise must come through, and a control: the same world with the remedy
taken out, which must fail. It prints a line for each run, and exits with 1 if any went otherwise.
"""

import argparse
import sys
from typing import Any, Final, NamedTuple

from bench.ablations import SEED, Run, measure_all


class Gate(NamedTuple):
    run: Run
    least: dict[str, float]
    most: dict[str, float]
    is_control: bool = False

    def misses(self, figures: dict[str, Any]) -> list[str]:
        low = [name for name, bar in self.least.items() if figures[name] < bar]
        return low + [name for name, bar in self.most.items() if figures[name] > bar]


def _with_control(run: Run, control: str, least: dict, most: dict) -> list[Gate]:
    """A control must miss the good share, and not some other bar. Half of the time shows that."""
    short = run._replace(variant=control, seconds=run.seconds // 2)
    failing = Gate(short, {"good": least["good"]}, {}, True)
    return [Gate(run, least, most), failing]


_HOT: Final = Run("hot-road", 1000, 12, "shipped", boxes=60)
GATES: Final = {
    "meltdown": _with_control(
        Run("skewed", 500, 20, "shipped"),
        "no-handover+no-shortcuts+no-load+no-copies",
        {"good": 0.999, "top1_links": 0.3},
        {"fullest": 1.0},
    ),
    "stale": _with_control(
        Run("storm", 200, 45, "shipped", 200),
        "stale-summaries",
        {"good": 0.999, "worst_5s": 0.995},
        {},
    ),
    "herding": [
        *_with_control(_HOT, "no-load+no-copies", {"good": 0.99}, {}),
        Gate(_HOT._replace(variant="no-volunteers"), {"good": 0.95}, {}),
    ],
}


def verdict(gate: Gate, figures: dict[str, Any]) -> str:
    """Empty if the run went as it must. A loop is a broken promise."""
    if gate.is_control:
        return "" if gate.misses(figures) else "the control did not fail"
    return ", ".join([*gate.misses(figures), *figures["broken"]])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("failures", nargs="+", choices=GATES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[SEED])
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    args = parser.parse_args()
    gates = {
        gate.run._replace(seed=seed): gate
        for seed in args.seeds
        for failure in args.failures
        for gate in GATES[failure]
    }
    results = measure_all(list(gates), args.jobs, 1)
    wrong = {run: why for run, figures in results.items() if (why := verdict(gates[run], figures))}
    for run, why in wrong.items():
        print(f"FAILED {run.scenario}, {run.variant}, seed {run.seed}: {why}")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
