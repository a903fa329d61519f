# 3176. Rounded longitudes move waits to the next road

**Status:** fixed

**Found by:** an independent tester, in `field/rounded_longitudes_move_waits_to_the_next_road`

**How it showed.** With longitudes of three decimals, a wait 8 m before lights was placed past them: 59 s for 100.

**Cause.** Nothing noticed that the fixes lay on a grid of 70 m.

**Fix.** A ride is refused, naming the cause, if all its latitudes or longitudes are whole thousandths, and five or more differ.

**Cost.** Such rides are not stored. Every one errs alike, so more of them would not help.

**Test.** `tests/rides/test_doubts.py`.
