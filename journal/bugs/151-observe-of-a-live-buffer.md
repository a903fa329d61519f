# 151. `observe` of a deque raised if another task added to it

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** With 1,500 trips it raised `deque mutated during iteration`.

**Cause.** The fix of bug 71 pauses between pieces, and copied only a list first.

**Fix.** Any collection is copied.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_odd_apps.py::test_a_buffer_may_grow_while_it_is_sent`.
Its script passes on an installed build.
