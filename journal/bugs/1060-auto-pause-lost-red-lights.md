# 1060. A recorder that writes no fix while standing lost its red lights

**Status:** partly fixed

**Found by:** the third independent test of the clients

**How it showed.** Only green legs were stored, and a trip of 414 s was given 243 s, with no label.

**Cause.** A junction within a gap of over 20 s was not timed, however short the way across that gap.

**Fix.** If the gap is about one step of the recorder's, and at most 100 m, the wait goes before its first junction.

**Cost.** A wait just after a junction may count for the road before it. With steps of over 100 m, legs with long waits are still dropped.

**What failed.** The first rule took any gap that the rider's pace could cover in the usual limit. An independent test found that it timed a jammed tunnel as free, and that with a fix every 90 s, 102 of 379 legs on real tracks were over 50% wrong. Now none of 20 is, as before.

**Test.** `tests/rides/test_matching.py`. The rest is expected to fail in `tests/known/test_wrong_matches.py`.
