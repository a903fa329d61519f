# 2000. Slow keepers that have many new records to compare never finish

**Status:** partly fixed

**Found by:** `test_boxes_that_were_six_times_slower_for_ten_seconds_are_back_within_twenty`, when new heartbeats moved the moment of its keepers' pulls

**How it showed.** 60 phones deposit at 20 boxes, which then have a hundredth of a core each. If the keepers have not yet pulled since the deposits, they stay fully busy and answer under a quarter of the questions for 24 s, which is as long as it was played.
With ten seconds at a sixth of that speed as well, they answered 10% after 45 s. The code before the new heartbeats does the same, for two of four starting times a second apart.

**Cause.** Each keeper pulls from all 19 fellows at once, and each reply names 16 kB of records. That is about 5 s of work. A box drops packets that have waited a second, so pages are lost and asked for again: 35 kB a second goes on being sent.

**Fix.** Each fellow is pulled at its own moment in the 4 s, so no pull is later than before. For all four starting times, 91 to 98% are then answered 20 to 30 s after the slowdown.
At rest, the same boxes answered 92% in their first 5 s when all pulls came together, and now answer all.

**What is left.** The work is the same. While it lasts a third or less are answered, now at every starting time, and only 50 to 78% from 10 to 20 s after the slowdown.

**What failed.** These were answered 20 to 30 s after the slowdown, for the two starting times that fail.

| | |
| --- | --- |
| As it is | 10%, 45% |
| No new page while the link has one under way | 13%, 59% |
| A whole keeper pulls from a few fellows at a time | 13%, 95% |
| Both, and no such pull while it is behind | 58%, 97% |

None was kept, since none ends it, and each delays the changes that have no receipt. Pages that shrink with a keeper's speed were not tried.

**A second reader's figures.** The story that found it has a first 5 s at a hundredth of a core, and a last 10 s after the slowdown. It requires 95% in both.

| The phones start later by | 0 s | 1 s | 2 s | 3 s |
| --- | --- | --- | --- | --- |
| Before the new heartbeats | 100%, 99% | 100%, 99% | 36%, 10% | 22%, 12% |
| Now | 36%, 87% | 38%, 95% | 44%, 98% | 43%, 95% |

So the boxes now come back from all four, and the story now fails at all four.

**Test.** That story, in `tests/sim/test_recovery.py`, is expected to fail, and passes after a rest of 5 s. A shorter one in `tests/known/test_coming_back.py` now passes, though no change was aimed at it.
