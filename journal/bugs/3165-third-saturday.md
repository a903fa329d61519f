# 3165. A rider with three to five Saturdays lifted Sunday's label

**Status:** fixed

**Found by:** an independent tester, with `model/third_saturday_lifts_sundays_label`

**How it showed.** Nobody had driven on a Sunday, and it was given Saturday's time with no label.

**Cause.** A device named its one day from four dates, but its steps come at three and six.

**Fix.** It names that day from three dates.

**Cost.** A rider whose first three dates fall on one weekday by chance is no witness of the others.

**What failed.** Nothing.

**Test.** `test_a_rider_of_three_saturdays_is_no_witness_of_sunday` in `tests/model/test_weekdays.py`.
