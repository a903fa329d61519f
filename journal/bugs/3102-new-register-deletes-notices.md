# 3102. A new register deletes every notice

**Status:** fixed

**Found by:** an independent tester, in `transit/new_register_drops_notices`

**How it showed.** After `ca publish --new-register` a closed road had its usual time, and `--list` was empty.

**Cause.** They were deleted with the old register's deposits.

**Fix.** [Every box now keeps all notices](../notices-at-every-box.md), each with its register and its road's junctions and midpoint. In another register it holds for the road that agrees in two of id, junctions and midpoint. `ca publish` says so.

**Cost.** Up to 36 bytes more for each road. A notice whose road is not found has no effect.

**Test.** `test_in_a_new_register_it_stays_on_its_road_whatever_id_that_has` in `tests/deposits/test_notices_through_losses.py`.
