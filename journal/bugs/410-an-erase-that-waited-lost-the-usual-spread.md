# 410. An erase on a tight disk threw away the usual spread

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After an erase that waited or was made in pieces, contexts that it had not touched went from a
confidence of 0.13 to 0.21. It was never released.

**Cause.** The usual spread was renewed while the erase's roads were withheld, and so from the others alone.

**Fix.** It is renewed again when they are shared again.

**Cost.** On a device's first day, such an erase gives it a usual spread before midnight.

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_an_erase_that_waited_keeps_the_usual_spread`.
