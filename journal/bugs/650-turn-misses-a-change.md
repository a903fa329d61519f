# 650. A turn kept its time from before a change

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** A road had taken 150 s for three weeks, but its weekly left turn still had 50 s.

**Cause.** Each exit's trips were sifted alone, and three were too few to show the change.

**Fix.** An exit takes the change from another, or from all trips together, unless its later trips are like its earlier ones.

**Cost.** A turn with under three trips since is no longer named, so its route is `degraded`.

**What failed.** Its first form caused [746](746-changed-turn-gets-the-old-whole.md).

**Test.** `tests/model/test_known_truth.py`, and `tests/model/test_turns.py::test_a_turn_that_nobody_has_taken_since_the_road_changed_is_no_longer_named`.
