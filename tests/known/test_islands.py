"""No box should hold others' offers for over half of the contexts."""

from tests.deposits.test_stand_ins import most_held
from tests.known.issues import should, unless_spared


@unless_spared("a box that is cut off stands in for all the others (1080)")
def test_a_box_on_a_side_of_its_own_is_no_central_index(struck):
    held = most_held(15, int(struck))
    should(held <= 0.5, f"one holds {held:.0%}")
