# 675. An embedded phone's first `ask_many` after a rest is late

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** After 22 s idle, 1,000 questions took 438 to 973 ms, and all were refused.

**Cause.** Each question that found no link ran the phone's tick, which tries every waiting question again.

**Fix.** They share one tick.

**Test.** `test_many_questions_that_find_no_link_are_not_all_tried_again_for_each` in `tests/deposits/test_pacing.py`.
