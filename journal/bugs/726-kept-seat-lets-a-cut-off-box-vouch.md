# 726. A box that is cut off goes on vouching once its name has a new key

**Status:** open

**Found by:** the second independent test of the operator's tools

**How it showed.** Of two boxes, one seemed dead but was only cut off. It was replaced with `--keep-seat`. An erase got its
receipt from the other two, while the old box vouched for the erased answer.

**Cause.** Quorums count seats, and two machines then hold one. A name that is revoked with no such flag gets its seat back
too.

**Fix.** None. The command and its help now say that the old box must be off, or know that it is revoked. Otherwise the new
box needs another name.

**Cost.** None.

**What failed.** A new seat for each new key was considered, and not built. The other boxes cannot tell a dead disk from a
box that is cut off. So every new disk in a network of two would stop receipts for 31 days, unless the operator said that the
old box is off, which is what the flag now means.

**Test.** `tests/enrolment/test_roles.py::test_a_new_key_does_not_count_in_quorums_as_the_old_box_which_may_still_run` is
expected to fail.
