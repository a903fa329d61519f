# 516. A restore, or any pause in sharing, threw away the usual spread

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After a restore, an erase of another road and `control --share`, an interval of 34 to 106 s was 55 to
66 s until midnight. So too if a midnight passed while sharing was off, as in 0.5.0.

**Cause.** The usual spread is taken from what is published, and nothing was. A day's first start with new ids had the
same fault: it took the spread before the contexts had their new ids.

**Fix.** The store notes when sharing stops. If the spread was renewed since, it is renewed when sharing returns.
A start takes it after following the map.

**Cost.** One more field in the store's state.

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_a_pause_in_sharing_leaves_no_mark_on_the_usual_spread` and the test after it.
