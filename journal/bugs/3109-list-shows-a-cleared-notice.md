# 3109. `--list` shows a cleared notice just after a keeper returns

**Status:** fixed

**Found by:** an independent tester, in `load/list_shows_a_cleared_notice`

**How it showed.** For about a second the list at any box had it, with no zone unheard.

**Cause.** The list put every box's report together, also that of one which was catching up.

**Fix.** A box lists [its own book](../notices-at-every-box.md), and counts every zone as unheard unless that is level. The roll call has no notices now.

**Cost.** `unheard_zones` is 0 or all of them.

**Test.** `test_a_box_that_returns_lists_nothing_stale_as_sure` in `tests/deposits/test_notice_books.py`.
