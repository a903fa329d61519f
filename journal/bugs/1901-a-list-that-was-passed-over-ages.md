# 1901. A list that was passed over gets a quorum when phones leave the one before

**Status:** fixed

**Found by:** the repair of [bug 1900](1900-a-list-between-had-a-quorum.md)

**How it showed.** Three boxes were joined by four, which were then cut off. The three were restored to before that, and settled a list that retired the four. Phones still used the first list, so the four had no quorum.
The four's calendars then ended the first list, as they do after a month. They vouched for a poorer answer than one with a receipt.

**Cause.** The four know that their list is settled, and the three do not. Time alone then gives the four a quorum, after the three have ceased to count that list.
The cut must last until the month ends. An erased answer could return too, if the cut began within a lease of that. That was not run.
With a block one way in place of the restore, the four got a quorum too, but their tables were not whole, and they labelled.

**Fix.** Time never gives a side a quorum. It ends a list only for a side that has a quorum with that list still counted, which shows that no later list is settled. From then on every other side's calendar has it count the list between.
Boxes keep that on their disks and tell each other. A signed list still ends an earlier one at once, by `--phones-know`, or after the month if `--fleet` has recorded the next. Every later list carries that word.

A phone that has heard of the list between now also tells the restored boxes, as in [bug 1210](1210-retired-boxes-count-again.md).

**Cost.** A network that has had no quorum since before the month ended, because its first boxes are gone, no longer gets one by waiting. It has labelled everything until then, and the authority's warning names the command.
Nothing changes for any other. A disk of 0.8.0 goes by the calendar once, since its first boxes may be long gone.

**What failed.** Counting two thirds on every list since the settled one was built. It stops receipts for good after a box is enrolled and never runs, which is far more common. See bug 1900.
Three more were weighed on paper. A side could leave an earlier list only once two thirds are known to know that the next is settled, but a restore undoes that knowledge.
It could leave one only when a signed list says so, but then every network whose operator forgets that command needs its first boxes for ever.
Or it could wait until it hears two thirds of the settled list. But the four and one of the three are that, while the other two pass the list over.

**Test.** The two tests with a month in `tests/deposits/test_lists_between.py`, and `Successions` with `ages`, which finds the fault in five events without the clause.
