# 400. A poor answer can lack its label after a short cut in which the homes die

**Status:** open

**Found by:** the independent test of the routing fixes

**How it showed.** Askers, experts and two of their homes are cut off together, and the experts learn better offers. The homes die after 2 s, the cut heals after
7.8 s, and the experts are lost after 10.2 s. Some askers then get poor answers with no label. 0.5.0 does the same. In the simulator it shows on 1 of 12 seeds.

**Cause.** By the code, a home claims a supermajority until it dies, so the asker's silence is too short for a break. The expert's next pings can come
3.5 s after the asker's. `PRESENT_S + ASKER_BREAK_S < GRACE_S` leaves no time for that search.

**Fix.** None. Left to try: a shorter `ASKER_BREAK_S` for an asker that comes back to other homes than it had.

**Cost.** None.

**What failed.** A fix of [bug 83](83-busy-and-labels-linger.md) let it happen also where one of the homes restarts, and was undone.

**Test.** `tests/known/test_crashes_in_a_cut.py`, expected to fail. It passes where one home restarts.
