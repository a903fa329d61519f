# 1900. A list between the settled one and the latest had a quorum of its own

**Status:** fixed

**Found by:** the models of [several cells](../cells.md), as hole 10

**How it showed.** Three boxes were joined by four, and phones left the first list. The four were cut off. The three were restored to before the four came, and took a list that retired the four and added one.
An erase got its receipt from them, while the four vouched for the erased answer. With no restore, a block one way for 4 s kept the three from learning that the list of seven was settled. The four then missed a label.

**Cause.** Two thirds were counted on the last list known to be settled, and on the latest. That took a quorum of any list between to be one of the settled list too.
It is not, on a side that knows the list between to be settled, once phones have left the earlier ones. `Successions` missed it, since all boxes of a meeting learned together.

**Fix.** Two thirds are also counted on each list from the settled one to the oldest that phones use. Those are the lists that can have a quorum without the earlier ones.

**Cost.** None while the latest list is settled, or while phones still use the settled one, since the same lists count as before. Otherwise receipts wait for two thirds of each of those lists, which a quorum was already counted on.
A wiped box that has not yet heard what is settled is in that state too.

**What failed.** Counting every list since the settled one. A lone box is given a second that never runs, and then a third. The list of two then needs the box that never ran, so no receipt ever comes, though one is due.
`test_a_box_that_was_enrolled_but_never_ran_holds_up_no_later_list` fails with it. What the narrower rule leaves is [bug 1901](1901-a-list-that-was-passed-over-ages.md).

**Not settled.** With uneven learning the model also has a box think that it holds a list up, while the others have settled it. That needs the box to be heard with the new list, while it hears nobody.
The model does not follow whom a box has heard, so that size claims nothing of holding up. Twelve timings of a one-way block through the router gave one state or the other, and never both. That is no proof.

**Test.** `tests/deposits/test_lists_between.py`, and `Successions` with `uneven`. That holds from one box, in 8,434 states, and held once from two, in 64,128.
