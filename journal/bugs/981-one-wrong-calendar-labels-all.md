# 981. With no edition, one box's wrong calendar has all answers labelled

**Status:** open

**Found by:** the project's own review of 0.7.0

**How it showed.** One box of four is given another weekend. Answers that it has no part in are then labelled. In 0.6.0 the others outvoted it.

**Cause.** [The vote was deleted](../carrying-editions.md), since it had had 28 bugs.

**What failed.** No fix was tried. Publishing the calendar avoids it.

**Test.** `tests/known/test_sockets.py::test_three_boxes_outvote_one_with_a_wrong_weekend` is expected to fail.
