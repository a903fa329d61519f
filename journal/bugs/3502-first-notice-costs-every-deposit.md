# 3502. If a network's first notice is cut short, every box distrusts its disk

**Status:** fixed

**Found by:** an independent tester of the new notices

**How it showed.** All three boxes were killed while they saved the first notice, or their disks were full. Each then took its disk for a copy, and no sleeper was answered for.

**Cause.** A file counts as written once it has a note. The new file `notices` had bytes and no note, as a copy has, and that voided the sound `deposits` beside it. It came with the fix of 3101, and was in no release.

**Fix.** A file of notices that has never had a note has confirmed nothing, so it does not count as lost. A copy that is put over the file, or restored with its note, is still noticed. One whose note is deleted too is not, and neither was a deletion of both.

**Test.** `test_a_first_notice_that_is_cut_short_costs_no_deposit` in `tests/deposits/test_box_shelf.py`.
