# 2100. A few seconds of overload cost two minutes of labels

**Status:** fixed

**Found by:** [a run of 1,000 processes](../where-the-time-goes.md) with an abrupt start at 20,000 questions a second

**How it showed.** One run of three, with no fault, had 91% of its answers labelled. That run was not traced, but the simulator gives the same. Below, boxes that are 40% busy are slowed for the first 4 s.

| Boxes | Slowed | Labelled from 14 s on | What ended their steadiness |
| ---: | ---: | ---: | --- |
| 4 | 3 times | 65% | Every box turned callers away, for 2.8 to 3.4 s |
| 4 | 5 times | 100% | The same for 2.3 to 5.2 s, and some lost their quorum for a moment |
| 8 | 3 times | 70% | Callers were turned away |
| 8 | 8 times | 100% | Both |

**Cause.** It needs no stall, and so is not [bug 977](977-needless-labels-linger.md). A box that has turned callers away or dropped packets for 2 s has a *shut door*, and labels its zones for 130 s, since a caller may have had no other box.
Just after `init`, as in that table, the same door also ended the hubs' calm.

**Fix.** The other keepers already relied on [a stranded phone's nudge](../sick-boxes.md), which no short buffer drops. Now the box itself does too.
A shut door costs labels only while such a phone is calling, or once it has been seen shut for over 4 s of a grace. A stall counts towards those seconds. `Doors` in `spec/` checks that.

| Four boxes, slowed for 4 s, on four seeds | Labelled from 14 s on, % |
| --- | --- |
| The door's new rule alone | 61, 64, 66, 80 |
| And calm goes by it too | 0.4, 1.1, 0, 20 |

In the last of those every box stayed steady, and its labels were not traced. On real processes it was measured only with [bug 2361's fix](2361-a-long-blackout-at-a-peak.md).

**Cost.** A caller that sends no nudge, such as a restarted box, is sure of only about 4 s of open door in its grace, where it had 8.
An overload of over 6 s still costs 130 s of labels, and so does one in which a box loses its quorum ([bug 977](977-needless-labels-linger.md)).

**What failed.** Timing each caller by itself was rejected on paper. A full buffer drops callers unread, and phones that have a good box call spares too.

**A second reader's verdict.** `Doors` shows that `Doorway` counts its seconds as stated. It does not show that no label is missing, since its claim is the rule's own threshold and it has no caller and no offer.
It also takes the door's state as known. A door counts as shut only for a second after each refusal, so one caller that is refused every 4 s never adds up to 4 s, and rests on its nudges alone.
Six stories of a restarted box behind such doors missed no label, but it was refused only a few times in each. No counterexample was found.

**Test.** `tests/sim/test_shut_doors.py`.
