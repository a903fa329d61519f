# 3320. A notice does not follow its road through a split or a join

**Status:** fixed

**Found by:** a reading of the limits in docs/notices.md

**How it showed.** After an edition, the pieces of a closed road were answered as open. The docs said to give the notice again.

**Cause.** It was filed under the old id, at the old zone's keepers.

**Fix.** [Every box now keeps all notices](../notices-at-every-box.md), and works out on reading which of the present roads each bears on. A joined road takes the worst of its parts'. A later command for a piece replaces it there.

**Cost.** For a moment after an edition, a box with thousands of notices labels while it traces them.

**Test.** `test_it_follows_its_road_through_splits_and_joins` in `tests/deposits/test_notices_through_losses.py`.
