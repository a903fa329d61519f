# 727. A restored or wiped box founded the network again

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** A backup from just after `init`, or a second `init` on a wiped box, revived an erase.

**Cause.** Founding made its empty tables sound, and nothing undid that.

**Fix.** A restored box is not founding. One that saw an `init`, and is told that it had an earlier disk, counts as wiped.

**Cost.** None known.

**What failed.** Going by an earlier birth was rejected: it would also strike a new network on which `init` was given twice.

**Test.** `tests/deposits/test_standing.py::test_a_box_restored_from_just_after_init_does_not_found_the_network_again`,
`tests/deposits/test_standing.py::test_a_second_init_on_a_wiped_box_excuses_nothing`.
