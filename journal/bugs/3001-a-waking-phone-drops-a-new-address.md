# 3001. A phone that wakes drops a new box's address, which waited in its socket

**Status:** open

**Found by:** 5,000 fresh schedules, in `962104 --most-boxes 20 --sleep`

**How it showed.** Three labelled replies pooled an opinion that its phone had replaced 14 to 47 s before. The phone was running, in reach of that box, and had no receipt.

**Cause.** The box was added 0.2 s before the phone fell asleep. The phone's entry sent it the address, which waited in its socket for 46 s.
A link drops unread whatever has waited over 1 s, since its sender will have repeated it or given up. So the phone woke knowing only the two old boxes.
By then one was retired and the other was beyond a cut. The phone is behind a NAT, so it reached no box until the cut healed, 72 s later. Its newer answers were missing for that long too.

This is close to [limit 86](86-box-never-heard-of.md), but that proof does not cover it, since the address did reach the phone.

**What may mend it.** Take the addresses from a stale packet. The schedule passes if stale casts are read, but that lets in every other stale cast too.
It does not mend the story, where an urgent repeat comes first and ends the link. The story passes if no stale packet is dropped. Neither was tried on anything else, and neither is in the product.

**Test.** Expected to fail: `test_an_erase_reaches_a_box_that_was_added_just_after_the_phone_fell_asleep` in `tests/known/test_untold_changes.py`, and the schedule in `tests/known/test_fresh_schedules.py`.
