# 395. A box that was rolled back to 0.5.0 kept its vote on the calendar

**Status:** fixed

**Found by:** a tester's lead

**How it showed.** In a test, two boxes came back with greetings like those of 0.5.0. Their earlier settings went on outvoting the third box.

**Cause.** A box that told no calendar counted as away, and so voted as it was last heard, whatever its settings had become.

**Fix.** A greeting with no calendar ends that box's vote.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_box_that_is_back_on_a_release_with_no_vote_loses_its_own`.
