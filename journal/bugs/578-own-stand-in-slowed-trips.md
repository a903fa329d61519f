# 578. The search for a device's own stand-in made trips over unknown roads run out of time

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** With the owner's token, 300 unknown legs took 106 ms, against 56 ms before the fix of 495.
With a deadline of 100 ms, 10 of 15 such trips were accepted and then given up.

**Cause.** For each refusal, `Store.published_model` made two calls for each of the road's 192 slots.

**Fix.** One built-in filter goes over the range of the road's contexts.

**Cost.** That one pass remains: 300 unknown legs take 86 ms, against 69 ms with the ask-token.
With a deadline of 100 ms none of 15 is given up. The median reply then comes within 15 ms with either token, so most seem to be refused at once.

**What failed.** Nothing.

**Test.** `tests/client/test_own_nearby.py::test_an_unknown_road_costs_no_call_for_each_of_its_slots`.
