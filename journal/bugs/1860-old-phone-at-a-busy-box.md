# 1860. A phone of 0.8.0 whose only box was busy or slow had no label

**Status:** fixed

**Found by:** reading the cost of [bug 1621](1621-shut-door-labels-every-box.md)

**How it showed.** An old phone learned a better answer, and reached only a box that took no new caller, or was too slow for a handshake. Others gave the poorer answer with no label.

**Cause.** A box now casts doubt only if a phone says that it is stranded, and an old phone cannot.

**Fix.** Knocks now have a mark in their padding. One without it, from an address that has knocked for 2 s and has no working link, counts as a call for help.
A box that drops callers unread assumes such a call, if it has had any old knock in the last 130 s.

**Cost.** An old phone that has a good box also pings a missing one, and that looks the same. [The label was preferred](../sick-boxes.md#old-phones).

**Test.** `tests/sim/test_sick_boxes.py::test_an_old_phone_that_reaches_only_a_busy_box_has_its_label`, and the others there with old phones
