# 618. Going back to 0.6.0 and upgrading again hid a running phone

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** The boxes vouched for `unknown`, while the phone trusted its old receipt.

**Cause.** A folder of 0.6.0 was taken as proof that there were never deposits.

**Fix.** A folder of 0.6.0 is proof of nothing, and counts as a wiped one. See [Named disks](../named-disks.md). Any upgraded box also has phones deposit again what they sent before.

**Cost.** An upgrade from 0.6.0 labels until `ca lost`.

**What failed.** The first fix only told phones, so sleepers' deposits had no label.

The second trusted a folder that had never been put back from a backup. Boxes could still go back with empty folders, or by a disk image.

**Test.** `tests/deposits/test_lost_disks.py::test_a_sleepers_deposit_counts_after_its_boxes_went_back_to_a_release_with_none`, and
`tests/deposits/test_ledger.py::test_a_phone_deposits_again_what_its_hub_says_may_be_gone_and_only_once`.
