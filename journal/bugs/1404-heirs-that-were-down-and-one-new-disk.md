# 1404. One new disk can hide sleepers, if heirs were down during a handover

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Of eight boxes two were down, and two others were retired. One that was down got a new disk, and a power cut came before either had caught up. Three of a sleeper's 30 roads were then refused, with a label.
The guide said that this takes the loss of half of a zone's disks.

**Cause.** The two were those zones' heirs. The other two keepers were sound, and the retired boxes had handed over to them. So there were two sound tables of four, and one [blank](../blank-tables.md).
Those add up only with one to spare, since a box that is installed again takes itself for blank too, and a receipt may have been on just the two heirs.

**Fix.** A disk notes the first list under which it had a quorum and a whole table. It is then older than every receipt under a later list, so its word that it is blank needs no disk to spare.
`spec/pasts.py` checks that. A disk from an earlier release notes the list under which it first runs on this one.

**Cost.** One number on the disk and in `Changes`. No labels.

**What failed.** Letting the two kinds always add up revives an erase in the model check.

**Test.** `tests/deposits/test_heirs.py::test_one_new_disk_hides_no_sleeper_though_two_heirs_were_down_in_the_handover`
