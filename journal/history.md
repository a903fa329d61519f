# A model that depends only on its trips

## The problem

The same 125 trips gave 104 s when sent oldest first, and 73 s newest first. A cell held running moments.
Each batch was clipped against the moments so far, judged absurd within itself, and fed to a change detector
that only moved forward in time. All three depended on arrival.

## The options

| Option | Verdict |
| --- | --- |
| Learn a context again from the disk when a trip arrives out of order | Batching would still matter, and the store has no index by context. Not built. |
| Exact sums for each day | They merge in any order, but cannot be clipped or split into [groups](stops.md) afterwards. Not built. |
| The latest trips | A fog box's would all be from today, incident included. Not built. |
| **A sample that merges**: the latest 96 days, and in each the trips with the lowest hash | Chosen. A day's share only shrinks, so a trip that is dropped would have been dropped in any order. |

The hash includes the time of day. With the day and the value alone, equal times would be kept or dropped
together, and a sensor that counts whole seconds would lose its commonest ones.

The price is in `python -m bench.node.store --observations 400000 --segments 100`, where every batch touches
most contexts. Uncompiled and on a shared machine, the import took 1.8 times the processor time and wrote 648
MB against 372. A context of 8 trips takes 553 bytes against 441. A start takes as long as before.

## Trips that wait

Promise 3 forbids a move by one trip, since the difference would be that trip. So suppose that what is
published is a function *f* of the set of trips, and that a set *A* has just been published as a step.

1. One more trip *x* arrives alone. Nothing may move, so *f*(*A* + *x*) = *f*(*A*).
2. Any three ordinary trips are a step. So the four triples among any four trips all give the same figures.
3. Any triple becomes any other by swapping one trip at a time. So *f* gives every road the same time.

No choice of which trips wait escapes that, and nor does a secret, which only picks another *f*. Rounding
makes most single trips move nothing, but some trip crosses each edge of a grid. To publish at that moment
would show when the trip came, and on which side it lay. So order must show in what is published, and the most that
can hold is what `tests/model/test_order.py` checks:

- The trips that the model holds, and what it tells its own rider of withheld roads, are exactly the same in any order.
  On other roads the rider gets the published answer, whose tags must be those of an offer.
- What is published is exactly the model of all trips but those that wait, so it is the same wherever none does.

The difference falls as one over the number of trips. On Aarhus, with two waiting, the time differs on average by
6.4% at 5 trips, 2.1% at 14 and 0.9% at 32 (1,000 contexts each).

Batching alone could be made not to matter, by using only a multiple of three in time order. But that throws away
up to two trips of every import, and a late trip would still have to wait, or it would swap one for another,
which [leaks](publishing.md).

| Routed error | `rush-hour` | Aarhus, 8 devices a road | Aarhus, one |
| --- | --- | --- | --- |
| **Every trip of a call that makes a step** | 9.21% | 8.58% | 7.46% |
| Multiples of three | 9.57% | 8.80% | 7.56% |

A step used to count arrivals. Two that were too old to be held, from before a change of the road, or years older
than the third then let that one trip move the figures alone. So could a busy day's sample, which keeps few of its
trips. A step now compares the trips that count before and after: at least three must differ, and together weigh
2.5 times the heaviest. Those that leave count too, or a backlog could never reveal a change. The quick and the
stopped trips are not counted apart, since a crossing would then wait for 30 trips. Rounding hides those.

## The device's prior

A prior that all contexts share cannot both follow the trips at once and leave other contexts still. We first let it
follow: each step took the latest, and a trip from an earlier day renewed it everywhere. That had three faults.

- A late trip could move confidence in all of a phone's zones at one moment, which links its aliases. No trip's
  time could be read from it, since the prior is pooled from published figures.
- Such moves fell within milliseconds of other trips, so `lab check` reported 118 and 32 small steps in two
  audits, although it had an excuse for them.
- Confidence depended on the order of today's trips until midnight.

| Option | Verdict |
| --- | --- |
| One prior for all | Aarhus is no worse. But intervals cover 93% on steady roads and 54% on wild ones, where the error rises from 16.5 to 21.5%. |
| No prior, with the interval from a context's own trips | Steady roads are mended. Wild ones reach 68% at best, since three lucky trips win, and confidence on steady ones is 0.39 too low. |
| Each context keeps the prior of its last step | Nothing else moves. But roads imported one by one differ in confidence by over 0.05 on up to 29% of those with 3 trips. |
| A prior for each zone | It links no aliases, but changes more often, and still moves contexts that had no step. Not built. |
| Renew only when far off, or after an import | Rarer, but neither exact nor free of the leak. Not built. |
| **One prior from midnight to midnight, and none on the first day** | Chosen. |

Now no trip moves another context, so the checker's excuse is deleted. A simulated `rush-hour` of 300 devices with
2,000 earlier-day writes a second for 30 s raised one alarm with the excuse, and raises none without it. The price is a first day
with the second row's calibration. A lab's history counts as held before the day began.

## The knee

