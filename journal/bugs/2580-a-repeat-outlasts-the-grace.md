# 2580. An entry vouches for a second after its keeper has stopped

**Status:** fixed

**Found by:** a second reader of the repeats at entries

**How it showed.** Among 8 boxes, a phone with a better offer reaches only one, which has restarted and is 1.5 s away. The keepers last vouched 9.45 s after the offer, and an entry at 10.13 s.
In nine other runs with such delays an entry went on for up to 0.9 s longer than the keepers, but stopped within the grace.

**Cause.** The keepers' rules may use all of the 10 s, and a repeat adds up to 1 s. The stories of [bug 1920](1920-other-delays-that-keep-a-phone-out.md) have four boxes, which all keep the zone, and `spec/` has no repeats.

**Fix.** The rules with no second to spare are those for pleas, backlogs, overdue records and slow boxes. Each ends in a mark in an epoch, which reaches every hub as soon as it would a keeper.
So an entry reads the marks for the keeper whose reply it holds, and stops vouching when that keeper would. That costs nothing while all is well.

Taking a second from each period would have labelled for phones that get in slowly. A keeper's warning in its reply would come too late, since the trouble is known at another hub.

**Not covered by marks.** `GAP_S`, `STALL_S` and `SHUT_S` leave an offer 3.4 to 4.5 s to arrive, and a repeat takes one of them. A phone that is kept out pleads or nudges before then. That is argued, and neither played nor in `spec/`.

**Test.** `tests/deposits/test_repeated_labels.py`
