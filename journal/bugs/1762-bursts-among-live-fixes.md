# 1762. Bursts were missed among live fixes, and live fixes were taken for bursts

**Status:** fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** With two fixes a second, and an app that went to the background now and then, roads of 23 s were up to 29 s out. A ride that began with a burst gave one 8 s. And 19 s of true fixes between two tunnels were cut down to one, with a false time.

**Cause.** Fixes under 0.8 s apart made one row, so a burst and the live fixes after it were judged together. Any row of up to 20 s beside a long silence was a burst, and a ride's first has no silence before it.

**Fix.** A row is cut where its steps reach the recorder's usual pace. It is a burst only if it lasts under 3 s, or its fixes come faster than a recorder writes them or a rider moves. A first row that leaps needs no silence.

**Cost.** See [the second test](../second-test-of-rides.md#bursts).

**Test.** `tests/rides/test_misleading.py`, from `test_a_burst_that_live_fixes_follow_gives_no_wrong_time` on.
