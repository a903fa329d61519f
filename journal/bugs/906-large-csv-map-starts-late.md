# 906. A box with a large CSV map starts late

**Status:** open

**Found by:** the independent test of the operator's tools

**How it showed.** It took [5.4 s](../outside-scripts.md), where 5 s is promised. Its late replies during a reload are bug 566.

**Cause.** The start was not profiled.

**What failed.** No fix was tried. In one later run of the finder's script, on 500,000 roads, the box was ready in 3.8 s and a phone in 4.6 s. Its reload still had 2 late replies of 74.

**Test.** The start has none, since only a timer shows it. For the reload, `tests/known/test_long_steps.py::test_the_garbage_of_a_changed_csv_map_does_not_grow_with_the_model` is expected to fail.
