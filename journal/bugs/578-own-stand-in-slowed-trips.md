# 578. The search for a device's own stand-in made trips over unknown roads run out of time

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** With the owner's token, 300 unknown legs took 106 ms, against 56 ms before the fix of 495.
With a deadline of 100 ms, 10 of 15 such trips were accepted and then given up.

**Cause.** For each refusal, `Store.published_model` made two calls for each of the road's 192 slots.

**Fix.** One built-in filter goes over the range of the road's contexts.

**Cost.** That one pass remains.

**What failed.** Nothing.

**Test.** `tests/client/test_own_nearby.py::test_an_unknown_road_costs_no_call_for_each_of_its_slots`.
