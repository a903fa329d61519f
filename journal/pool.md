# A pool of 16, chosen by count and age

## The problem

The four most confident experts are the four luckiest. On roads with 100 experts or more, their interval covered 71% of trips. Over lights they
are those who met the fewest reds. And riders who had left a road silenced those who drive it now (bug 25).

## Options

[The same score](sketch.md#how-it-was-judged), on those busy roads, seed 54:

| | Score | Error | Covers |
| --- | --- | --- | --- |
| 0.6.0 | 69.0 | 3.8% | 70.9% |
| The new arithmetic, on the four most confident | 69.1 | 3.9% | 71.7% |
| **The first, the four newest, and the rest by count and age** | 67.4 | 3.1% | 78.1% |

So the whole gain is from the choice, and it needs a keeper that holds every expert's figures. One that asks its four most confident gets the second row. Ties are broken evenly
over the ranking by confidence. Breaking them by a hash of the figures would pick experts whose rounded times are equal.

## The vote

It is [0.6.0's](consensus.md), with half of all in place of two. Three rules about riders who met only green went, since four trips now show stops and the map can
bear witness to a light. Without them, two unsure pairs at 20 and 110 s gave a time between with no label, so a time far from both of two groups is now disputed. Two others catch lies of
1.5, 2 and 3 times in 39, 90 and 98.1% of contexts, against 39, 91 and 99.3%.

Newcomers have three trips each, so none is sure enough to contradict an old expert. Three or more now do so together, and the old one's doubt does not count the drift of its own
age, which had made the oldest the hardest to dispute. With two, a pair of vans took a road of 40 s to 103 s.

## What failed

- Narrowing every pool of over six by one factor, 0.92, and every moving spread by a further one, covered only 74% on busy roads (seed 53). Among 16, some expert nearly always shows two incidents as
  stops. The first factor now follows the experts' counts, and the second the share who show stops.
- **The best of a crowd still claims 0.10 to 0.16 too much,** where the aim was 0.07. A device cannot know that it will be picked from hundreds, so only a formula that is more modest everywhere helps.
  It would also change every stored offer. Claimed less achieved, on seed 1:

  | Lasting error; share of the spread | 100 experts or more | `rush-hour` | Aarhus | Steady roads |
  | --- | --- | --- | --- | --- |
  | **0.02; 0.29** | +0.16 | 0.00 | -0.01 | -0.08 |
  | 0.02; 0.38 | +0.09 | -0.04 | -0.05 | -0.12 |
  | 0.05; 0.25 | +0.07 | -0.03 | -0.06 | -0.20 |

## The rules of 0.7.0

Each expert is weighted by its certainty, but the surest no more than the next. Its weight halves for every 60 days since it drove the road.
An expert is *contradicted* by one whose time differs by over 35% and 2.7 standard errors, and *outvoted* by half of all who are heard,
two at least. The most confident loses the reply only if it also lies 35% and 5.5 standard errors from the median of the rest, or 60% if it has
stops or under 12 trips. Short of that it is only left out of the consensus.

| Case | The reply | The consensus |
| --- | --- | --- |
| The most confident is outvoted by experts who agree | The most confident of those, `disputed` | Leaves it out |
| It is outvoted by experts who contradict each other | Its own, `disputed` | Of those that are left |
| The only other expert differs by 60% and 4 standard errors | Its own, `disputed` | Its time, with an interval that spans both |
| The pooled time has no stops, and lies between two groups, 60% from each | Its own, `disputed` | Of all |
| Most who are newer by about a month contradict an old expert | `disputed` if that is the most confident | Leaves the old one out |
| Most who are at all newer, three at least, differ by 35% and together contradict it | The same | The same |
| The one or two who are at all newer have 12 trips each, and differ by 60% and 4 standard errors | The same | The same |

Two experts do not contradict each other if luck may have given them different shares of the same stops, whether an expert shows
those or the map marks them. That takes a chance of 1 in 500, or 1 in 55 where three riders of under 12 trips agree.

The pooled time lies between the experts' times. Stops are pooled by the number of trips. An expert that shows none may have met none, some or
all, and its time tells which. One expert's stops are held to twice the next one's where the others have enough trips to have seen them.
If over 95% of trips stop, the wait is simply the road's time.

Where hundreds know a road, the most confident is the steadiest, and its interval is too narrow for other riders. So when three others
come near it in trips or in certainty, the reply's interval spans its own and the consensus's.

## Limits that no method can mend

| Limit | What helps |
| --- | --- |
| A walker, a cyclist, a van's deliveries or two timers left running are taken for traffic where few others know the road. A steady queue is taken for walks. | `mode` and `paused` |
| A rare wait that no rider met twice is unseen, and a road of few trips cannot be shown to have no light. | Marks on the map |
| Where about half of all trips stop, the median may be a quick trip or a slow one. A route's median may then lie a little beyond both of its hours'. | The interval |
| An odd week looks like a lasting change, and its end like a pause in one, until six usual days have followed. | |
| Age is published in periods of 14 days, the first of which is not counted, so riders who left under a month ago may not look older. | |
| An exit looks one road ahead, so a turn's queue that reaches further back is pooled over both turns there. | |
| A majority that lies is not outvoted, and nor is a device that alone claims to be recent. | Revoking it |
