# 585. A phone is not told of a new box in the moments between cuts

**Status:** limit

**Found by:** the random schedules, with seed 940023

**How it showed.** 55 poor answers had no label while the phone p10 had a better offer. In the story 40 of 40 have none.

**Cause.** [Bug 86](86-box-never-heard-of.md) meets the cuts in a row of [bug 85](85-labels-assumed-away.md). The boxes f1 and f2 are added while p10 is cut off,
so its roster has only f0. That cut heals at 348.89 s, but p10 is blocked from f0 until 377.49 s, except for three gaps of 0.3 s.
It could reach f1 and f2 all along, so its offers count. These are its packets.

| Time, in s | What happens |
| --- | --- |
| 350.34 to 350.64 | The first gap. It pings f0 at 350.56, is answered, and calls at 350.61. The block returns before the handshake ends. |
| 353.98 to 354.28, and 357.20 to 357.49 | Both gaps fall between its pings at 353.23 and 358.54. It slows its pings when a hub answers and gives it no home. |
| 380.46 | Its first ping after the last block. It has a link at 380.55, and f0 sends it the roster at 380.61. |

It sends nothing to f1 or f2 in that time. The schedules put a breach down to bug 86 only until a phone is first in reach of a hub
that could tell it, however briefly. Here that is at 350.34 s, so the schedule fails.

With `--skip 1 5 6 7 9` the gaps last 1.75 s and 3.51 s, and the same number of labels are missing. The second still falls between two pings.

**Fix.** None. More pings would shorten the gap that a phone needs, but a gap can be too short for any handshake.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/test_missing_labels.py::test_a_phone_that_missed_a_new_box_reaches_its_old_one_only_for_a_moment`, expected to fail.
It passes with a gap of 10 s. `python -m bench.schedules 940023` still fails.

**Why it is a limit.** A phone that is silent at rest sends nothing in such a moment, and its NAT lets nothing in. It is then the phone of [bug 86](86-box-never-heard-of.md).

**Since tried.** A new box now calls dialable phones, but only in its first seconds, when this phone is cut off. To call until each had answered would keep sleepers' radios on,
as the attempt under [bug 917](917-replaced-answers-served.md) did. A phone with a change now pings a short roster every 0.35 s. The story still fails, since its phone has nothing to tell during the gap.
