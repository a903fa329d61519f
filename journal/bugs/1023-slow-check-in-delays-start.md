# 1023. A wiped phone waits 4.5 s to ask its wiped box for a roster again

**Status:** fixed

**Found by:** the random schedules, with seed 21279

**How it showed.** A phone was ready after 5.8 s, though it had a home after 0.2 s.

**Cause.** Its home had been wiped too, and at first knew under a quarter of the boxes. It was also short of time, so the phone put off its next check-in.

**Fix.** A phone that has yet to learn of the hubs checks in every second.

**Cost.** A few more check-ins from new phones.

**What failed.** Nothing.

**Test.** `tests/sim/test_stranded_phones.py::test_a_new_phone_keeps_asking_a_slow_box_that_knows_too_few_others`
