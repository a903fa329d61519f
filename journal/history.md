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

No rule that publishes any three trips, and never moves by fewer than three, can depend on the set alone. Of four
trips, any three may have come first and been published. The fourth must change nothing, so all four triples
would need the same answer. Sent one at a time, at least two trips must therefore be able to wait, and which two
depends on the order. Fourteen trips gave a time up to 13% from that of one batch.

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

It was fixed for a context until its next step or the next 14-day period. When 60 roads were imported one by one,
that moved confidence by over 0.05 on up to 29% of roads with 3 trips, and by 0.49 at most.

| Option | Verdict |
| --- | --- |
| One prior for all | Intervals cover 93% on steady roads and 54% on wild ones. |
| A wider mixture for each context alone, with the interval from its own trips | Covers 74 to 85% everywhere, and Aarhus's error falls from 8.5 to 8.3%. But three trips cannot show that a road is steady, so confidence there is 0.37 too low on average, against 0.10. |
| Republish every context whenever the rounded prior changes | A fresh trip would move all of a phone's zones at one moment, and a busy box near the edge of a cell would republish everything again and again. |
| Pool only the trips from before this period | A second evidence for each context, and trips that wait still cross that line. Not built. |
| **Republish after a backlog, a control and midnight** | Chosen. Order is free only in a backlog, and that steps in all zones at once anyway. |

A context with trips that wait is left until midnight. Otherwise it would move as one or two trips arrived, and
no outside check could tell that from a leak.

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
