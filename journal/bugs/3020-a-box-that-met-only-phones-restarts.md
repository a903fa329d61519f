# 3020. A box that has met only phones is not ready after a restart

**Status:** open

**Found by:** 5,000 fresh schedules, in `963085 --most-boxes 20 --sleep --routes`

**How it showed.** A box was ready 7.2 s after its start, where 5 s are allowed, and only once a cut had healed. No answer was wrong.

**Cause.** The box was added beyond a cut, on a side with no other box. It met a phone that was acting as a hub, and so was ready. Its disk was saved then, and later restored during another cut.
A hub remembers only listed hubs as members, so it came back with none but itself. It then counts as a box that has never joined, which waits until it meets another hub. Meanwhile it took a phone's deposits.

The seed was shrunk to five faults: the two cuts, the adding, the saving and the restoring. The box's state was read. It had two members before the saving and one after the restoring.
This is close to [limit 79](79-failing-schedules.md), in which a new device has no seed in reach. The judge does not excuse it, since this box had already said that it was ready.

**What may mend it.** A box could remember that it has been ready. That has not been tried.

**Test.** Expected to fail: `test_a_box_that_was_ready_among_phones_is_ready_again_from_its_backup` in `tests/known/test_fresh_schedules.py`.
