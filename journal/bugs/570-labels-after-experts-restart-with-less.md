# 570. After three experts restart with less confidence, labels last for over seven minutes

**Status:** fixed

**Since 0.6.0.** There are no cut-offs, and a record replaces its device's last. The story is in `tests/sim/test_erased_offers.py`.

**Found by:** the independent test of the latest fixes

**How it showed.** Four phones restarted with lower confidence beside one box. With every node up, 8 of 40 roads were still
`expert_lost` when the run ended 446 s later, where 130 s is promised. Each had the third phone's earlier offer as its
`best_confidence`. None was labelled if the phones first joined after their restart. In 0.5.0, 28 were labelled after 287 s.
In the simulator, with three or four experts that fall from
0.8 to 0.6, labels end after about 446 s. They begin at once, and in 0.5.0 after about 183 s. There are none with two experts,
or after a fall of under 10%.

**Cause.** Any keeper may have set a cut-off as high as the third device's offer, so that offer counts against answers (bug 28).
The earlier runs' offers stay in the row for up to 193 s. When they are dropped, `OfferTable._move` notes a fallen cut-off, which
counts for 263 s more. Offers that fall with no restart cost only those 263 s.

**Fix.** None. A keeper would have to learn which cut-offs the others have handed out.

**Cost.** None.

**What failed.** Counting the third offer only in a row that this keeper has known to be full. That ends these labels, but loses
needed ones. With two boxes, three more experts offered a road for 2 s, so that only one keeper found the row full. Its cut-off
held back a phone with 0.8. That phone was then cut off, and the first three experts fell to 0.3. In 3 of 15 such stories, the
other keeper vouched for 20 of 20 poor answers. Today's rule labels them all.

Counting the 263 s from when a run was lost was not tried. It would still break the promise, and another keeper may have
heard of that run for longer.

**Test.** `tests/known/test_fallen_offers.py`, which is expected to fail.
