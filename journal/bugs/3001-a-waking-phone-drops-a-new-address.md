# 3001. A phone that wakes drops a new box's address, which waited in its socket

**Status:** fixed

**Found by:** 5,000 fresh schedules, in `962104 --most-boxes 20 --sleep`

**How it showed.** Three labelled replies pooled an opinion that its phone had replaced 14 to 47 s before. The phone was running, in reach of that box, and had no receipt.

**Cause.** The box was added 0.2 s before the phone fell asleep. The phone's entry sent it the address, which waited in its socket for 46 s.
A link drops unread whatever has waited over 1 s, since its sender will have repeated it or given up. So the phone woke knowing only the two old boxes.
By then one was retired and the other was beyond a cut. The phone is behind a NAT, so it reached no box until the cut healed, 72 s later. Its newer answers were missing for that long too.

This is close to [limit 86](86-box-never-heard-of.md), but that proof does not cover it, since the address did reach the phone.

**Fix.** A phone takes addresses from a stale packet, and nothing else. A link that a stale repeat shows to be over ends only once the rest has been read. A dial checks the name, so an old address does no harm.
Over TCP a late packet is still dropped whole, so there the case is as in limit 86.

**What failed.** Reading all stale casts passed the schedule but not the story, where an urgent repeat comes first and ends the link.

**Test.** `test_an_erase_reaches_a_box_that_was_added_just_after_the_phone_fell_asleep` in `tests/deposits/test_retold_erases.py`, and the schedule in `tests/known/test_fresh_schedules.py`.
