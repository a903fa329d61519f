# 1265. A log in whole minutes, newest first, got wrong turns

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Routes took 771 s for 592, with no label.

**Cause.** A journey's legs that shared a minute were chained in the file's order. Quick legs got the road behind them as their exit.

**Fix.** If that order does not join up, the map orders them.

**Cost.** None for a log that is in order.

**Test.** `tests/model/test_exits.py`
