# 33. A revoked box went back to vouching for its own answers

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** 200 s after it learned of its revocation, it vouched for 95 s on a 60 s road.

**Cause.** Only replies whose reason was worth a retry became `not_admitted`. Alone, the box in time took itself
for a whole network.

**Fix.** While the device is not admitted, every reply says so, and no answer is vouched for.

**Cost.** The certificate is judged at each reply, which was not timed.

**What failed.** Nothing.

**Test.** `tests/client/test_callers.py::test_a_device_that_is_not_admitted_vouches_for_nothing`. On an
installed build, `revoked_box_goes_on_vouching` passes.
