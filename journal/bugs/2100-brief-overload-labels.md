# 2100. A few seconds of overload cost two minutes of labels

**Status:** open

**Found by:** [a run of 1,000 processes](../where-the-time-goes.md) with an abrupt start at 20,000 questions a second

**How it showed.** One run of three, with no fault, had 91% of its answers labelled. That run was not traced, but the simulator gives the same. Below, boxes that are 40% busy are slowed for the first 4 s.

| Boxes | Slowed | Labelled from 14 s on | What ended their steadiness |
| ---: | ---: | ---: | --- |
| 4 | 3 times | 65% | Every box turned callers away, for 2.8 to 3.4 s |
| 4 | 5 times | 100% | The same for 2.3 to 5.2 s, and some lost their quorum for a moment |
| 8 | 3 times | 70% | Callers were turned away |
| 8 | 8 times | 100% | Both |

**Cause.** It needs no stall, and so is not [bug 977](977-needless-labels-linger.md). A box that has turned callers away or dropped packets for 2 s has a *shut door*, and labels its zones for 130 s, since a caller may have had no other box.

**Fix.** None has been built. The contract allows one, since an offer counts only after 10 s. A door that was shut for up to about 5 s could be excused once, as a stall is.
That must share its allowance with the stall's, or the two together fill the grace. And a phone that was turned away may wait 4 s before it calls again, which leaves nothing to spare.

**Test.** `tests/known/test_overload.py::test_labels_end_soon_after_boxes_have_lacked_processor_time_for_four_seconds` is expected to fail.
