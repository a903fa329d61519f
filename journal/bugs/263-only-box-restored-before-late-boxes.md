# 263. A restore of the only box undoes the fix for boxes that are installed late

**Status:** open

**Found by:** the independent test of the last routing and map fixes

**How it showed.** The only box was restored from a backup taken before any phone came. Boxes that had been
enrolled 32 days earlier were installed, and it died. 40 of 40 poor answers had no label. 0.5.0 labelled them.

**Cause.** The backup remembers `init` and has no note of the list's use, and the box takes the new list before it
vouches again (bugs 156 and 225).

**Fix.** None yet. A restored box could count its list as in use, but only where no other hub knows better.

**Cost.** None.

**What failed.** No fix was tried.

**Test.** `tests/secure/test_list.py::test_a_restored_box_counts_the_list_that_it_had_before_boxes_came_late`,
which is expected to fail.
