# 318. A late reply was given to its own question as a repeat that was 1.5 s old

**Status:** fixed

**Found by:** the independent test of the routing and calendar fixes

**How it showed.** A question has a deadline of 5 s. The expert's reply is held up for 0.4 s, and the runner-up is frozen. The answer
came with no label, an `age_ms` of 1,529, and a `path` without the expert. 0.5.0 did the same.

**Cause.** The keeper had given the ask up, and was waiting for the runner-up. It kept the late reply, but still counted the expert as
silent for that query. So it took an answer that the query had itself fetched for one that was held from before.

**Fix.** A late reply marks the expert as reached, by the same code as one that comes in time. The `path` has the expert, and `age_ms` is 0.

**Cost.** None. The answer still waits for the runner-up.

**What failed.** Nothing.

**Test.** `tests/routing/test_idle_experts.py::test_a_reply_to_an_ask_that_was_given_up_is_no_repeat_for_its_own_question`.
