# 3113. `ca lost` reaches zones that are only waiting

**Status:** fixed

**Found by:** an independent tester, in `operator/late_ca_lost_drops_deposits_of_sound_zones`

**How it showed.** Four of eight boxes were wiped, which cost 58 of 400 roads. The word reached the boxes as they came back from a power cut, half of them 30 s late. 152 of the other 342 roads were then refused.

**Cause.** A box reported at most 32 stuck zones, and from that many on `ca lost` meant every zone, as `--all` did. A keeper gives up any zone of a loss that is not whole 10 s after it has a quorum.
A zone also counted as stuck while a keeper that had its disk was merely switched off.

**Fix.** [A loss names its zones](../growth-and-loss.md). A box reports all of them, and `--all` means those. It leaves out any zone that the boxes which it does not hear could still make whole.

**Cost.** Up to 18 bytes on the list for each run of lost zones, until a later loss covers it. `--all` needs `--fleet`, and the 30 s that a zone takes to count as stuck. A dead box must be retired first, as the guide always said, if its disk could have saved the zone.

**What is left.** A loss of every zone that 0.9.0 signed acts as it did. And a zone that was rightly named, and became whole after all, is still given up if the word finds it waiting in a later outage.

**Test.** `test_a_loss_changes_no_zone_that_has_most_of_its_disks` in `tests/deposits/test_growth_and_loss.py`, and `test_lost_takes_its_zones_and_disks_from_the_fleet` in `tests/operating/test_keepers.py`.
