# 3188. With `totals_only`, the TypeScript client stays on a box that refuses every leg

**Status:** fixed

**Found by:** an independent tester, in `clients/typescript_totals_only_stays_on_a_bad_box`

**How it showed.** Every client that began at a box that was cut off stayed there, with 183 s for a route of 400.

**Cause.** It judged a box by the legs' replies, and such a trip has none.

**Fix.** That of [bug 3403](3403-typescript-stays-on-a-suspended-box.md). A trip with no legs shows a working box if some of its time is vouched for.

**Cost.** An app whose routes have no vouched time at any box goes round the boxes, with a ping for each call. A box that vouches for some legs and refuses others is kept.

**Test.** `test_it_leaves_a_ready_box_that_refuses_through_its_own_trouble` in `tests/installs/test_typescript.py`, which tries every reason.
