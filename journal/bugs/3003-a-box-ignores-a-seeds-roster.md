# 3003. A box ignores another box's address when a seed phone gives it

**Status:** fixed

**Found by:** 5,000 fresh schedules, in `962923 --most-boxes 20 --sleep`

**How it showed.** A box served replaced deposits 5 times and pooled them 7 times, up to 28 s after a cut had healed. None of those replies was vouched for.

**Cause.** Two boxes were added on opposite sides of a cut. When it healed, the only older box was beyond a second cut. The phones had given their changes to one of the new boxes.
The other dialled a seed, which was a phone, and was sent a roster with the first one's address, 12 times in all. A box takes a roster from a link that it dialled only while it knows no other hub, and this one knew the older box.
So the two met only when that box came back in reach.

**Fix.** A box that hears under two thirds of the hubs dials the unmet ones of any roster, whoever dialled the link. With that the two meet 1.6 s after the heal, and the schedule passes.

In `961679 --most-boxes 20` two such boxes also never met, but no phone had a link to both. That is taken to be [limit 86](86-box-never-heard-of.md). It is not excused, and still fails.

**Test.** `test_two_boxes_that_were_added_in_a_cut_meet_through_a_seed_phone` in `tests/known/test_fresh_schedules.py`.
