# 198. A box in another time zone answered for another hour for seconds after each start

**Status:** fixed

**Found by:** the independent test of the fixes for maps and calendars

**How it showed.** With 19,500 contexts it gave over 100 unlabelled answers of 151 s, where the truth was 45.

**Cause.** The fix of bug 112 goes over a model 100 contexts at a time, and trusted those that it had not
reached.

**Fix.** Until it has finished, each answer is checked as it is given.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_no_answer_waits_for_a_large_model_to_be_gone_over`.
