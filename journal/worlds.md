# Worlds that are hard in the right way

## The problem

Every routing figure is only as honest as its workload. If the fog boxes know most roads best, or
any device that knows a road will do, then routing has nothing to find. So the worlds were fixed
before routing was tuned, and are measured with the shipped model and no network
(`bench/model/worlds.py`). Later figures are [at the end](#how-hard-they-are).

## Knowledge comes from commuting

Dealing contexts out to devices at random would be simpler, but devices would share no routes and a
phone's knowledge would not lie in a few zones. Both matter to the overlay. So riders take quickest
paths, under noisy costs, to a few popular places. One search for each place serves all its riders,
which keeps 100,000 devices under a minute.

Fog boxes are strong where they can see, with about 60 trips for each hour that they watch against a
phone's 16. They lose on reach. The first draw met every hardness limit by a wide margin, and none
of its parameters has been changed since.

## The storm

The storm must change the best device of at least a third of the contexts asked about.

| Option | Contexts whose best changes | Live observations |
| --- | --- | --- |
| Churn, and half of the commuters report wet trips on their own routes | 15% | 230,000 |
| The same with larger batches, and detours that challenge 55% of the contexts | 44 to 47% | 580,000 |

The wrong guess was that rain alone would do. It cannot touch the dry contexts asked about ahead of
the front, and a commuter who gains trips is often the expert already. A challenger's batch is sized
by what the incumbent has seen, so that a dense city is stirred too. The cost is realism: a season's
learning arrives in five minutes, which is harsher on the tables than any real storm.

## The intervals

On the first `rush-hour`, the most confident device's 80% interval covered only 71 to 73% of real
trips. `actual_s` is another rider's trip, and the most confident device tends to be a steady driver.
Making riders more alike would have hidden that. The world stayed, and the model's interval widened.

## Density

Shrinking the `dense` map from 200 segments to 150 was meant to crowd more phones onto each road. It
lowered the devices that know a busy context from 192 to 128, at 1,000 devices and seed 1. So few
roads leave too much to the draw: seed 2 gives 112 on 200. The scenario gets its density from more
devices instead.

## Size

At about 1,200 observations a device, 100,000 devices would hold 120 million. Thinning history at
every size would make the 1,000-device worlds poorer, so only cities past 400 million rows are
thinned. A phone there knows fewer contexts than one in a small city, and a comparison of tables
across sizes must allow for that.

Row by row, the tolerant CSV reader took 232 s for a storm of 100,000 devices and 50 million
rows. Letting polars split the file, and parsing each distinct text once with the same
parsers, reads a rush hour of 41 million in 16 s. Any untidy file falls back to the tolerant reader,
which also names the line of a mistake.

## The storm under a coarser confidence

A storm is as hard as its experts change. When counts became coarse, a challenger with a few more
trips no longer won, and giving challengers 50% more trips made up only part of that. So more
contexts get a challenger. Seeds 1 to 3 of `bench.model.worlds`, at 1,000 devices:

| Storm | Contexts whose best changes | By questions | First best no longer good | Live observations |
| --- | --- | --- | --- | --- |
| 0.3.0, challengers for 55% | 44 to 47% | 65 to 69% | 35 to 39% | 0.57 million |
| New confidence, more trips, 55% | 39 to 41% | 60 to 64% | 30 to 32% | 0.84 million |
| 69% | 46 to 48% | 63 to 67% | 36 to 37% | 0.94 million |
| **76%** | 49 to 50% | 64 to 68% | 38 to 39% | 0.99 million |

`stadium` still has one good device for each street. `stadium-shared` has 4.2 to 5, where it had 5.
In `rush-hour`, whose trips did not change, confidences tie more often: exactly one device is good
for 51 to 54% of answerable questions, where it was 57 to 66%.

## How hard they are

Finding the expert is hard. Over seeds 1 to 3 of `python -m bench.model.worlds`, exactly one device is
good for 51 to 54% of `rush-hour`'s answerable questions, and the best fog box for 4 to 11%. In `storm`,
half of the contexts asked about change expert.
