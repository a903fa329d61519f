# 911. An erase in a large store holds up observations

**Status:** open

**Found by:** `bench.node.erases`

**How it showed.** Among 10 million rows, observations waited [7 to 19 s](../erases.md), and roads were withheld for minutes. Converting a million rows also holds up the first start by 11 s.

**Cause.** The whole file is blanked in one step, and a store is converted before the node starts.

**What failed.** No fix was tried.

**Test.** `tests/known/test_long_steps.py::test_no_step_of_an_erase_grows_with_the_rows_that_stay` is expected to fail. The conversion has no such test.
