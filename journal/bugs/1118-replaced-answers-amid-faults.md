# 1118. Amid faults, replaced answers are served or pooled for over 10 s

**Status:** partly fixed

**Found by:** the random schedules, once [their judge's excuses](../excuses.md) were taken back

**How it showed.** Up to 30 replies in a schedule. Seed 21440 takes only a restart of both boxes, a lossy phone and a cut. `47126 --sleep`, which CI does not play, has one too.

**Cause.** There were four. In 21440 and 23108 a phone told only a volunteer (bug 1220). In 23033 and 21285 a keeper was passed over, or was known to no phone (1205 and 1206). 47126 is limit 917.

**Fix.** Each of those has its own.

**What is left.** `23108 --most-boxes 40 --sleep --routes` passed with the fix of bug 1220, and fails again since a later reshuffle, with 28 superseded answers. Every box is paused for 15 s,
eight phones are restored meanwhile, and one is then cut off. That is not traced.

**Test.** Each of those has a story that does not depend on the draw. 23108 is in `tests/known/schedules.toml`.
