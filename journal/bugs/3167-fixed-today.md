# 3167. With `today` set, an answer had the real weekday's figures

**Status:** fixed

**Found by:** an independent tester, with `clients/fixed_today_gets_the_real_weekday`

**How it showed.** `seconds` was 60, beside a consensus of 178.

**Cause.** The desk picked the day's figures by the wall clock.

**Fix.** It goes by the node's `today`.

**Cost.** None.

**What failed.** Nothing.

**Test.** `test_with_a_fixed_today_an_answer_has_that_days_figures` in `tests/client/test_weekdays.py`.
