# 1203. `fleet` and `wait` passed boxes that labelled the zones they had gained

**Status:** fixed

**Found by:** the fourth independent test of the operator's tools

**How it showed.** For 130 s after two of eight boxes were retired, 46 of 180 replies were labelled while every box was `up`.

**Cause.** Both asked whether the box was steady and its tables whole. The rule also waits after a zone is gained.

**Fix.** They, and `routing_steady`, ask the rule itself of each table.

**Cost.** `wait` takes those 130 s.

**What failed.** Nothing.

**Test.** `tests/deposits/test_handover.py::test_a_box_is_not_said_to_be_steady_while_it_labels_the_zones_that_it_has_gained`
