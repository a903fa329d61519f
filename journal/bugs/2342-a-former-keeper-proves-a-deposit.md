# 2342. `ca lost` in a moving zone can bring an erased answer back

**Status:** fixed

**Found by:** tracing [bug 2340](2340-a-moving-zone-loses-half-its-heirs.md), where deposits that should have been given up were served

**How it showed.** A 15th box took a zone from all four of its keepers, and two of the new four were down. A phone erased its answer, had its receipt from the other two, and slept.
Those two lost their disks at once. After `ca lost` the erased answer was served, and 165 s later it had no label, in 4 stories of 4.

**Cause.** After a loss, `Past.giving_up` keeps a deposit that its phone sent during the box's present spell, since every later receipt has waited for that box.
That is untrue of a former keeper. No receipt waits for it, and it hears of an erase only at its next pull, within 4 s. It keeps the erased deposit, and hands it to the new keepers, which are whole by then.
0.8.0 has the same lines, by reading. A former keeper that has restarted drops the deposit.

**Fix.** A hub counts only from when it last began to keep the zone, and for a table that it no longer keeps, from the news of the loss.
That also covers a table that left and came back within a spell, which has no story. The cost is that `ca lost` drops the deposits in what is left of bug 2340.

**Test.** `tests/deposits/test_heirs.py::test_an_erase_holds_though_a_moving_zone_is_given_up`
