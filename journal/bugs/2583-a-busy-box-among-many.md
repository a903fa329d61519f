# 2583. Among over 100 boxes, an expert's only box is too busy for its call

**Status:** fixed

**Found by:** a second reader of [limit 85](85-labels-assumed-away.md), which listed it

**How it showed.** Among 102 boxes, a phone reaches only one, which turns callers away. Its better offer is missed with no label.

**Cause.** On so long a list a nudge labels no other box's zones, since it names none and can be forged. A plea names them under a seal.
But a phone sent none to a box that had turned it away, and a box that was behind read none.

**Fix.** On such a list, a phone with a change that no keeper has pleads with up to two busy boxes that answer its pings. A box that is behind reads up to 100 pleas a second.
Shorter lists go on as before. The rule for a plea is unchanged, and `Pleadings` in `spec/` already lets any plea be lost.

**Cost.** A phone that busy boxes keep out for about 4 s has its changed zones labelled for 8 s. From about 5 s that becomes 130 s, which is needless if it then gets in within the grace.
It sends up to six more packets a second. In the story, no label is missing where all 20 were, and 6 of 80 replies about other roads are labelled, where 8 were. The labels in a surge on over 100 boxes were not measured.

**What is left.** A box that gets over 100 pleas a second while it is behind drops the rest, as heavy loss would ([limit 85](85-labels-assumed-away.md)).
A phone that reaches busy boxes on two sides of a cut may choose both on one side. That was not played, and is kept with [bug 1920](1920-other-delays-that-keep-a-phone-out.md).

**Test.** `tests/sim/test_pleas.py::test_a_hub_keeps_out_an_expert_that_can_reach_no_other`
