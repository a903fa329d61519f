# 3170. A quick recorder's true times are rewritten as a batch

**Status:** fixed

**Found by:** an independent tester, in `field/quick_recorder_between_tunnels_gets_wrong_times`

**How it showed.** With ten fixes a second, and 17 s of sky between two tunnels, a road of 50 s was answered as 67 s.

**Cause.** Any brief row of quick fixes beside a long silence was taken for a batch, whatever speed its own times gave.

**Fix.** A row is a batch only if its times are impossible: twice a hurried speed, a hurried speed straight from standing, or over 28 fixes a second.
If a ride has such a row, its app stamps on arrival. Then its other rows are batches too, if they came at about that rate or last under 3 s.

**Cost.** A batched ride that creeps all the way, and is stamped slowly, is now believed. Its fixes are those of a quick recorder that pauses.

**What failed.** Comparing only the rates left out a ride's short last batch, whose jitter hides its rate. That failed three tests of late batches.

**Test.** `tests/rides/test_doubts.py`.
