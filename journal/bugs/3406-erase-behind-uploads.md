# 3406. An erase behind large calls is late, or withdraws all of a box's answers

**Status:** open

**Found by:** an independent tester, with `clients/erase_behind_uploads`

**How it showed.** Behind six calls of 25,000 rows, an erased road was served for 9 to 11.5 s. Behind three of 100,000, the box withdrew everything for 12 to 14 s, and riders got a poor expert's answer.

**Cause.** The erase withheld nothing until every waiting batch was stored. One commit of over 4 s passed for a hung disk, and then everything stayed withdrawn until the whole queue was done.

**Fix, in part.** While batches wait, the erase's roads are withheld between two commits, as in [bug 3143](3143-erase-on-an-old-phone.md). In one run of each, the smaller calls left the road in service for 1.9 s, and the larger ones had everything withdrawn for about 3 s.

**Cost.** Such an erase withdraws its roads until it has begun, even if it takes only some of their rows.

**What is left.** Only the store's thread knows which roads an erase names, and a call of 100,000 rows is one commit. If that has over 4 s to go, everything is withdrawn until it ends.
Not to withdraw would serve the erased road for that time. The remedy is to name the roads apart from that thread, which was not tried.

**Test.** `tests/deposits/test_slow_erases.py::test_behind_other_calls`, and the test after it, which is expected to fail.
