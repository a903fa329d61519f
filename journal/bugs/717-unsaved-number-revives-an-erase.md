# 717. A record whose number was never saved outbids a later erase

**Status:** fixed

**Found by:** random schedules, and the independent test of the core

**How it showed.** A phone deposited on one side of a cut, crashed, and erased on the other side with a receipt. After
the heal the older record won.

**Cause.** A number was saved only with its receipt. While the hubs' clock was behind it, as mere jitter could make it,
each send leapt at random by up to 4.6 hours.

**Fix.** [The ledger](../ledger.md) has each number before it is sent, which costs one more write for each batch of
renewals or repeats. A leap is at most a second. After a lost past, numbers lead the hubs' clock by half of what is left
of three days, or of 250 s on a box.

**Test.** `test_an_erase_outbids_a_record_that_only_a_box_with_a_fast_clock_has` in `tests/deposits/test_ledger.py`.
