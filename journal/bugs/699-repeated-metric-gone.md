# 699. The metric `repeated` is gone, with no upgrade step

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** `events_total{event="repeated"}`, which 0.6.0's manual lists, was missing.

**Cause.** The new router never counted it.

**Fix.** A hub counts the live answers that it repeats.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_plain_mistakes.py::test_a_box_counts_the_live_answers_that_it_repeats`
