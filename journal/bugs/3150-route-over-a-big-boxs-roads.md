# 3150. A route over roads that a box knows well takes 0.7 to 1 s

**Status:** fixed

**Found by:** an independent tester, with `keepers/route_over_a_big_boxs_roads_is_late`

**How it showed.** Twelve routes of twelve were late, over the roads of a box with 23,000 offers in the zone.

**Cause.** For each reply the keeper went over all of that expert's offers, to renew those that had answers.

**Fix.** Each answer notes the digest that it came with, and all of a record's offers share the last digest that was heard. So one assignment renews or ends them all. The routes now take 0.01 to 0.03 s.
An answer from between a change and its undoing is no longer renewed either.

**Test.** `test_a_reply_of_a_live_expert_costs_the_same_whatever_else_it_offers` in `tests/deposits/test_growth.py`.
