# 196. On a nearly even grid, shifted ids and a new survey gave the next street's answer

**Status:** fixed

**Found by:** the independent test of the fixes for maps and calendars

**How it showed.** A van with the old map gave 30 s for a 120 s street, vouched for. Stored trips went to the
next street too.

**Cause.** The ids seemed to have moved by a block, and the survey's errors made the lengths look varied enough
to bear that out.

**Fix.** A move is not certain if most landmarks have a like road where they were, and have not kept their
lengths exactly.

**Cost.** Such a grid that really has moved by whole blocks, in the same export as a new survey, is in doubt.

**What failed.** Nothing.

**Test.**
`tests/sim/test_other_maps.py::test_ids_that_shift_by_a_block_on_a_grid_that_is_surveyed_again_are_not_believed`.
