# 1783. A deposit that a loss dropped passed for withdrawn

**Status:** fixed

**Found by:** an independent tester, on 20 real boxes

**How it showed.** Sixteen boxes were wiped, and the other four went on serving sleepers with a label. After `ca lost`, 104 of 18,944 unlabelled replies were poorer than what their askers had been given in the last two minutes.

**Cause.** An asker believes the keeper that gave an answer when it later vouches for a poorer one. But the keeper had only dropped the deposit, and its 130 s had run from the wipe.

**Fix.** A keeper that drops deposits which it could lately serve labels that zone for 130 s.

**Cost.** Such keepers label for up to 130 s more. Those that lost their disks do not.

**What failed.** Marking each dropped offer, as for a lapse, was rejected on paper. `best_confidence` could then show an erased offer for longer.

**Test.** `tests/deposits/test_lost_disks.py::test_an_answer_that_a_loss_has_dropped_is_labelled_for_those_who_were_just_given_it`
