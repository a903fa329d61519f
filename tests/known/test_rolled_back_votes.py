"""A box that is back on 0.5.0 links to no newer one, to which it looks just like a stopped box."""

import pytest

from tests.client.test_other_calendars import FRIDAY, last_of_three, outvoted
from tests.known.issues import known_issue, should


@pytest.mark.long
@known_issue("a box that is rolled back votes as it was last heard (395)")
async def test_boxes_that_are_rolled_back_lose_their_votes(town):
    async with last_of_three(town, holidays=(FRIDAY,)) as last:
        still = await outvoted(last)
    should(not still, "their former settings outvote the only box of this release")
