# 446. A phone took minutes to import many roads at one time, and to start again

**Status:** fixed

**Found by:** the work on the maps' bugs

**How it showed.** A phone imported 3 rows for each of 10,000 roads, all stamped 08:10. It had not ended after
120 s, and a restarted node was still opening its store after 45 s. No release has this.

**Cause.** To find what a lost signal may have parted from a trip, every run of legs was compared with every
loose leg near it in time.

**Fix.** `model/loose_legs.py` finds them by place and time. A leg that one end has found is not found again for
the other ends of that hour. On 300 random logs, in metres and in degrees, the hidden roads are exactly those of before.

**Cost.** 100,000 loose legs over 300 days take 1.9 s, in place of 1.1 s.

**What was left.** Each start found the ends of the whole log again, so it could still take more than the promised 5 s.
These are single starts on a busy machine, with 100,000 roads on the map:

| Each day's 10,000 rows lie | 0.5.0 | By place and time | And each leg once an hour |
| --- | --- | --- | --- |
| At one time, as in the find | 1.4 s | 4.5 s | 3.2 s |
| Within a minute | 33 s | 20 s | 5.7 s |
| Within 50 minutes | 5.6 s | 25 s | 11 s |

The search round an end has since been given boxes of its own shape, wide in time and narrow in place. On a log like the last,
that took the distances measured from 117 a row to 66, and a start from 8.7 s of processor time to 6.0 s (single runs).
A start now resumes from a checkpoint of the ends: see [old-phones](../old-phones.md).

**What failed.** Boxes of 16 or 32 legs, in place of 8, gained nothing on the last of those logs.

**Test.** `tests/model/test_loose_legs.py`, which counts the distances measured. `tests/store/test_checkpoints.py` counts the rows that a start reads.
