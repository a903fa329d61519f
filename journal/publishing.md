# Publishing without giving away a trip

## The problem

Keeping observations off the wire is not enough. If a mean moves by one trip, subtraction recovers
the trip. "At least 3, in steps of 3" stops that only if nothing else can shrink a step. We looked
for every way in which a step of 3 could really be a step of 1, and made each a test.

| The way round | Options | Chosen, and why |
| --- | --- | --- |
| Two of the three are outliers | Clip them, or leave them out | A clipped value is a known value, so the step would hold one unknown. Absurd trips are left out and not counted. Incidents keep 30% of their pull, and so stay unknown. |
| Two are old, and weigh nothing | One weight for a whole step, or for groups of 3 in time order | Groups. One weight would treat a month of imported history as a single day. |
| Daily fading rounds the same mean again and again | Fade the statistics, or only the confidence | Only the confidence, computed from rounded values. |
| A restart forgets what was published | Rebuild from observations, or store the steps | Store them, in the observations' own commit. |
| Erase one trip, and publish the rest; or erase all, and import them again with one more | Keep the context's last count and require 3 more than that; bar times before its last trip; keep a short hash of each trip | Hashes. The first would silence a busy context for months. The second keeps the time of an erased trip, and bars honest imports of older ones. |
| A private context shifts the device's prior | A fixed prior, or one from published contexts only | The second, fixed for each context at its own step. A fixed prior fails calibration (see confidence.md). |

The cost: erasing one trip discards all that its context knew, and erased trips that are imported
again are stored but not published.

## Versions

A counter starts again on a wiped disk. A random epoch for each disk fixes that, but not a restored
backup, which repeats its own future. Wholly random versions are safe but have no order. We use the
clock in microseconds, with a random leap while the clock is behind the disk. The price is that a
version shows when it was published, which a peer that keeps asking can see anyway.

## Writing a million observations

Time spent in the store, for batches of 5,000, on a shared 32-core AMD EPYC that was busy with other
work. The differences are far larger than that noise.

| Layout | In time order, 24,000 contexts | In time order, 166,000 | Shuffled, 24,000 |
| --- | --- | --- | --- |
| A row for each context, one index of ids | 16 s | 37 s | 49 s |
| Contexts appended to a log | 17 s | 18 s | 44 s |
| The same, with a 64 MB cache and rare checkpoints | | | 32 s |
| The log, and a small table of recent rows, filed in bulk | 13 s | | 28 s |

We had guessed that Python would be the limit. It was pages: each scattered row rewrote a 4 KiB page,
once in the log and again at the checkpoint. The large cache was dropped because a phone would pay
for it in memory.
