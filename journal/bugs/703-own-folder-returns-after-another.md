# 703. A node's own folder returns after it has run on another

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** A phone trusted receipts for deposits that it had withdrawn meanwhile, and could not erase those made
meanwhile. A box revived an erased answer.

**Cause.** The folder was no copy, and the router asked nothing else.

**Fix.** Each data folder has a random name, and the credentials note the last one that was used. With any other, the
router's files count as copies. Credentials that cannot be written note nothing.

**Test.** `test_a_box_that_has_run_on_another_folder_does_not_trust_its_own` in `tests/deposits/test_real_nodes.py`, and
the step `swap` of `tests/deposits/test_ledger_machine.py`.
