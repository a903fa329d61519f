# The confidence score

## The problem

Routing returns the answer with the highest score among many, so a score must be judged by the
answers that it selects. A toy simulation had warned of two failures: a device whose few trips happen
to agree wins and is overconfident, and a score that saturates makes "within 10% of the best" true
of everyone.

## The options

`bench/confidence.py` builds the shipped model on every device and lets each score pick one. The
generated trips are a floor plus a gamma delay, with 4% incidents, 0.2% absurd values, and a bias and
noise for each device. The real ones are Aarhus Bluetooth travel times (City of Aarhus, through
CityPulse, CC BY 4.0), dealt unevenly to 8 devices a segment, with the last week held out.

Each cell is the error from the held-out median, then what the 80% interval covers.

| Score | Generated, spread 0.2, 50 devices | Aarhus | `rush-hour` | Devices within 10% of the best (generated) |
| --- | --- | --- | --- | --- |
| A random device | 9.4%, 85% | 10.9%, 83% | 11.9%, 82% | |
| Predictive entropy | 6.9%, 78% | 10.5%, 79% | 10.7%, 76% | 18% |
| P(next trip within 15%) | 6.9%, 78% | 10.5%, 79% | 10.7%, 76% | 21% |
| Count alone | 4.3%, 85% | 9.7%, 83% | 10.1%, 81% | 4% |
| n/(n+10) × an entropy term | 4.3%, 84% | 9.7%, 83% | 9.9%, 80% | 6% |
| **P(typical time within 5%)** | 4.2%, 84% | 9.7%, 82% | 10.0%, 79% | 6% |

The two scores about the next trip rank devices identically. They mostly measure the road's noise,
which more trips do not reduce, and so they reward luck. The last three tie on error. We chose the
last because it alone is a probability that an app can act on and that a test can refute: on the
generated data it claims 68% and delivers 66%.

Taking one part out of the chosen model:

| Without | Effect |
| --- | --- |
| A prior learned by each device (a fixed spread of 0.2) | With 3 devices a context, intervals cover 95% at spread 0.08 and 58% at 0.45, against 87% and 82%. |
| The allowance for bias | At spread 0.08 it claims 98% and delivers 86%. With it, it claims 83%. |
| Softening of incidents | Intervals cover 1 to 5 points more, and error at spread 0.08 rises from 4.3% to 4.7%. |
| The strong prior (worth 2, not 15) | Coverage falls 2 points with 50 devices. Error barely moves. |

## Wrong guesses

- We expected the prior's strength to matter most. Its centre mattered far more. A score that is
  driven by count already picks devices with too many trips to be lucky.
- Pooling a device's *variances* let a few wild contexts set its prior. Averaging *spreads*, and
  judging a long history again once its own prior is known, brought coverage at spreads 0.08 and 0.45
  from 87% and 67% to 82% and 71%.
- Calling a trip absurd at 3 times the median cut real trips from wide roads: at spread 0.45 coverage
  was 74%, and 79% with the limit at 5 times.
- Intervals that covered 80% on Aarhus covered 73 to 77% over seven `rush-hour` seeds. There the
  scored trip is another rider's, on another day and at another minute. Widening by 9% gives 77 to
  80% there, and 82% on Aarhus. The factor was chosen on these same sets, so they do not test it
  independently. It costs the steadiest roads, which now get 86 to 87%.
- On Aarhus, routing gains little over a random device. Dealing one sensor's rows makes devices that
  differ only in count, and a median of a few held-out trips is itself noisy.

These figures were taken on a 1% grid, before the [coarser rounding](publishing.md). The formula is
frozen, and a test pins it. Changing it means raising `rounding.REVISION`, so that versions change.
