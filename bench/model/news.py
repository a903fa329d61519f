"""How often do three newer riders get a changed road disputed, and how often one that is as it was?

    python -m bench.model.news [--devices N] [--seed N]

It is the model alone, on the contexts of `rush-hour` with four experts or more. Each newcomer has
three of the context's own trips, drawn at random from one rider's, slowed, and dated this week.
"""

import argparse
from collections import defaultdict
from random import Random
from statistics import fmean

from hivewise.lab.world.generate import generate
from hivewise.model.consensus import weigh
from hivewise.model.context import SLOT_BITS
from hivewise.model.news import judge
from hivewise.model.posterior import STEP
from hivewise.model.publishing import Model

FEWEST, BUSY = 4, 16


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    world, random = generate("rush-hour", args.devices, 1, 1, args.seed), Random(args.seed)
    history, roads, today = world.observations, world.city.segments, world.today
    day = today.toordinal()
    experts, trips = defaultdict[int, list[Model]](list), defaultdict[object, list[float]](list)
    for device in range(len(world.devices)):
        samples = list(history[history.device == device].samples())
        model = Model.from_history(samples, today, roads=roads)
        for context in model.estimates:
            experts[context].append(model)
        for context, _, seconds in samples:
            trips[model, context].append(seconds)

    def verdicts(context: int, slower: float) -> tuple[bool, bool]:
        models = list(experts[context])
        for like in random.sample(models, STEP):
            times = enumerate(random.sample(trips[like, context], STEP))
            new = [(context, day - n, slower * s, True, False, None) for n, s in times]
            models.append(Model.from_history(new, today))
        models = [model for model in models if context in model.estimates]
        models.sort(key=lambda model: -model.estimates[context].confidence)
        said, days = [m.estimates[context] for m in models], [m.day_of(context) for m in models]
        road = roads[context >> SLOT_BITS]
        return weigh(said, None, road)[2], judge(said, days, None, road, day).disputed

    print("| Experts | Contexts | Slower by | The vote alone | With days |\n" + "| --- " * 5 + "|")
    for least in FEWEST, BUSY:
        contexts = [context for context, models in experts.items() if len(models) >= least]
        for slower in 1.0, 1.5, 2.0, 3.0:
            vote, news = map(fmean, zip(*[verdicts(c, slower) for c in contexts], strict=True))
            print(f"| {least} or more | {len(contexts)} | {slower} | {vote:.2%} | {news:.2%} |")


if __name__ == "__main__":
    main()
