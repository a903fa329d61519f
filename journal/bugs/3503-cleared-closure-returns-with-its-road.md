# 3503. A cleared closure returns when an edition brings its road back

**Status:** fixed

**Found by:** an independent tester of the new notices

**How it showed.** A closed road was split, and both pieces were cleared. The next edition had the road whole again, and closed.

**Cause.** Orders for a road's pieces replaced its own only for those pieces. It came with the fix of 3320.

**Fix.** Later orders for roads that together had all of a road replace its own. If only some of its pieces were cleared, it stays closed.

**Test.** `test_a_road_that_comes_back_has_what_was_last_said_of_its_pieces` in `tests/deposits/test_notices_through_losses.py`.
