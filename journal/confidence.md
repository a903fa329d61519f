# The confidence score

## The problem

Routing returns the highest score among many, so a score must be judged by the answers that it
selects. Scores about the *next trip* mostly measure the road's noise and reward luck: with 50
devices a context their error was 6.9%, against 4.2% for the probability that the typical time is
within 5%. We kept that one, since an app can act on it and a test can refute it.

A test then did. In 0.3.0 the top bands were 0.15 to 0.25 too high on `rush-hour`, `dense` and
Aarhus, `seconds` ran 3.5% long, and a road that went from 60 to 100 s still answered 76 s after 40
trips. We had blamed noise in the held-out medians. Drawing the truth from the generator itself, 300
trips a context, showed that the error was real.

## What each part gains

`python -m bench.model.confidence --seed 31 --options` takes one part out at a time. The gap is the claim
less the result, in the worst band. Constants were fitted on seeds 1 and 2, and the kinds of road
adjusted once after seeds 21 to 23. These figures are 0.4.0's.

| Part | With | Without |
| --- | --- | --- |
| A lasting error in proportion to the road's deviation, not a flat 0.03 | Gap 0.05 on `rush-hour`, 0.10 on Aarhus | 0.24, 0.17 |
| The median, from the third moment, not the mean | Bias 1.7% on `rush-hour`, 0.7% on `dense` | 2.8%, 1.6% |
| A prior learned by the device | Steady roads covered 83% | 94% |
| A mixture of kinds of road | Roads from steady to wild: 0.21 too low | 0.27 too low. But `dense` covers 71% by question, not 67% |
| Trips of one day count less | No change on any set | |

The last is Kish's design effect. No set has many trips a day on one device, and the coarse count
hides the rest. It stays for the fog box that sees 1,000 vehicles on its first morning. The bias
that is left in `rush-hour` is probably not skew, since the skewed sets show none: riders crowd
toward the peak's end of the hour, and the truth is taken over the whole hour.

## The trade-offs

- **No one formula fits every city.** A device cannot see how its rider differs from others. We
  fitted riders who differ by 0.05, as in `rush-hour`, and raised the skewed set's 0.03 to match.
  With 0.03 it is now 0.15 to 0.22 too low, where the flat error is within 0.03. Too low is the safer
  fault.
- **Aarhus misses 0.07 by up to 0.03**, on wild roads. The median of 12 held-out trips is itself off
  by 0.36 deviations, more than the whole lasting error. A steeper dependence on the deviation
  (powers 1.3 to 2) gained 0.01 there and raised the skewed set's error from 6.3 to 7.0%.
- **Calibration costs some accuracy.** An error in proportion to the deviation makes routing prefer
  riders who look steady. With 50 devices a context the error is about 6.5%, against 5.8% when routed
  by count alone, and such a winner's interval is too narrow for other riders. Widening by 12% gives
  77% on `rush-hour` and 84% on Aarhus, so there is no room to widen for `dense`. [consensus.md](consensus.md#a-crowd) mends both.

## A road that changes

[history.md](history.md) supersedes how the sum is kept and scaled.

Fading alone takes months. Page's cumulative sum runs over each day's median, with an allowance of
0.6 deviations, at most 2.2 a day, and an alarm at 5. Counting days and not trips means that one jam
is no change. It needs two numbers in a cell, where a window of recent trips would need a dozen. An
alarm drops the earlier trips, so confidence falls and the answer moves at once. Turning it off
moved no error by more than 0.1 points on roads that do not change.

| Change, spread | x1.67 or x0.6, 0.15 | x1.4, 0.2 | x1.25, 0.2 | x1.15, 0.05 |
| --- | --- | --- | --- | --- |
| Trips until it shows: median, 9 in 10 | 6, 6 | 6, 12 | 12, 27 | 6, 6 |

A commuter who *left* sees no change at all. Fading its count was not enough, since 60 faded trips
still beat a newcomer's 40. So idleness now adds an error of its own.

## Trips

[stops.md](stops.md) adds red lights to this, and [filling.md](filling.md) other hours.

A sum of medians was 7 to 10% short on `rush-hour` and 2% on Aarhus. Each leg now moves toward its
mean by the share of the variance that cancels, so one leg is still exactly its answer. The allowance
for rare delays, 0.22 deviations, splits the difference: -2% and +3%. With nothing known, one pace
for all hours was 27% short in a rush. A pace for each part of the day is 10% short there, and 16%
long on Aarhus, whose map gives normal times as free flow.

## Wrong guesses

- We expected the prior's strength to matter most. Its centre matters far more. Pooling *variances*
  let a few wild contexts set it, so spreads are averaged.
- Calling a trip absurd at 3 times the median cut real trips from wide roads.
- Leaning the interval toward delays lowered coverage by half a point, so it is symmetric.
- A steadier kind of road at half the usual deviation was reached by luck wherever hundreds compete.
  Moving it to a third gained about a point of coverage.
- Three trips of 30, 60 and 120 s answered 88 s, because the time's grid grew with the deviation. It
  now stops at 32%. A reader's guesses within 2% of one more trip are 10% on generated data and 18%
  on Aarhus, against 12% and 17% before (`bench/privacy/recovery.py`).

## Calibration in 0.7.0

These figures are of the model alone, with a keeper that hears every expert. *Error* is the mean distance of the time from the true
median, or on the last two kinds of route from one real trip. The interval should cover 80%.

| The consensus on | Error | Covers |
| --- | ---: | ---: |
| `rush-hour` | 8.1% | 81% |
| A city's density | 5.8% | 80% |
| Its roads with 100 experts or more | 3.1% | 78% |
| Aarhus, last week held out | 7.5 to 8.0% | 84 to 86% |

| A route of | Error | Covers |
| --- | ---: | ---: |
| 20 lights, crossings or ferries, with modes told and a marked map | 4.8% | 82% |
| The same, on a map with no marks | 5.8% | 85% |
| The same, with no modes either | 13.1% | 80% |
| 20 streets, a third of them with unlike lights | 2.8% | 84 to 86% |
| 20 legs in `rush-hour`, and 60 in rain | 11.1%, 8.5% | 80%, 89% |
| 5 and 10 legs in Aarhus | 12.4%, 11.6% | 84% |

Under 0.1% of honest answers are disputed on those single roads. In `rush-hour`, two others catch a lie of 1.5, 2 and 3 times in 39, 90 and 98% of contexts.

Confidence is judged on the answers of the most confident device. The gap is what it claims, less the share that were within 5%, in each band 0.1 wide
with 200 contexts or more.

| Data | Gap |
| --- | --- |
| `rush-hour` | -0.03 to 0.03 |
| `dense` | -0.05 to 0.06 |
| A city's density: 22,040 devices on 2,000 segments | -0.01 to 0.27 |
| Skewed, spread 0.06 to 0.45 | -0.20 to 0.04 |
| Two generators not used in fitting | -0.14 to 0.09 |
| Aarhus, last week held out | -0.07 to 0.09 |

- The most confident of 100 or more has won partly by luck, and claims 0.10 to 0.16 too much. Confidence is up to 0.20 too low where riders
  differ less than in `rush-hour`. No device can see either.
- A device with under about 40 trips in all assumes a spread near 0.2, whatever the road's.
- On a device's first day, Aarhus and `rush-hour` are calibrated as well. But where every road is steady (0.06),
  confidence from a few trips is up to 0.41 too low. Where every road is wild (0.45), the most confident
