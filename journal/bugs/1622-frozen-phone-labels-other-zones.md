# 1622. A phone that froze during a deposit had other riders' answers labelled

**Status:** fixed

**Found by:** an independent study of shipping an app

**How it showed.** A phone was frozen 0.1 s after it stored a ride. Four boxes of four stopped vouching for 142 s. With 5% of deposits cut short, `bench.cut_deposits` had 54% of answers labelled among 4 boxes, and 93% among 20.

**Cause.** An entry with an overdue backlog named whole keepers, and did so even if the phone had fallen silent long before its offers could count.

**Fix.** Heartbeats carry a filter of the backlog's zones beside its keepers, and a table labels only if it is in both. A backlog is dropped if its phone was last heard in its first 3 s.
A phone that has gone to another entry tells that one how long the backlog has waited. The benchmark now has 0.0% labelled at both sizes.

**Cost.** Up to 88 bytes in each epoch of a heartbeat, while a backlog is overdue. An import of 500 zones fills the filter, and labels all of its keepers' zones, as before.
A phone of 0.8.0 does not date its backlog, so that is never dropped, and labels its own zones for 130 s.

**Test.** `tests/deposits/test_backlogs.py`
