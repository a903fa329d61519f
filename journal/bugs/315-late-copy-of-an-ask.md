# 315. A copy of an ask that was held up for over 5 s visited its expert again

**Status:** fixed

**Found by:** `test_no_query_visits_a_node_twice_though_packets_straggle_and_nodes_restart`, on seed 4, once the fix of bug 58 had changed its timing

**How it showed.** In simulation, with packets between boxes held up for as much as 2.5 s, a phone counted one query twice, 6.4 s apart.

**Cause.** A node remembered the asks that it had had for as little as 5 s, the longest deadline. But a resend may cross three links,
and be held up on each.

**Fix.** It remembers them for at least 15 s. A copy that is later still would count again.

**Cost.** Three times as many ids are kept: at most 150,000 on a box at its default capacity.

**What failed.** Nothing.

**Test.** `tests/sim/test_second_visits.py::test_a_copy_that_is_held_up_for_longer_than_any_deadline_is_no_second_visit`.
