# 3441. A navigator's guesses that end short of a tunnel's mouth are believed

**Status:** open

**Found by:** the fix of [bug 3174](3174-guessed-fixes-hide-a-jam.md)

**How it showed.** The guesses passed a junction in the tunnel, and ended before its mouth. The jammed road before that junction was timed as clear.

**Cause.** The ride never passes a place twice, so nothing shows that the fixes were made up.

**What was tried.** The fix of bug 3174 needs the true fixes to return behind the guesses. These fixes are also those of a rider who truly got so far, and then waited while the recorder paused. To doubt the minute before every such wait would label the roads before lights.

**Test.** It is expected to fail in `tests/known/test_wrong_matches.py`.
