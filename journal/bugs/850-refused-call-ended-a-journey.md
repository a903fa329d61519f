# 850. A call that was refused still ended an ongoing journey

**Status:** fixed

**Found by:** the work on 666

**How it showed.** A last leg whose `id` named another observation got 409, and its journey came out all the same.

**Cause.** Every leg that was sent was tried as a journey's last, whatever its receipt.

**Fix.** Only the legs of accepted calls are.

**Cost.** None.

**Test.** `tests/store/test_held_trips.py::test_a_call_that_is_refused_ends_no_journey`
