# 345. Short deadlines stayed refused after a burst

**Status:** fixed

**Found by:** the independent test of the clients, files and store, as a lead

**How it showed.** Just after large trips on busy cores, a phone refused 20 of 20 questions with 50 ms as
`timeout`. At one every 50 ms, up to 19 were refused before the first answer. 0.5.0 also refused 20 of 20.

**Cause.** The burst raised the link's measured round trip above what such a question has left, so none was
sent. Only traffic could lower it again.

**Fix.** A phone that refuses a question unsent for that reason probes the link. In the same run at most 2
were then refused.

**Cost.** A phone whose link really is too slow for its app's deadline sends a probe in place of each
question, one at a time.

**What failed.** Nothing.

**Test.** `tests/sim/test_short_deadlines.py::test_a_slow_moment_costs_one_question_with_a_short_deadline`.
