# Publishing without giving away a trip

## The problem

Keeping observations off the wire is not enough. If a mean moves by one trip, subtraction recovers
the trip. "At least 3, in steps of 3" stops that only if nothing else can shrink a step. We looked
for every way in which a step of 3 could really be a step of 1, and made each a test.

| The way round | Options | Chosen, and why |
| --- | --- | --- |
| Two of the three are outliers | Clip them, or leave them out | A clipped value is a known value, so the step would hold one unknown. Absurd trips are left out and not counted, unless they [recur](stops.md). Incidents keep 30% of their pull, and so stay unknown. |
| Two are old, and weigh nothing | One weight for a whole step, or for groups of 3 in time order | Groups. One weight would treat a month of imported history as a single day. |
| Two are dropped, or weigh little beside the rest of the history | Count arrivals, or the trips that really differ | [Those that differ](history.md#trips-that-wait). |
| Daily fading rounds the same mean again and again | Fade the statistics, or only the confidence | Only the confidence, computed from rounded values. |
| A restart forgets what was published | Rebuild from observations, or store the steps | Store them, in the observations' own commit. |
| Erase one trip, and publish the rest; or erase all, and import them again with one more | Require 3 more trips than before; bar times before the last trip; retire every trip of the context by a short hash; trust the rounding | The rounding: see [Erasing](#erasing). |
| A private context shifts the device's prior | A fixed prior, or one from published contexts only | The second, [renewed](history.md#the-devices-prior) at midnight. A fixed prior fails calibration (see confidence.md). |

## A disk that forgets

All of that needs memory. `tests/store/test_forgetting.py` first played eight stories on real stores
and subtracted every pair of versions. On a 1% grid, five of them gave over 80% of the secret trips to
within 3%: a wipe followed by an import with one more trip, in other batches, or months later; an
old copy of the disk; and an erase followed by a wipe. Three gave nothing: an erase and import on
the same disk, a private area set and lifted, and ageing.

`bench/privacy/recovery.py` tries each rule against a reader that learns from 20,000 solved pairs, and uses
the variance as well as the time. A leak is the share of trips guessed to within 2%, after 3 trips,
on generated and then on Aarhus data. One version alone gives 6%, 10%. Our bar was what we already
accepted, a step of 3 on the 1% grid: 11%, 16%. Error is against one held-out trip, with the error
from the held-out median in brackets.

| Rule | Leak, one more | Leak, one swapped | Error, 3 devices a context | Error, Aarhus | Error, `rush-hour` |
| --- | --- | --- | --- | --- | --- |
| A 1% grid | 67%, 73% | 34%, 41% | 21.3% (8.4%) | 17.6% (9.7%) | 21.1% (10.0%) |
| Multiples of 3, in time order | 6%, 10% | 34%, 41% | 21.6% (9.0%) | 17.8% (10.0%) | 21.2% (10.1%) |
| An 8% grid | 24%, 27% | 22%, 25% | 21.4% (8.5%) | 17.8% (10.0%) | 21.2% (10.3%) |
| A trip-wide grid for the time alone | 16%, 21% | 14%, 21% | 21.8% (9.3%) | 17.8% (9.9%) | 21.3% (10.2%) |
| Trip-wide noise | 12%, 18% | 13%, 18% | 21.6% (8.9%) | 17.8% (10.0%) | 21.2% (10.0%) |
| **Trip-wide grids for time and deviation** | 12%, 17% | 15%, 17% | 21.8% (9.4%) | 17.8% (10.0%) | 21.3% (10.1%) |
| Those, and multiples of 3 | 7%, 9% | 15%, 17% | 22.2% (10.0%) | 18.0% (10.2%) | 21.4% (10.3%) |

Intervals covered 78.7 to 84.2% under every rule.

- **Fixed counts** were our first guess, and are perfect while the same trips come back in order.
  But one lost or late trip makes two sets of equal size that differ by a swap, and the mean and the
  variance are two equations for its two trips. Added to the grids they leave that worst case as it
  is, and they discard up to two trips in five.
- **A fixed grid** is too fine for 3 trips and too coarse for 60. It raised the error from the median
  with 50 devices a context from 4.2% to 4.6%, which the trip-wide grids leave at 4.2%.
- **The time alone** would have left every confidence as it was. But the variance gives the trip's
  distance from the mean. After 12 trips it leaked 15%, 24% against 11%, 19%. A one-off check with a
  small neural network as the reader agreed, and showed where: of trips over 0.4 from the typical
  log time it found 15%, against 3% with both grids.
- **Noise** is a little cheaper for the same leak. But no secret outlasts a wipe, so it must be
  seeded by the trips or drawn afresh. A reader who knows the other trips can try every seed, and
  fresh noise averages out over repeated imports. A grid has neither weakness.

The grids come near the bar and do not quite reach it. Widths of 5 and 5.9 times a trip's share
leaked 14% and 12%. From 6 on, rounding could move a time by more than the trips' own deviation.
Scaling by the prior's deviation would do that too, to three trips that agree.

The prior is pooled from rounded deviations, or other contexts would repeat the exact one. These
figures are for 0.3.0's grids; [linking.md](linking.md) has the coarser ones that replaced them.

## Erasing

0.3.0 retired every trip of an erased context for good. That left nothing to subtract, but erasing 1
trip of 200 lost the other 199, and an import after erasing everything shared nothing.

| Option | Verdict |
| --- | --- |
| Retire only the step that held the trip | Steps do not form alike in a second import, so it fails after erasing everything. |
| Set two more trips aside until the next step | The same, and it withdraws every context of 4 or 5 trips. |
| **Learn the remaining trips afresh, and trust the rounding** | It shows no more than a wipe does, which no rule can prevent. |

Only the last was built. In `tests/store/test_forgetting.py`, a reader who is told the true counts
subtracts every pair of versions. After an erase of one trip in four, or of everything with one more
imported, it finds 10% of the trips within 3%. Guessing the typical time also finds 10%, and on a 1%
grid it finds over 80%. Trips that were waiting go on waiting, so erasing one of those shows nothing.

The same test had gone blind for a while: it read the counts from the answers, and found 0% once they
were coarse.

## Versions

A counter starts again on a wiped disk, and a random epoch repeats its own future after a restore.
0.3.0 used the clock in microseconds, on the guess that a peer who keeps asking sees the moment anyway.
But two versions subtracted to a leg's time within 6 ms, and one version linked all of a phone's roads.
The clock now numbers only the device's own view of its model. An answer's version is a keyed hash of
its context and figures.
