# 1920. A phone that delay keeps from every box can be missed with no label

**Status:** partly fixed

**Found by:** stories around the fix for [bug 1820](1820-phone-behind-a-slow-box.md)

**How it showed.** A phone has a better offer and no link. These are the 40 questions of the 10 s after the grace, among 4 boxes. No schedule has these faults.

| Case | Missing labels | Cause |
| --- | ---: | --- |
| The phone's own packets take 1.5 s each way | 40 | No box is slow, so none passes its calls on. |
| Its only box is that slow, and has restarted since | 39 | The box can link to no other, and so can tell none. |
| Its only box is 3 s away each way | 14, and all 40 before that fix | The phone nudges only after a ping's answer, so its first call comes after 10 s. |

Among 20 boxes a delay of 0.7 s was enough, and now and then 0.3 s, if the phone had no ticket for its only box.

**Cause.** A hub learned a phone's zones only over a link, and no handshake ends on such a path.

**Fix.** The phone names its zones in single sealed packets. None of those cases now misses a label. [The journal](../pleas.md) has the figures, the cost and what failed.

**What is left.** Longer delays, each way: over 6 s at the phone, over 3 s at its only box, or over 2.5 s if that slow box has restarted.
The last was 1.5 s until the fix of [bug 2620](2620-a-copy-outlasts-the-grace.md). On 8 seeds, none now misses a label at 2.5 s, and each misses some at 3 s.
A phone that has no ticket for its only box gets 6 s among a few boxes. With tickets for over nine others it must first hear that box, and gets 2.5 s.
If it is the box that is slow, such a phone gets under 2 s. In one story among 15 boxes the keepers were told at 9.98 s, and a volunteer vouched until 10.09 s, or 10.77 s when cut off.
Among over 100 boxes, a slow one with no link passes nothing on, since its nudge would label every zone.

No design helps from 10 s at the phone, or 5 s at its only box. Take a run in which the phone is asleep, and one in which it learns a better answer as that delay begins.
No packet that depends on the answer reaches any other box within the grace, so those give the same replies in both. The second needs a label on each, so every good answer would get one.

Between those figures there is no proof. A phone waits 2 s before it pleads, and word takes up to 2 s to reach the keepers. With no wait, every change would label its zones.

**A second reader's verdict.** The case of 10 s at the phone holds. That of a slow box holds too, but costs less than it says: the other boxes can see that one is slow, so they would label only while some box is slow or dead.
Among thousands of boxes that is always. Neither case reaches down to the delays that the README names, so the bug rightly stays open.

**Seen by reading, and not played.** On a long list a phone pleads with only [two busy hubs](2583-a-busy-box-among-many.md), which may both be on one side of a cut.

**Test.** `tests/sim/test_pleas.py`. `test_a_phone_that_delay_keeps_out_has_its_label` in `tests/known/test_sick_boxes.py` has the longer delays, and is expected to fail.
