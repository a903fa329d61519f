# 1782. A box on another protocol answered for a box that only it could reach

**Status:** fixed

**Found by:** an independent tester's random stories of sick boxes

**How it showed.** Of seven boxes, one had another protocol, and one was cut off from all but that. The other five vouched though the cut-off box had a better answer.

**Cause.** A box with no fellows took itself to be alone, and gave an account. But it joined the two sides.

**Fix.** `Speaks` says whether a hub hears two thirds. A box that lacks them gives no account while it reaches another that lacks them.

**Cost.** With both faults at once every answer is labelled, as in 0.8.0.

**What failed.** Adding the other box's zones to the account was rejected on paper. Two such boxes would keep each other's zones for ever.

**Test.** `tests/sim/test_sick_boxes.py::test_a_box_on_another_protocol_does_not_answer_for_a_box_that_only_it_reaches`
