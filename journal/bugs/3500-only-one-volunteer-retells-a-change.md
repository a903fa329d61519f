# 3500. A change made while the boxes are away is lost with the one volunteer that took it

**Status:** fixed

**Found by:** schedule 21440, on the draw that the copies under loss gave it

**How it showed.** Both boxes were down. A phone that was acting as a hub changed an answer, and gave the record to the other volunteer. It was cut off 0.7 s after the boxes returned.
They served its replaced answer for minutes, with a label, though the other volunteer was with them and had the change.

**Cause.** Only the volunteer that was a change's entry owed it to the boxes as hearsay, and never for its own changes. Those that kept the record could not tell which records take answers back.

**Fix.** A batch between volunteers names those records, and each volunteer that is sent one owes it to the boxes too.

**Cost.** The boxes hear a change from each volunteer that kept it, and not from one.

**Test.** `test_a_change_reaches_the_boxes_though_the_volunteer_that_took_it_never_does` in `tests/deposits/test_hearsay.py`.
