# 913. A hub's memory of visits has no bound

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** It held every request of the last 15 to 30 s.

**Cause.** It was turned over only by time.

**Fix.** It is also turned over at 120,000 requests. At a hub's best measured rate of 20,000 a second, that is longer
than any deadline, so a resend is still known.

**Test.** `test_a_hub_remembers_only_so_many_visits` in `tests/deposits/test_pacing.py`.
