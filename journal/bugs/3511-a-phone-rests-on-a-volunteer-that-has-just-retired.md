# 3511. A phone rests with a volunteer that has just retired as its entry

**Status:** fixed

**Found by:** the story of a retired entry, after other changes had moved its draws

**How it showed.** Every box was paused for 10 or 15 s. Some 25 s after they came back, one or two phones of 16 sent their next question to a phone that was no longer a hub.

**Cause.** A phone asks for a new entry at a check-in with a box, if its entry is a volunteer to which it has no link. This one checked in with the box 0.6 s before the volunteer said goodbye. It then had its receipt and rested.

**Fix.** For a grace after the link to its entry ends, a phone does not rest while it has a box's link and lacks an entry.

**Cost.** One more check-in in that case.

**Test.** `tests/sim/test_retired_entry.py`
