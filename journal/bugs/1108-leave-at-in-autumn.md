# 1108. In autumn's repeated hour, `leave_at` could be read an hour early

**Status:** fixed

**Found by:** the independent test of the clients and connectors, with no script

**How it showed.** It had no offset unless `arrive_by` had one.

**Cause.** JSON cannot say which pass of that hour a time with no offset is in.

**Fix.** In the second pass it always has its offset.

**Cost.** For that hour, an app that sent no offset gets one back.

**Test.** `tests/rides/test_planning.py::test_a_time_to_leave_in_the_second_pass_of_autumns_hour_has_its_offset`
