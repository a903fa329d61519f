# 2301. Receipts were late when many boxes came back for a moment

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In `23079 --most-boxes 40 --sleep --routes`, 13 of 40 boxes were cut off, and came back for 0.3 s about every 6 s. Seventeen receipts were late.

**Cause.** Each return began the wait for those keepers anew. An absent keeper is passed over to prevent that ([bug 967](967-late-receipts.md)), but only while at most eight hubs were missing.
That limit dated from when hubs shared the bits of a mark, so that the marks of many would have been taken for others'. Each hub now has its own.

**Fix.** The limit is gone.

**Cost.** While many hubs are newly missing, heartbeats name those that a receipt awaits. One that is back within seconds may hear that it was passed over, and label for longer. Neither was measured.

**Test.** `tests/deposits/test_delivery.py::test_an_absent_keeper_is_passed_over_however_many_boxes_are_missing`.
