# 126. With a third of the boxes missing, a phone's labels outlasted its restart by minutes

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** On links that lost nothing, every answer stayed labelled for 200 s or more, while the hubs
vouched.

**Cause.** With no supermajority, a second home is probed after 5 s of silence, and the phone looked again up
to 3 s later. It sees only the latest packet, so it took the 8 s between two samples for a break.

**Fix.** After such a probe it looks again in half a second.

**Cost.** One more tick for each such probe.

**What failed.** Nothing.

**Test.** `tests/sim/test_false_breaks.py`. Its script, which can pass by chance, passed in its one run, on
the plain build.
