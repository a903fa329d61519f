# 1117. Starts and receipts are late among boxes that keep stalling

**Status:** open

**Found by:** the random schedules, once [their judge's excuses](../excuses.md) were taken back

**How it showed.** In most of these schedules, boxes are wiped or restarted and then starved of processor time. They, or new phones that need them, take over 5 s to be ready. Some receipts are late too.

**Cause.** Not traced. The seeds are filed by that fault, which the judge used to excuse.

**Fix.** None.

**What failed.** No fix was tried.

**Test.** The seeds under this number in `tests/known/schedules.toml`
