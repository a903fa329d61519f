# 2583. Among over 100 boxes, an expert's only box is too busy for its call

**Status:** open

**Found by:** a second reader of [limit 85](85-labels-assumed-away.md), which listed it

**How it showed.** Among 102 boxes, a phone reaches only one, which turns callers away. Its better offer is missed with no label.

**Cause.** On so long a list a nudge labels no other box's zones, since it names none and can be forged. A plea names them under a seal, but a box that is behind reads none.

**Fix.** None. It was called a limit before there were pleas, and has no proof. Reading a few pleas a second while busy has not been tried.

**Test.** `tests/known/test_missing_labels.py::test_a_hub_keeps_out_an_expert_that_can_reach_no_other` is expected to fail with 102 boxes.
