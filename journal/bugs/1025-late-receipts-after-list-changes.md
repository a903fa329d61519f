# 1025. Receipts are late after some changes of the list

**Status:** fixed

**Found by:** the random schedules, with 20854, `24159 --deposit-s 0` and `24289 --deposit-s 0`

**How it showed.** In 20854, 28 receipts were late, though phones reached three of the four listed boxes. The other two had over 100 boxes, and several new lists in the 10 s before a receipt was due.

**Cause.** There are two. In 20854 a box of five had been retired. The three were then restored to backups from before that, and the fourth was blocked. None knew that the new list had been
[settled](../late-receipts.md), so they waited for two thirds of the old one.

And a list is settled only by an epoch in which every hub that is heard holds just that list. In stories with 6 and 20 boxes, a new list every 2 s delayed no receipt. One every half second
stopped them all, and one a second did in half of the stories. The two large seeds were not traced to that, and have no late receipt since other changes.

**Fix.** Phones remember the last settled list, and a short list itself, and give both back. See [Named disks](../named-disks.md). The boxes alone cannot do it: take a run in which the other two boxes never heard of the new list, and are cut off.
They are two of five, so they vouch, and the three have the same files and packets. A phone that knows no better is [bug 1210](1210-retired-boxes-count-again.md).

**Cost.** A number in each check-in and view. After a retirement among up to 100 boxes, each phone fetches and saves up to 2 kB once.

**What failed.** Phones' word was rejected in 0.8.0, since any phone could lie. It now bears on no other phone's records. For the second cause, nothing was built. A receipt beside hubs with
another list is what the model check's clause on agreed lists rules out.

**A second reader's verdict.** The argument that boxes alone cannot do it holds. But the story that first showed this bug still failed. Its phone is running and idle for 40 s after the retirement,
and the passing story has it ask first. The second cause had neither a proof nor an attempt: the model's clause rules out one design, and not all.

**The rest of the fix.** A box now calls its connected phones when a change of boxes is settled, as it does for a new address. That wakes each radio once, on lists of up to 100 boxes.
And once lists have kept coming for 1.5 s, a hub takes no further one from the operator until 3 s have passed with none. All hubs leave the same gap, since each takes a fellow's list at once. Such a list is late by up to 3 s.
Holding back every list that follows another within 3 s was built first. It delayed a retirement in two steps, and a box that was stopped meanwhile never took the second.

What a phone that was asleep cannot know is [bug 1210](1210-retired-boxes-count-again.md) and [bug 2080](2080-nobody-remembers-a-settled-list.md).

**Test.** `tests/deposits/test_remembered_lists.py`, which has both stories that were expected to fail.
