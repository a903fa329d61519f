# 1722. A quiet week became the usual time

**Status:** fixed

**Found by:** a trial from public bug reports

**How it showed.** On the first day after school holidays, a road of 120 s got 72 s (62 to 83), with no label.

**Cause.** A drop was taken to last, and a return needed six days.

**Fix, cost and what failed.** See [lulls](../lulls.md).

**Test.** `tests/model/test_odd_weeks.py::test_no_day_after_a_quiet_period_gets_a_wrong_time_with_no_warning`
