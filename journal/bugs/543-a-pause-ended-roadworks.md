# 543. A pause of four days in roadworks dropped their trips

**Status:** fixed

**Found by:** the independent test of the model's last fixes

**How it showed.** Roads took 90 s for 40 days, 270 s for 10, 90 s for 4, and then 270 s again. Of 200, 189 said under 200 s,
with no label, against 5 in 0.5.0. It came with the fix of 501, and was never released.

**Cause.** Four days were enough for a return to the earlier level, where other changes take six or more.

**Fix.** Six of the days since a spell must be nearer to their own level than to the spell's.

**Cost.** A true return shows after six trips at the earliest. After eight, the same 7, 7 and 10% of the roads in 501's test are off.

**What failed.** Nothing.

**Test.** `tests/model/test_odd_weeks.py::test_a_pause_of_four_days_does_not_end_roadworks`.
