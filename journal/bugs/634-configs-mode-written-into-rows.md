# 634. The config's mode was written into rows

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** After `car` was corrected to `bike`, stored trips stayed cars, a log was stored twice, and a retry got 409.

**Cause.** The device filled the mode in before storing, though the store applies it as it learns.

**Fix.** That step is deleted.

**Cost.** Rows that 0.7.0 stored keep their mode, since nothing tells them from those that named it. Erase them and import them again.

**Test.** `tests/store/test_device_mode.py`
