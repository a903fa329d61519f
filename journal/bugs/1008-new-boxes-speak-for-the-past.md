# 1008. New boxes vouched for `unknown` after all the old ones were destroyed

**Status:** fixed

**Found by:** the third independent test of the operator's tools, and that of the core

**How it showed.** `status` named no zone, so `ca lost` looked needless.

**Cause.** A quorum was taken to remember the network's first record, though it had nobody from the earlier lists.

**Fix.** It must have over a third of each earlier list that boxes have left. Otherwise records may have begun with that list.

**Cost.** A new network whose first boxes are retired before it ever runs needs `init`.

**What failed.** Nothing.

**Test.** `tests/deposits/test_forgetting.py::test_new_boxes_do_not_speak_for_the_past_of_those_that_are_switched_off`.
