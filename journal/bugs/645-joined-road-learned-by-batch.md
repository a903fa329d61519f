# 645. A joined road's legs were added up only within a batch

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A kill changed 242 s to 80 for good. One journey that came a leg at a time was published as three trips.

**Cause.** Legs were linked within one call, one part of a relearning, or the few rows that a start learns anew.

**Fix.** A new leg is learned with the stored legs round it, and only the difference is taught. A named journey that turned into a further part waits for that leg. If a learned time changes all the same, the road is learned again, and moves only by a whole step. See [the design](../rows-alone.md).

**Cost.** Each leg on a joined road reads five hours of that road's rows, which takes 0.14 s a call at 300 vehicles an hour. Such a road is learned again in one slice. A named journey whose last timed leg ends inside a joined road counts for it only once a later one has come.

**Test.** `tests/store/test_winding.py`, `tests/store/test_joined_roads.py` and `tests/store/test_misled_store.py`
