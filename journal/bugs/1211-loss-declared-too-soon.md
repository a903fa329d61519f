# 1211. `ca lost` has no effect on wiped boxes that have only just started

**Status:** partly fixed

**Found by:** the independent test of this release's fixes

**How it showed.** It reached four wiped boxes as soon as they were ready. Their zones stayed labelled, and `status` advised the same command. 3 s later it worked. 0.7.0 does the same.

**Cause.** A loss stays on the list for good, so a disk heeded only one that was later than its first quorum. Otherwise a box that is wiped next month would take it for word of that loss.

**Fix.** A list's number is the time of its signing. At its first quorum a disk also heeds a loss that has come since it started, if that was signed since then too, in the last 130 s, give or take 5 s.
Over half of a zone's keepers must find so.

**Cost.** Clocks are trusted for one more thing. An old loss is taken for new if most keepers lose their disks again, start with a list from before it, and have clocks that are slow by just its age.

**What failed.** Heeding any loss that arrives after the start was rejected on paper. Boxes that come back with old credentials are given last month's list in their first seconds too, and would vouch without the lost deposits.

**What is left.** If the authority's clock and the boxes' differ by over 5 s, it may still have no effect in those seconds. The packets are then just those of an old list that comes late. `status` goes on advising the command, and it works the second time.

**Test.** `tests/deposits/test_pasts.py::test_wiped_boxes_heed_a_loss_however_soon_it_comes`, and the one after it. With a wrong clock,
`tests/known/test_keepers_limits.py::test_a_loss_that_is_declared_as_soon_as_the_boxes_run_ends_their_labels` is expected to fail.
