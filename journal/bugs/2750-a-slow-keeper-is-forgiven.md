# 2750. A hub forgives a keeper that its probes show to be too slow

**Status:** fixed

**Found by:** the story of [bug 319](319-a-keeper-that-slowed-unseen.md), on seed 2

**How it showed.** A keeper gets 200 ms more delay. Over 10 s later, a hub that had already left it sent it four more questions, and all timed out.
With one other timeout, which went to another keeper and was not traced, that refused 2.5% where 2% is allowed.

**Cause.** The first timeout gave the link a `fault` of 0.1, so the hub probed it every 2 s. Every probe took about 0.5 s.
But `Neighbour.retest` forgave 30% of the fault at each, whatever the last had shown, and `rtt_s` rises by only about 12% a sample.
After 10 s the fault was 0.012 and `rtt_s` was 0.128 s, below the 0.135 s at which `delay_s` begins to count. So `value` took the keeper for a good one.

**Fix.** A retest forgives nothing while the latest round trip is both poor and over 0.4 s, and `rtt_s` has yet to show that.
Seed 2 now refuses 0.5%, and the story's other 49 runs refuse what they did, at most 0.5%.

**Cost.** A link that is well again is forgiven one probe later. A slowing to under 0.4 s is forgiven as before.

**Test.** `tests/sim/test_slowed_keepers.py`
