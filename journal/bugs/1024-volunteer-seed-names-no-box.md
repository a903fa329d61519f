# 1024. A new phone is never ready beside a seed that has become a volunteer

**Status:** fixed

**Found by:** the random schedules, with seed 70187

**How it showed.** A phone first started on a side with no box. Its seed took its offers, but it was not ready until the cut healed.

**Cause.** The seed, a willing phone, had stepped up. Its rosters named only the hubs that it had met since.

**Fix.** A volunteer gives a phone with no roster the one that it had as a phone.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_stranded_phones.py::test_a_new_phone_learns_of_the_boxes_from_a_seed_that_has_become_a_volunteer`
