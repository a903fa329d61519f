# 671. A device with many zones floods its own link

**Status:** fixed

**Found by:** the independent test of real sizes

**How it showed.** A van with 40,000 roads lacked over 10,000 receipts after 100 s. An erase waited 42 to 50 s behind an
import, and turning sharing off left 8 to 13% served after 15 s.

**Cause.** It sent a batch at each tick however full its link was, each with the whole list of waiting zones, and sent
everything again after 9 s in a fixed order.

**Fix.** See [the pacer](../pacing.md). In one run each on real nodes, the van had every receipt after 22 s, the erase
took 7 s, and nothing was served 15 s after sharing was turned off.

Keepers label while a backlog is overdue, and used to go on for 130 s. Now they stop 7 s after it has come. They go on only if its entry gives it up, or
any hub goes or starts meanwhile, since that may have been the entry. On a link with round trips of 0.4 s the labels also began half a second
late, so a backlog's age now allows for its first batch's way.

**Cost.** Two fields in a heartbeat, which are left out while they are empty.

**Test.** `test_an_erase_overtakes_a_long_import_which_is_sent_once` in `tests/deposits/test_pacing.py`, and `tests/deposits/test_backlogs.py`.
