# 1225. A phone that is set up again takes empty keepers for proof that it is new

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Two of a zone's keepers were wiped and two down. A phone was set up again from the same credentials, showed no `shared_until`, and 29 of its 36 wiped answers were still served.

**Cause.** Its probe had a receipt, which needs only half of the keepers' disks. That does not show that they have the past.

**Fix.** The probe is repeated until a whole table confirms it, and the status has `shared_until` meanwhile. After a minute the phone sweeps every zone on a guess.

**Cost.** While that zone is not whole, a new phone sends one small record every 9 s. The wiped answers can be served for that minute.

**What failed.** Sweeping at once was not built. Every phone that joins before its network's tables are whole would store a withdrawal in each zone.

**Test.** `tests/deposits/test_second_devices.py::test_a_phone_that_is_set_up_again_trusts_no_table_that_is_not_whole`

The finder's script waits 40 s for `shared_until` to end, and so can no longer set up. With 90 s it passes.
