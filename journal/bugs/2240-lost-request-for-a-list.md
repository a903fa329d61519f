# 2240. A lost request for a new list holds up receipts for 4 s

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In 20169, among 124 boxes, the list changes 4.7 s after a cut has healed. Two boxes' receipts came 38 ms late. No answer or label was wrong.

**Cause.** A list is settled only once every box on the side holds it. One box had just sent a `Sync` on a link that gave no reply. `Directory.compare` then sends no other for 4 s, although its neighbours showed a newer list.

**Fix.** When a neighbour shows a newer list, a box asks again one epoch after its last `Sync`. A digest that merely differs keeps the longer wait.

**Cost.** At most one request a second from a box that lacks the list. No labels. Its cost to busy boxes was not measured.

**Test.** `tests/deposits/test_due_receipts.py::test_a_box_is_blocked_from_the_one_that_it_has_just_asked_for_a_new_list`, and schedule 20169.
