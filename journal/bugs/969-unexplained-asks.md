# 969. After a surge, a repeat seems to have started an ask that no hop counts

**Status:** open

**Found by:** the random schedules with `--deposit-s 0`

**How it showed.** 20747 had one such reply, 26 s after a surge. 9700215 had four, from 20 s after one.

**Cause.** Probably none in the router: both seeds shrink to a surge, and a keeper that lends copies asks their experts unprompted. The checker allows for that for 20 s. The packets were not traced.

**Fix.** None yet. Keepers could record when they lend, so that the checker need not guess.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/known/schedules.toml`, while a schedule shows it.
