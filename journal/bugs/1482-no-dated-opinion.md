# 1482. A keeper fails on a road whose only dated rider took another exit

**Status:** fixed

**Found by:** `test_no_figures_that_peers_can_send_break_a_large_pool`, run with free seeds and ten times the examples

**How it showed.** `judge` raised `ValueError` for five estimates, of which only one had a day. It was not seen on running nodes.

**Cause.** That rider had taken another exit and was not heard, so no dated opinion was left. The allowance for stops took the least of none.

**Fix.** With none it does nothing.

**Cost.** None.

**Test.** `tests/model/test_large_pools.py::test_the_only_rider_with_a_day_may_have_taken_another_exit`
