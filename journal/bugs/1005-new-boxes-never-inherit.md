# 1005. Boxes that replaced all of a zone's keepers never became whole

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** They had every record, and refused sleepers for a lease. That was if the authority had ever been restored, if they
first started a day after their enrolment, or if they were brought back.

**Cause.** Only a box that was certain of being new counted as blank.

**Fix.** In a handover, credentials that show no earlier run are enough, since the former keepers would tell of another disk. A retired
box remembers that it handed everything over.

**Cost.** Assumption 8 of [the model check](../../spec/README.md) is wider: in a handover it covers a copy of unused credentials of any
age.

**What failed.** Having former keepers register a box before it may confirm anything was rejected on paper. Receipts would be late
while they are down.

**Test.** `tests/deposits/test_handover.py::test_boxes_that_cannot_be_sure_of_being_new_take_over_from_all_keepers`, and random orders
in `test_operators_steps.py`.
