# 1723. Saturday answered for Sunday

**Status:** fixed

**Found by:** a trial from public bug reports

**How it showed.** A street of 60 s on Sundays got 148 s, with no label.

**Cause.** A context knew only weekdays and weekends.

**Fix, cost and what failed.** See [weekdays](../weekdays.md).

**Test.** `tests/model/test_weekdays.py`
