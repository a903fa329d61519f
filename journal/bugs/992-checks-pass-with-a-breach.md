# 992. A run can pass though nodes broke their word

**Status:** open

**Found by:** the project's own review of 0.7.0

**How it showed.** `lab check` exits with 0 although acknowledged observations were never offered. It only warns of that, of late starts and of a central index. Random schedules also [excuse some breaches](../retold-stories.md#what-is-excused-beyond-the-promises), which they count by name.

**Cause.** Only the five numbered promises decide the verdict.

**What failed.** No fix was tried. Some starts are known to be late (79, 82), so those runs would fail.

**Test.** `tests/known/test_lenient_checks.py::test_a_run_fails_if_acknowledged_observations_are_never_offered` is expected to fail.
