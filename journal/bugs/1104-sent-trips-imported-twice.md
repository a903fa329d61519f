# 1104. Importing the log of trips that were sent stored them again

**Status:** fixed

**Found by:** the script for bug 17, run again

**How it showed.** Two trips that had been sent with no id were stored again from their log. The four rows were published, though two trips may not be.

**Cause.** The fix of 635 went further than its fault. That needed only that a send with no id takes no stored row.

**Fix.** A file's row with no id takes an equal row that was sent, as in 0.7.0.

**Cost.** The order now matters: a send with no id that comes after the import is another trip.

**Test.** `tests/store/test_durability.py::test_a_logged_trip_counts_once_and_a_send_with_no_id_is_always_another`
