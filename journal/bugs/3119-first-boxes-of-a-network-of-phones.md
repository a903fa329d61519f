# 3119. The given step does not end the labels of a phone network's first boxes

**Status:** fixed

**Found by:** an independent tester, in `operator/ca_lost_does_not_start_a_phone_networks_first_boxes`

**How it showed.** The changelog gave `ca lost` as the whole step. No box asked for it, and all zones still waited 140 s after it. The authority advised `--switched-off`, which is false of riders' phones.

**Cause.** The step was incomplete. The relays' list counts for a quorum while a phone may know no other hub, and a relay stops being a hub once it is retired. A loss needs a quorum.

**Fix.** The step is `ca publish --phones-know`, and then `ca lost`. The guide and the authority say so, and the boxes ask for each in turn ([3120](3120-a-box-names-no-retired-box.md)).
The tester's script gives only the old step, and so still fails. A copy that does what the boxes ask ends with unlabelled answers.

**Cost.** One more command.

**What failed.** Two ways to need no such command were weighed, and not built. If `ca lost` ended the relays' list, it would say for the operator that every phone knows the boxes, and a phone that does not would be missed with no label.
A retired relay could count towards the quorum only while it is heard. It would have to stay a hub for 31 days, and the labels would return whenever two thirds of them slept.

**Test.** `test_boxes_name_the_retired_hubs_that_they_wait_for_and_a_step_that_ends_it` in `tests/deposits/test_growth_and_loss.py`.
