# 263. A restore of the only box undid the fix for boxes that are installed late

**Status:** fixed

**Found by:** the independent test of the last routing and map fixes

**How it showed.** The only box was restored from a backup taken before any phone came. Boxes that had been
enrolled 32 days earlier were installed, and it died. 40 of 40 poor answers had no label. 0.5.0 labelled them.

**Cause.** The backup remembers `init` and has no note of the list's use, and the box takes the new list before it
vouches again (bugs 156 and 225).

**Fix.** A box that starts with a saved list on which it is the only hub counts that list as in use on that day. No
other hub could have a note of it.

**Cost.** If the first box of a network that grew long ago is restored from a backup of the time when it was alone,
it is needed for 30 days again, or until `hivewise ca publish --phones-know`.

**What failed.** Nothing. Counting every restored box's list was ruled out on paper: any old backup would then bring
bug 63 back.

**Test.** `tests/secure/test_list.py::test_a_restored_box_counts_the_list_that_it_had_before_boxes_came_late`.
