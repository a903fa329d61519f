# 3640. A trace in whole minutes with a long rest is stored with wrong times

**Status:** fixed

**Found by:** an independent tester, in `store/whole_minutes_with_a_long_rest`

**How it showed.** A logger was left on for an hour after a drive of 6 minutes, and a spreadsheet dropped the seconds. A road of 100 s was vouched for as 73 s. It is [bug 3408](3408-trace-in-whole-minutes.md) by another way.

**Cause.** A trace was taken for a fix a minute if its fixes moved within no more than a tenth of all its minutes. Minutes at rest counted too, though they look alike whatever the recorder.

**Fix.** Only the minutes in which the rider travelled count. The script's roads of 21, 100 and 22 s are answered as 21.5, 99.5 and 21.5 s.

**Cost.** Such a trace is now refused if its fixes do not come evenly, as one with no rest already was.

**Test.** `tests/rides/test_doubts.py`.
