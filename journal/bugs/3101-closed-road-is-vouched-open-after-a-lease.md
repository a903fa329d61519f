# 3101. A closed road is vouched for as open once its keepers have been down for a lease

**Status:** fixed

**Found by:** an independent tester, in `transit/closed_road_is_vouched_open_after_a_lease`, `load/notice_is_lost_after_a_lease` and `keepers/cleared_notice_returns_after_a_lease`

**How it showed.** With a road's keepers down, a stand-in gave its usual time with no notice and no label, from 258 s on with deposits off. Keepers that had missed a clearing closed the road again.

**Cause.** A table is whole once every earlier deposit has lapsed. A notice was a record in that table, but lasts up to 30 days.

**Fix.** [Every box now keeps all notices](../notices-at-every-box.md), so no lease bears on them.

**Cost.** Every box holds every notice, and a receipt needs more disks. [The entry](../notices-at-every-box.md) has the figures.

**Test.** `test_a_stand_in_has_it_before_and_after_the_lease` and the generative `test_after_any_faults_losses_and_days`, in `tests/deposits/test_notices_through_losses.py`.
