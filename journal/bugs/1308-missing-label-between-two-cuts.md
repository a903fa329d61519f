# 1308. A label was missing as one cut gave way to another, during a change of list

**Status:** open

**Found by:** the random schedules, with 21238

**How it showed.** One answer of 0.417 was vouched for while a box offered 0.476. It shrinks to a box's heavy loss, a partition of 25 s in which a box is added, and a second partition that begins 0.07 s before the first ends. The question came 0.4 s later.

**Cause.** Not traced.

**Fix.** None.

**What failed.** Nothing was tried.

**Test.** That seed, in `tests/known/schedules.toml`
