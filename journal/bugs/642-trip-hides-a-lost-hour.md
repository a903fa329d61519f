# 642. A trip hid that the next hour's answer was lost

**Status:** fixed

**Found by:** the independent test of clients

**How it showed.** With the box that knew hour 8's jam dead, a trip at 07:55 fell from 244 to 120 s, with `vouched_share` 1.

**Cause.** A leg gave a refused hour no weight, whatever the reason.

**Fix.** Unless the reason is `unknown`, the leg is labelled, and that hour's share of it is not vouched for.

**Cost.** More trips are `degraded` during faults.

**Test.** `tests/model/test_routes.py::test_a_leg_that_leans_toward_a_lost_hour_is_labelled`.
