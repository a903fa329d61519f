"""Runs every model at every size, and again without each clause. Or shows one clause's need."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor

from spec.checks import SIZES, check
from spec.clauses import CLAUSES, check_without


def show(clause: str) -> int:
    events = check_without(clause).counterexample
    print(*(events or ["no counterexample"]), sep="\n")
    return events is None


def check_all(processes: int | None) -> int:
    failures = 0
    with ProcessPoolExecutor(processes) as pool:
        # A clause's own size must hold with the clause, or its counterexample would show nothing.
        runs = [(model, size) for model, sizes in SIZES.items() for size in sizes]
        runs += [(model, size) for model, _, size in CLAUSES.values() if size]
        named = {f"{model.__name__} {size}": (model, size) for model, size in runs}
        whole = {name: pool.submit(check, *run) for name, run in named.items()}
        lacking = {clause: pool.submit(check_without, clause) for clause in CLAUSES}
        for name, future in whole.items():
            verdict = future.result()
            if verdict.counterexample is None:
                print(f"{name}: holds in {verdict.states:,} states", flush=True)
            else:
                failures += 1
                print(f"{name}: BROKEN by", *verdict.counterexample, sep="\n  ", flush=True)
        for clause, future in lacking.items():
            events = future.result().counterexample
            failures += events is None
            outcome = "NO COUNTEREXAMPLE" if events is None else f"broken in {len(events)} events"
            print(f'Without "{clause}": {outcome}')
    return failures > 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m spec", description=__doc__)
    parser.add_argument(
        "--without", choices=CLAUSES, metavar="CLAUSE", help="as a full run names it"
    )
    parser.add_argument("--processes", type=int, help="by default, one for each core")
    arguments = parser.parse_args()
    sys.exit(show(arguments.without) if arguments.without else check_all(arguments.processes))
