# 3504. A new register opens a closed road that had been split

**Status:** fixed

**Found by:** an independent tester of the new notices

**How it showed.** A closure followed its road through a split. The same map was then published as a new register, and the pieces were open.

**Cause.** The order names the whole road, and only the old register recorded what that became.

**Fix.** A road that the new register lacks is sought by its place: as up to six pieces between its junctions whose middle is at its midpoint, or as a longer road at the one junction that is left. A sharply bent road, or the middle one of three that were joined, is still not found, as docs/notices.md says of any such road.

**Test.** `test_in_a_new_register_it_stays_on_the_roads_that_its_own_became` in `tests/deposits/test_notices_through_losses.py`.
