# 1118. Amid faults, replaced answers are served or pooled for over 10 s

**Status:** open

**Found by:** the random schedules, once [their judge's excuses](../excuses.md) were taken back

**How it showed.** Up to 30 replies in a schedule. Seed 21440 takes only a restart of both boxes, a lossy phone and a cut. `47126 --sleep`, which CI does not play, has one too.

**Cause.** Not traced. The judge now also counts a change's 10 s while faults go on, and it is not yet shown that it is right in each.

**Fix.** None.

**What failed.** No fix was tried.

**Test.** The seeds under this number in `tests/known/schedules.toml`
