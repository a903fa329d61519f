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
    known: tuple[int, float] | None = None
    """An open bug that keeps the good share below its bar, and the least allowed meanwhile."""

    def misses(self, figures: dict[str, Any]) -> list[str]:
        low = [name for name, bar in self.least.items() if figures[name] < bar]
        return low + [name for name, bar in self.most.items() if figures[name] > bar]


def _with_control(gate: Gate, control: str) -> list[Gate]:
    """A control must miss the good share, and not some other bar. Half of the time shows that."""
    short = gate.run._replace(variant=control, seconds=gate.run.seconds // 2)
    return [
        gate,
        Gate(short, {"good": gate.known[1] if gate.known else gate.least["good"]}, {}, True),
    ]


_SKEWED: Final = Run("skewed", 500, 20, "shipped")
_HOT: Final = Run("hot-road", 1000, 12, "shipped", boxes=60)
GATES: Final = {
    "meltdown": _with_control(
        Gate(_SKEWED, {"good": 0.999, "top1_links": 0.3}, {"fullest": 1}, known=(2481, 0.995)),
        "no-handover+no-shortcuts+no-load+no-copies",
    ),
    "stale": _with_control(
        Gate(Run("storm", 200, 45, "shipped", 200), {"good": 0.999, "worst_5s": 0.995}, {}),
        "stale-summaries",
    ),
    "herding": [
        *_with_control(Gate(_HOT, {"good": 0.99}, {}, known=(2481, 0.94)), "no-load+no-copies"),
        Gate(_HOT._replace(variant="no-volunteers"), {"good": 0.95}, {}, known=(2481, 0.89)),
    ],
}


def verdict(gate: Gate, figures: dict[str, Any]) -> str:
    """Empty if the run went as it must. A loop is a broken promise."""
    if gate.is_control:
        return "" if gate.misses(figures) else "the control did not fail"
    misses = gate.misses(figures)
    if gate.known and "good" in misses and figures["good"] >= gate.known[1]:
        print(f"known issue {gate.known[0]}: {figures['good']:.1%} of {gate.least['good']:.0%}")
        misses.remove("good")
    return ", ".join([*misses, *figures["broken"]])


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
