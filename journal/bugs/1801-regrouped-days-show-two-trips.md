# 1801. Days that were grouped anew could show two trips by difference

**Status:** fixed

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** In 4 of 8,920 steps, the sum of two new groups of days differed from earlier figures by two trips. With the fix of 1800 alone, one step differed by a single trip.
That was counted in the trips behind the figures, which are then rounded. No trip's time was recovered.

**Cause.** Each group had to move by a step, and so had all together, but not two groups of three.

**Fix.** Every sum of the new groups is compared with every sum of the old. If a pair differs by less than a step, the old groups stay.

**Cost.** A regrouping may wait for one more step. None of 27,989 steps now shows such a difference.

**Test.** `tests/model/test_weekdays.py::test_nor_when_days_are_grouped_anew`
