# 420. An exact retry got 409 if its id was like `van7/9f86d081884c7d65/1`

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** Trips were imported with no ids, and then sent twice with such ids. The second call was refused. It
came with the fix of 415, and was never released.

**Cause.** In the id of a trip that got it later, any 16 such digits were taken for the row's name under another map,
and rewritten.

**Fix.** They stay as they are if the call has them in the id of a row whose name they are not.

**Cost.** One more hash for each row of such a call, which was not timed.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_such_an_id_may_be_sent_again_for_a_trip_that_first_had_none`.
