# 595. A calendar heard through another volunteer seems older than it is

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** Three volunteers reached the box only through a fourth. A fifth was paused 1 s before the box restarted with a new holiday. The box and
the fourth died 40 s later. On waking, the fifth said 140 s for 50 s, labelled `catching_up`, for the 30 s watched (2 of 2 runs). It came with the fix of 491.

**Cause.** A word that comes by way of another hub is dated by that hub's greeting, which is not renewed. So the two words seem under 10 s apart, and both stand.

**Fix.** A box stamps its calendar once, when it loads it, and the stamp travels unchanged. A signed calendar has a number.

**Cost.** None.

**What failed.** Dating the word by the link's heartbeats gets this case right, but that was the cause of 491, which is worse.

**Test.** `tests/editions/test_carrying.py::test_the_later_word_wins_however_many_missed_it_and_however_it_came`.
