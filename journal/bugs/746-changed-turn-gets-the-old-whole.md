# 746. A turn that had changed got the whole road's old time

**Status:** fixed

**Found by:** the independent test of these fixes

**How it showed.** After five doubled days, the way straight on got 32 s for 60.

**Cause.** The other exit had under three trips since, so there was nothing to differ from. The figures of all trips had missed the change.

**Fix.** An exit also has its own figures if it differs from the trips behind the whole.

**Cost.** None.

**Test.** `tests/model/test_turns.py::test_a_turn_that_has_changed_keeps_its_figures_though_the_whole_missed_the_change`.
