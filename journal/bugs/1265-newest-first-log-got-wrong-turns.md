# 1265. A log in whole minutes, newest first, got wrong turns

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Routes took 771 s for 592, with no label.

**Cause.** A journey's legs that shared a minute were chained in the file's order. Quick legs got the road behind them as their exit.

**Fix.** If that order does not join up, and the map's joins up more, the map orders them.

**Cost.** None for a log that is in order.

**What failed.** At first the map's order always won. An independent test found that it reversed some legs after a gap, in a log that was in order.

**Test.** `tests/model/test_exits.py`
