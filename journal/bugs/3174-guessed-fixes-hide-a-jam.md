# 3174. A navigator's guessed fixes hide a jam in a tunnel

**Status:** fixed

**Found by:** an independent tester, in `field/guessed_fixes_hide_a_jam_in_a_tunnel`

**How it showed.** The phone gave places at its old speed for a minute, and the true fixes returned 300 m behind. The tunnel was answered as 50 s for 171.

**Cause.** The matcher explained the return as a turn round, and timed the legs before it.

**Fix.** After a silence or a leap, a ride may leave a place of its last 2 minutes again, steadily and in the same direction. The fixes since then are dropped, and the legs from a minute before that place are doubted.
Guesses that never get ahead are [bug 3441](3441-guesses-that-never-get-ahead.md).

**Cost.** No timed leg of Porto's taxis is lost. After a true lap of a block, of which the end is in a gap, a minute's legs are doubted.

**What failed.** With no test of steadiness, wild fixes, a standing receiver's wandering and a second track of one route were all taken for guesses. Doubting only the leg that holds the place missed jams on the road before it.

**Test.** `tests/rides/test_doubts.py`.
