# 545. Smooth legs ruled out lights on legs that nobody knew

**Status:** fixed

**Found by:** the independent test of the last fixes to the store and to routes

**How it showed.** A route had 40 smooth legs, and 10 unknown ones with lights. Its interval covered 36% of trips, against 100% just
before, and 1% in 0.5.0. Routes with a few crossings fell from 76 and 80% to 62 and 63%. It was never released.

**Cause.** The fix of 550 let a route's smooth legs shrink the allowance for stops on all of its legs.

**Fix.** That fix is undone. An interval that is too wide does less harm than one that most trips overrun.

**Cost.** Bug 550 is open again.

**What failed.** Nothing else was tried.

**Test.** `tests/model/test_smooth_routes.py::test_smooth_legs_rule_out_no_lights_on_legs_that_nobody_knows`.
