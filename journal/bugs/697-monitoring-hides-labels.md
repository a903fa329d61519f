# 697. `fleet` and the metrics hide labelled answers

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** With calendars that differed, `fleet` said `up` while no answer was vouched for. Hubs counted 20 labelled
answers as vouched for.

**Cause.** A box reported only whether it was steady. The label on an answer of an outdated calendar is added by its asker.

**Fix.** A box is `not vouching` also while it differs from another or catches up on zones, as in `status`. Outdated answers
count as degraded. A metric and an alert show boxes that differ.

**Cost.** None.

**Test.** `tests/fleet/test_judged.py` and
`tests/fleet/test_fleet.py::test_boxes_whose_calendars_differ_are_not_said_to_vouch`
