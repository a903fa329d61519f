# 1200. `--phones-know` gave receipts without a box that had the old list

**Status:** fixed

**Found by:** the fourth independent test of the core

**How it showed.** Of two boxes one was cut off, and four were added. After the command an erase had its receipt, while that box vouched for
the erased answer.

**Cause.** The operator spoke of phones, but the list ceased to count for boxes too.

**Fix.** A signed list says apart how old a list boxes may hold. They count that one, for receipts and quorums, until two thirds of it have heard of
the next, or for the usual month.

**Cost.** One field in the signed list. The command no longer ends the wait for dead boxes that never heard of a new list: `ca retire --switched-off` does.
See also [bug 1210](1210-retired-boxes-count-again.md).

**What failed.** Nothing.

**Test.** `tests/deposits/test_forgetting.py::test_word_that_phones_know_the_new_boxes_is_no_word_that_the_old_ones_do`, and `Successions` in `spec/`
