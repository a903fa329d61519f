# 618. Going back to 0.6.0 and upgrading again hid a running phone

**Status:** limit

**Found by:** the independent test of the operator's tools

**How it showed.** The boxes vouched for `unknown`, while the phone trusted its old receipt.

**Cause.** A folder of 0.6.0 was taken as proof that there were never deposits.

**Fix.** It is no proof if it has ever been put back from a backup, which its token's birth time shows. Such a box counts as restored.
Any upgraded box also has phones deposit again what they sent before.

**Cost.** Boxes that were once restored or moved on 0.6.0 label after their first upgrade too, until `ca lost --all`.

**What failed.** The first fix only told phones, so sleepers' deposits had no label.

**What is left.** Boxes may go back with empty folders, by a disk image, or by a copy that keeps no dates. The second upgrade then
starts from the very files of a first one, and labelling both would cost every upgrade three days.

**Test.** `tests/deposits/test_shelf.py::test_a_folder_shows_that_it_was_once_put_back_from_a_backup`,
`tests/deposits/test_ledger.py::test_a_phone_deposits_again_what_its_hub_says_may_be_gone_and_only_once`. The rest is expected to fail
in `tests/known/test_keepers_limits.py`.
