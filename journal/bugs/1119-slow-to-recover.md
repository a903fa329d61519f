# 1119. A few schedules are slow to recover from their last faults

**Status:** open

**Found by:** the random schedules, with more boxes than they had been played with

**How it showed.** After most of its 40 boxes returned with old disks, one ended with 405 good answers of 428. With no cap on boxes, `22139 --sleep`, `23199 --sleep --routes` and `24359 --deposit-s 0` also ended poorly. Seed 21518 has late receipts, and is filed here for lack of a known cause.

**Cause.** Not traced.

**Fix.** None.

**What failed.** No fix was tried.

**Test.** The seeds under this number in `tests/known/schedules.toml`
