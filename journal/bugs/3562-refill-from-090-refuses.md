# 3562. A copy that refilled from one of 0.9.0 refused reinstalls for good

**Status:** fixed

**Found by:** an independent tester, with `enrol/mixed_copies_refill_refuses_for_good`

**How it showed.** An upgraded copy enrolled a phone, lost its register, and refilled from a copy of 0.9.0. Both had every phone, and refused even after both were upgraded.

**Cause.** The copy of 0.9.0 read the phones but not the marks, so the mark that boxes repeated was lost with the register.

**Fix.** Once such a copy has every phone, it is given each of the latest 32 marks in the form of a place in another copy's rows, which it saves. A copy that lacks marks names them when it reads one of 0.9.0, which says whether it has them.

**Cost.** The old copy takes one mark each half second, and only while it has every phone. If the register is lost between a phone and its mark, the copies still refuse until the service is replaced.

**What failed.** Nothing.

**Test.** `test_a_copy_refills_from_one_of_0_9_0_that_has_its_phones` in `tests/enrolment/test_gaps.py`.
