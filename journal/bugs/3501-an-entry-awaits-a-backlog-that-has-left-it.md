# 3501. An entry goes on awaiting a backlog that has moved to another

**Status:** fixed

**Found by:** the fixer of 3191, in `stress/long_route_vouches_for_an_outvoted_time` on a crowded machine

**How it showed.** With no fault, most of 300 zones were labelled for two minutes after live phones had sent their offers for them.

**Cause.** A phone sent its first batch, which names the zones still to come, to two or three of its homes, as its entry changed for a moment. Only one got the rest. The others went on hearing the phone, so they took its backlog for overdue, and then for lost.
The rule is as in 0.9.0. But [first batches are now smaller](3130-erase-waits-behind-a-deposit.md), so 300 offers make a backlog.

**Fix.** Once a later entry has answered for a batch, the phone sends each earlier one an empty deposit, which ends the backlog there. That costs one packet for each. Older phones do not send it.

**Test.** `test_an_entry_that_a_backlog_has_left_does_not_go_on_awaiting_it` in `tests/deposits/test_backlogs.py`.
