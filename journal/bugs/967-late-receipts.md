# 967. Receipts are late when faults follow each other

**Status:** open

**Found by:** the random schedules

**How it showed.** In 21422 a receipt came 0.3 s late. In 21350 one came 6 s late.

**Cause.** In 21422 a gap of 30 ms between two cuts comes just as the wait of 6 s for two keepers ends, and begins it again. In 21350 two keepers of three are wiped, and the third is heard but loses most packets. A keeper is passed over only if a whole one has the record. Other seeds are not traced.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/known/schedules.toml`
