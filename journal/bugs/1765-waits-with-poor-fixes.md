# 1765. A wait whose fixes are pushed aside is taken for a stop off the road

**Status:** partly fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Fixes drifted by 3 m, but by 20 m round one junction. Waits of 60 s there were timed in 26 to 36 rides of 40, and free runs in 37 to 40. With 10 m it was 36 to 40. With the same error all along the ride, of up to 15 m, hardly a wait was lost.

**Cause.** The rule of [1700](1700-stop-off-the-road.md) allows for the ride's usual error, and not for a worse one in one place.

**Fix.** For a wait of up to 2 minutes, within 80 m before a junction, the error is measured there. It shows in how the standing fixes wander across the road, and in how far off the fixes still are past the junction.
An unmapped loop has ended by then, which is why the fixes before the wait are not used.

Waits of 60 s, where the error is 20 m within 50 to 200 m of the junction, are out of 160. Stops of 45 and 180 s are 16 to 60 m off the road, in a drive, on a loop or across the corner, and out of 576.

| The error is taken from | Waits timed, with a fix every 1 s | 5 s | 15 s | Stops believed |
| --- | ---: | ---: | ---: | ---: |
| The whole ride, as before | 95 | 104 | 76 | 38 |
| Any fixes past the junction | 145 | 139 | 77 | 74 |
| Moving fixes past it | 130 | 119 | 76 | 40 |
| Those, and the wander between two matched fixes | 147 | 141 | 86 | 42 |
| Those, and the wander in the whole wait | 152 | 147 | 102 | 47 |
| The same, for up to 2 minutes (chosen) | 152 | 147 | 102 | 43 |

**Left.** Free runs are timed in 159 or 160. So 5 to 8% of such waits are still lost, and a third with a fix every 15 s. Four fixes that lie together 20 m aside are just those of a stop there.

**An independent test.** Rides on Leipzig's streets had six places each where fixes were pushed steadily aside, by about 20 m. Of 135 waits, 131, 124 and 122 were timed, with a fix every 1, 5 and 15 s. With no such places, 99 to 100% were.

**Cost.** 5 more of the 576 stops are believed.

**Test.** `tests/rides/test_misleading.py`. What is left is expected to fail in `tests/known/test_wrong_matches.py`.
