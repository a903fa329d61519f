# 1064. Two riders who had long left a road disputed its daily commuter

**Status:** fixed

**Found by:** an earlier field test's script, run again

**How it showed.** The answer and its consensus were right, but labelled `disputed`. 0.7.0 vouched for them.

**Cause.** The fix of [641](641-one-rider-overrules-eight.md) disputed whenever most experts were dropped, and its test was changed to suit.

**Fix.** One or two who are four weeks older do not dispute a change that is proved, and that the most confident knows.

**Cost.** None. False disputes are 0.11% (`bench.model.news`).

**Test.** `tests/model/test_consensus.py::test_riders_who_left_long_ago_do_not_outvote_one_who_drives_the_road_daily`, as it was in 0.7.0.
