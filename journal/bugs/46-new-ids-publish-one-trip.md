# 46. A map with new ids published the one trip that was waiting

**Status:** fixed

**Found by:** the independent test of the store, and that of the model

**How it showed.** After a renumbering, 8 of 8 answers moved by the single trip that had been waiting for a
step.

**Cause.** The count of waiting trips was looked up under the new id. It was also lost when a road was set
aside.

**Fix.** The counts follow their roads, and those of a lost road are stored until it returns.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py`: `test_a_trip_that_waits_for_a_step_goes_on_waiting`.
