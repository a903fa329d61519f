"""What does pooling up to 16 experts gain, and whom does it dispute?

    python -m bench.model.consensus [--seed N] [--observations CSV] [--world WORLD] [--options]
    python -m bench.model.consensus --seed N --seeds COUNT [--city] [--options]

The data is that of `bench.model.confidence`. A liar claims the highest certainty for a multiple of
the true time. `--options` also tries other limits. Honest answers lose the reply too seldom for one
world to show, so `--seeds` takes the mean over many of `rush-hour`, or of a city's density.
"""

from collections.abc import Iterable, Iterator
from math import log
from statistics import fmean

from msgspec.structs import replace

from bench.model.confidence import ablated, parser_of, print_table, studies
from bench.model.studies import Study, offers, scenario
from hivewise.model import consensus
from hivewise.model.consensus import interval, weigh
from hivewise.model.context import Context
from hivewise.model.estimate import Estimate

CITY = "storm-after-calm", 22_040, 2000
OPTIONS: dict[str, list[tuple[object, str, object]]] = {
    "two against, stricter": [(consensus, "TWO_AGAINST", (2.25, log(1.25)))],
    "two against, laxer": [(consensus, "TWO_AGAINST", (3.0, log(1.5)))],
    "apart by any amount": [(consensus, "_is_apart", lambda *_: True)],
    "apart by 4.5 errors": [(consensus, "APART", (4.5, log(1.35)))],
    "apart by 6.5 errors": [(consensus, "APART", (6.5, log(1.35)))],
    "one against is never enough": [(consensus, "ONE_AGAINST", (99, 99))],
    "one against is as good as two": [(consensus, "ONE_AGAINST", consensus.TWO_AGAINST)],
}


def scaled(estimate: Estimate, factor: float) -> Estimate:
    times = {name: factor * getattr(estimate, name) for name in ("seconds", "low_s", "high_s")}
    return replace(estimate, **times, stops=None)


def judge(study: Study, known: dict[Context, list[Estimate]]) -> dict[str, float]:
    known = {context: known[context] for context in known.keys() & study.truth.keys()}
    pooled = {context: weigh(estimates) for context, estimates in known.items()}
    several = [context for context, estimates in known.items() if len(estimates) > 1]
    alone = sum(abs(log(known[c][0].seconds / study.truth[c])) for c in several)
    together = sum(abs(log(pooled[c][0].seconds / study.truth[c])) for c in several)

    def caught(factor: float, others: int) -> float:
        lies = ((factor * study.truth[c], known[c][:others]) for c in several)
        return fmean(weigh([Estimate(s, s, s, 0.99, 96, 1e-4, -3), *rest])[2] for s, rest in lies)

    def own_caught(factor: float) -> float:
        """The winner's own estimate is moved, so it is no surer than an honest one."""
        groups = [group for group in known.values() if len(group) > 2]
        return fmean(weigh([scaled(first, factor), *rest])[1] > 0 for first, *rest in groups)

    disputed = [disputed for *_, disputed in pooled.values()]
    replies = {c: interval(known[c][reply], one) for c, (one, reply, _) in pooled.items()}
    covered = [fmean(lo <= s <= hi for s in study.held_out[c]) for c, (lo, hi) in replies.items()]
    asked = study.asked and [study.asked[c] for c in pooled]
    return {
        "less error": 1 - together / alone,
        "80% interval covers": fmean(
            pooled[c][0].low_s <= s <= pooled[c][0].high_s
            for c in several
            for s in study.held_out[c]
        ),
        "the reply's, by question": fmean(covered, asked),
        "honest disputed": fmean(disputed),
        "the same, by question": fmean(disputed, asked),
        "outvoted, by question": fmean([reply > 0 for _, reply, _ in pooled.values()], asked),
        **{f"x{factor} caught by two": caught(factor, 2) for factor in (1.5, 1.75, 2, 3)},
        **{f"x{factor} of its own": own_caught(factor) for factor in (1.5, 1.75, 2, 3)},
        **{f"x{factor} by one": caught(factor, 1) for factor in (2, 3)},
    }


def rows_of(study: Study, options: bool) -> Iterator[tuple[str, dict[str, float]]]:
    known = offers(study)
    if any(len(estimates) > 2 for estimates in known.values()):
        yield study.name, judge(study, known)
        for name, changes in OPTIONS.items() if options else ():
            with ablated(changes):
                yield f"... {name}", judge(study, known)


def means_of(many: Iterable[Study], options: bool) -> Iterator[tuple[str, dict[str, float]]]:
    tables = [list(rows_of(study, options)) for study in many]
    for rows in zip(*tables, strict=True):
        name, first = rows[0]
        yield name, {column: fmean(row[column] for _, row in rows) for column in first}


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--seeds", type=int)
    parser.add_argument("--city", action="store_true")
    arguments = parser.parse_args()
    if arguments.seeds:
        seeds = range(arguments.seed, arguments.seed + arguments.seeds)
        name, devices, segments = CITY if arguments.city else ("rush-hour", 1000, None)
        many = (scenario(name, devices, seed, segments) for seed in seeds)
        print_table(means_of(many, arguments.options), 4)
        return
    print_table((r for study in studies(arguments) for r in rows_of(study, arguments.options)), 2)


if __name__ == "__main__":
    main()
