# 1404. One new disk can hide sleepers, if heirs were down during a handover

**Status:** open

**Found by:** the independent test of the operator's tools

**How it showed.** Of eight boxes two were down, and two others were retired. One that was down got a new disk, and a power cut came before either had caught up. Three of a sleeper's 30 roads were then refused, with a label.
The guide said that this takes the loss of half of a zone's disks.

**Cause.** The two were those zones' heirs. The other two keepers were sound, and the retired boxes had handed over to them. So there were two sound tables of four, and one [blank](../blank-tables.md).
Those add up only with one to spare, since a box that is installed again takes itself for blank too, and a receipt may have been on just the two heirs.

**Fix.** None. The guide now tells of it. The deposits are still on disk, and the zone is whole after a lease. `ca lost` ends the labels, but drops them.

**Cost.** None.

**What failed.** Letting the two kinds always add up revives an erase in the model check. A disk could instead note that it had a quorum under an earlier list, which shows that it is older than the later list's receipts.
That was not built. It needs one more field on the disk and in `Changes`, and `spec/pasts.py` must check it first.

**Test.** `tests/known/test_keepers_limits.py::test_one_new_disk_hides_no_sleeper_though_two_heirs_were_down_in_the_handover` is expected to fail.