The evidence does not use the prior: its knee comes from the context's own trips.
Three ways to place it were tried. The median distance, drawn toward the usual spread with a weight of
20, cut too much from wild roads, whose coverage fell from 75.6 to 73.9%. A weight of 6 gave 75.1%, and still
never cut on steady roads. The mean distance with its largest values capped, where the usual spread gives way
wholly at 14 trips, gave 76.8%.

## A road that changes

Page's sum is now run over the whole history at each step. It scores a day by its rank, since on a scale of
deviations four red lights in a row are a change. Ranks among a few early days raised too many alarms, so a
rank-sum test must confirm each. On roads that do not change:

| Rule | A false alarm within 40 days | Within 96 |
| --- | --- | --- |
| Ranks, after 4 days | 19.5% | 26.3% |
| After 8 days | 9.7% | 21.5% |
| After 6, confirmed at 3.0 deviations | 6.0% | 11.6% |
| **After 6, confirmed at 3.2** | 3.4% | 8.3% |

A false alarm drops early trips, so it costs confidence. A change of 67% still shows after 6 trips.

## What it did to the rest

Against 0.4.0 on seed 52, the routed error is 9.2% against 9.3% on `rush-hour`. On Aarhus it is 7.47% against
7.52% with one device a road. With eight, one seed's error moves by 0.1 with the dealing, so the two were run on
the same seeds. Seeds 701 to 712 suggested a loss of 0.04 points (standard error 0.02). Seeds 720 to 755 did not
confirm it: 8.559% against 8.567%, a difference of -0.007 (0.012), with intervals that cover 81.1% against 81.4%.
A knee nearer the usual spread, and the earlier weight of the skew, each changed the error by 0.01 or less.

A run's lowest band of confidence is noisy, since the band from 0.6 has about the 200 contexts that it needs to
count. It averages -0.05 against -0.04, and the highest 0.08 against 0.09. Pooled over seeds 701 to 712, that band
is -0.03 against -0.07, and the mean gap of all bands is 0.027 against 0.040.

A reader who guesses one more trip
(`bench/privacy/recovery.py`) does as well as before, to within 2 points.

`rush-hour` became a little harder. Exactly one device is good for 63, 58 and 62% of questions on seeds 52 to
54, against 54, 54 and 58%.

## The rules of 0.7.0

| Trips | 5 | 8 | 14 | 32 |
| --- | --- | --- | --- | --- |
| The time is the same as with none waiting | 49% | 56% | 61% | 72% |
| It differs on average by | 6.4% | 4.0% | 2.1% | 0.9% |
| In 19 of 20 contexts, by at most | 32% | 16% | 8% | 4% |

The device's *usual spread* in each mode is worked out at midnight from what it publishes, and stands until the next, or an erase. Until
its first midnight with something to publish, confidence assumes a spread of 0.215, and intervals rest on each
context's own trips.

| Case | Rule |
| --- | --- |
| Too quick for the road | Refused on input: over 1 s quicker than both 200 km/h and a quarter of the free-flow time. Except on a ferry, the limit is 100 km/h by `bike` and 30 by `walk`. |
| Too slow for the road | Refused on input: over 10 minutes plus 250 times the free-flow time. A ferry's time of up to 2 hours is accepted beyond that, unless it would be an ordinary drive in milliseconds. |
| `paused` | Stored, but not counted. |
| On a road since split or joined | Scaled to each successor, and worth a `count` of 3 with a wider interval. It stops counting once the successor has three of its own. |
| Walking, with no `mode` | Stored, but neither published nor counted: 2.5 to 8 km/h, over 3 times the free-flow time, with a spread under 0.23 (0.32 with up to 5 trips, and 0.21 beside drives). A walker's waits that average up to 5 minutes are part of the walk. The quickest of many longer, uneven waits are not taken for walks. A rider who also drives the road publishes the drives, but walks that add under 2 minutes then look like a red light. Where walks outnumber the drives, their spread must be under about 0.12. A road that the map marks as a `ferry` is not tested. |
| A queue at walking pace, with no `mode` | Published, if there are 2.5 such trips a day on three or more days, and they are most trips or mostly on days with no quick one. With fewer, a queue as steady as a walker is taken for one. |
| Absurd | Over 5 times the median, or under a fifth, with no other trip like it: stored, but not counted. A delay of over 10 minutes needs three like it, and one trip in 20, or two among 5 to 12 trips. |
| An incident | Beyond 2 deviations, a trip keeps 30% of its pull. |
| Old | Its weight halves every 60 days. A date after today counts as today, also if it was stored while the clock was ahead, once that leaves an unusual gap of over a week. If the clock was set back by over a week, the trips that it went back over move with it, and so stay older than later ones. A leap forward of over a week undoes that much of the move. |
| Several on one day | They have a correlation of 0.06, so one day alone gives a `count` of at most 24. |
| Very many | The latest 96 days with a trip count, and a random sample of at most 192 trips from them. |
| The road has changed | When four or more days lie far to one side, earlier trips are dropped. With a trip a day, a change of 40% or more shows after 6 to 8 trips, and one of 25% after about 12. A return to the earlier time after 4 to 12 odd days is such a change too. On a steady road it mostly shows as soon. |
