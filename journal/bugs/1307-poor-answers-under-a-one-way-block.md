# 1307. Under a long one-way block, too few live experts are reached

**Status:** open

**Found by:** the random schedules, with `24126 --most-boxes 40 --deposit-s 0`

**How it showed.** Seventeen of 41 boxes could send nothing to the rest or to any phone, for 72 s, and all devices were asked live. Only 88.2% of that stable period's answers were near the best. No label was missing.

**Cause.** Not traced.

**Fix.** None.

**What failed.** Nothing was tried.

**Test.** That seed, in `tests/known/schedules.toml`
