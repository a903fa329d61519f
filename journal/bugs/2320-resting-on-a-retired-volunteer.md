# 2320. A phone went to rest with a retired volunteer as its entry

**Status:** fixed

**Found by:** schedule 23019 with `--most-boxes 40 --sleep --routes`

**How it showed.** All 40 boxes were paused for 15 s. From 19 to 28 s after they were back, four phones had most of a route refused, so only 457 of the last 473 questions had good answers.

**Cause.** A volunteer had advised each phone to use a volunteer. Those retired, and the phone found a box. It had asked for advice a moment before, so it did not ask the box, and it went to rest as soon as it had its receipts. Its next question went to the old entry, which was no hub any more.

**Fix.** A phone asks any box for advice while its entry is a volunteer to which it has no link.

**Cost.** A phone that moves from a volunteer to a box may dial once more, to reach the box that it is advised.

**What failed.** Asking only if the phone deposits. A volunteer gives no lease, so the phone is still asked live when it first checks in with the box.

**Test.** `tests/sim/test_retired_entry.py`.
