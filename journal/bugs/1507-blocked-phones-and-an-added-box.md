# 1507. A label is missing when phones are blocked from one of two boxes, and the other was added in a cut

**Status:** partly fixed

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** In 950512 a box vouched for 0.33 while a blocked phone offered 0.48. That phone's receipt was late, and its replaced deposit was served.

**Cause.** The phone `p1` never heard of the new box. It was idle, and last sent a packet at 199.4 s, so its NAT forgot the old box at 229.4 s.
The cut ended at 230.2 s, and the boxes met at 230.6 s. The old one greeted `p1` at once and nudged it at 232.5 s, and the NAT dropped both. From 234.9 s `p1` was blocked from it.

Two phones whose NATs were open had been told. But an entry told them only at its next sweep, and they checked in no sooner than 5 s after their last view.

**Fix.** For those only. An entry sends a new address to its phones at its next tick, an eighth of a second later at most. The nudges still follow, for one that is lost and for phones of 0.8.0.

**Cost.** One small packet to each linked phone that has the box on its roster. No labels.

**Why no design mends the rest.** Say that a phone behind a NAT gets no packet from any box between the moment at which one learns of the new box and a block from all the old ones.

- In run R the phone then learns a better answer. It cannot address the new box, and its NAT drops whatever that box sends. So none of its packets arrives anywhere.
- In run Q it goes to sleep as the block begins, and learns nothing.

Every other node has the same inputs in both, and gives the same replies. R needs a label on that road, which can be any road. So Q gets one on every road, for as long as any phone that
has not heard of the box is asleep. With most phones asleep for days, that is every answer. The replaced deposit and the late receipt follow alike, since Q must go on serving the deposit.

It remains that any design has such a run. The block can follow the boxes' meeting by less than a packet takes to reach the phone. A design can only shorten that window.
Here it is up to the phone's next check-in if its NAT has forgotten the box, which is 30 s of each minute, or 40 s on some carriers. Only a packet every 20 s would mend this
seed. That wakes an idle radio three times as often, and an app that the system has frozen cannot send it, so it was not built.

This is [limit 86](86-box-never-heard-of.md). The schedules' excuse for it ends at the first instant in reach of a box that knows, so this seed still fails.

**A second reader's verdict.** The runs are alike to every other node, so it holds for a phone that gets no packet in that window. Like limit 86, it takes a label on every answer to be no design, though the promises allow one.
It does not cover the window's length, which more check-ins would shorten. So this seed has a cost and no proof, and rightly stays open.

No proof can cover the rest. A phone that sent a packet every 20 s would have heard in this seed, and the promises do not forbid that.

`961363 --most-boxes 20` shows the same remainder. A phone had 0.33 s between two cuts, and the one packet with the new address that was sent to it in that time was lost. The new box then pooled its replaced opinion twice, with a label.

**Test.** `test_a_phone_hears_of_a_new_box_as_soon_as_its_entry_does` in `tests/sim/test_stranded_phones.py`.
`tests/known/test_fresh_schedules.py::test_a_blocked_phone_s_change_reaches_the_box_that_was_added` is expected to fail.
