# 2341. Adding a box brings about 4 s of refusals in the zones that move

**Status:** partly fixed

**Found by:** [the audit of the second stage](../audit-of-stage-2.md)

**How it showed.** On real processes, 15% of all questions were refused with `catching_up` for about 4 s after the 15th box was added, and about 45% after a leap from 17 to 22.
In a story with four questions a second about a sleeper's road, whose zone lost all its keepers, 15 in a row were refused. The later ones were answered, with a label. No earlier release was measured.

**Cause.** Questions go to the new keepers as soon as the list comes, and the former ones stop answering. A new keeper served no sleeper until its table was whole.
That takes `SETTLE_S`, so that every receipt waits for it, and then a merge.

**Fix.** A new keeper serves with a label as soon as it has merged one former keeper. It does so until 8 s after that one's [bequest](2340-a-moving-zone-loses-half-its-heirs.md), since no later receipt binds it by then.
The story now has 0 to 4 refusals in a row, on four seeds. Real processes were not measured again.

**Cost.** None.

**What is left.** That first merge takes up to a second, and longer for a large table. A new keeper could pass questions to a former one meanwhile, at the cost of a hop. That was not built.

**Test.** `tests/deposits/test_heirs.py::test_a_sleeper_is_answered_for_within_two_seconds_of_a_move`. `tests/known/test_moving_zones.py::test_a_sleeper_is_answered_for_while_a_box_is_added` is expected to fail.
