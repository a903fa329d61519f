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
