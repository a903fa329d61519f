# 734. A question's unused try reaches a box from the other side of a healed cut

**Status:** open

**Found by:** the random schedules, with seed 21238

**How it showed.** One answer of 0.417 had no label, while a box offered 0.476.

**Cause.** A cut had healed 0.4 s before. The first try went to a keeper on the asker's side, whose reply was lost once. Meanwhile the second try went by a neighbour to a keeper that had been on the other side, in reach of the better offer. The first reply then won, and its keeper knew nothing of the second try's way. That keeper only received the question, and the checker counts whoever received it as a relay. But a second try could as well pass through such a box.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was built. Keeping second tries from hubs that have lately returned would turn labelled answers into refusals after each restart.

**Test.** `tests/known/schedules.toml`, while a schedule shows it. It has no story yet.
