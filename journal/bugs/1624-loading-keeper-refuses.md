# 1624. A large keeper that restarted refused what its fellow could answer

**Status:** fixed

**Found by:** an independent study of large keepers

**How it showed.** With a million answers and a fellow that vouched, it refused its own askers from 13 to 39 s after a restart, and from 12 to 47 s after a wipe.

**Cause.** A keeper passed questions on for only its first 10 s.

**Fix.** It also does so while it is still reading its disk or fetching, if a fellow keeper is present that is not young.

**What failed.** Passing on until the table had been whole once. Where no table can become whole, a keeper with its disk then sent its questions to a wiped one.

**Test.** `tests/sim/test_sick_boxes.py::test_a_keeper_that_is_still_fetching_passes_questions_on`
