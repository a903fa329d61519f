# 1109. `/v1/shared` listed a suspended phone's offers

**Status:** fixed

**Found by:** the independent test under load, with no script

**How it showed.** The phone had withdrawn them all.

**Cause.** The list was read from the model, which a suspension leaves as it is.

**Fix.** It is empty while the device is suspended.

**Cost.** None.

**Test.** `tests/client/test_embedded.py::test_a_suspended_device_lists_nothing_as_shared`
