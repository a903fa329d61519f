# 2341. Adding a box brings about 4 s of refusals in the zones that move

**Status:** open

**Found by:** [the audit of the second stage](../audit-of-stage-2.md)

**How it showed.** On real processes, 15% of all questions were refused with `catching_up` for about 4 s after the 15th box was added, and about 45% after a leap from 17 to 22.
In a story with four questions a second about a sleeper's road, whose zone lost all its keepers, 15 in a row were refused. The later ones were answered, with a label. No earlier release was measured.

**Cause.** Questions go to the new keepers as soon as the list comes, and the former ones stop answering. A new keeper serves no sleeper until its table is whole.
With no whole fellow that takes `SETTLE_S`, so that every receipt waits for it, and then a merge with most of the former and the new keepers.
It lasts for as long as half of the new keepers are down.

**Fix.** None yet. A new keeper that is not whole should pass the question to a former one, which would answer with a label.
That table was whole until the list changed and still hears of withdrawals, but an erase's receipt must then wait for it, as in the fix for [bug 2340](2340-a-moving-zone-loses-half-its-heirs.md). It costs one more hop for those seconds.

**Test.** `tests/known/test_moving_zones.py::test_a_sleeper_is_answered_for_while_a_box_is_added` is expected to fail.
