"""With no box running, nobody can tell which of the boxes' last words is the later."""

import pytest

from tests.known.issues import should, unless_spared
from tests.routing.test_volunteers_calendars import HOLIDAY, PLAIN, Hub

pytestmark = [
    pytest.mark.source,
    unless_spared("a calendar that a volunteer remembers from the boxes has no age"),
]


def volunteers_after_the_box_has_died(one_missed_the_holiday):
    volunteers = []
    for n, dating in enumerate([PLAIN if one_missed_the_holiday else HOLIDAY, *[HOLIDAY] * 6]):
        volunteer, box = Hub(f"v{n}", dating), Hub("box", dating)
        volunteer.hears(box)
        volunteer.loses(box)
        volunteers.append(volunteer)
    return volunteers


def test_a_volunteer_learns_of_a_new_holiday_from_the_others(struck):
    ann, *others = volunteers_after_the_box_has_died(struck)
    follows = ann.hears(*others) or (PLAIN if struck else HOLIDAY,)
    should(follows == (HOLIDAY,), "it goes by the older calendar")


def test_a_phone_that_has_the_holiday_keeps_it(struck):
    phone = Hub("phone", HOLIDAY).calendars
    for volunteer in volunteers_after_the_box_has_died(struck):
        Hub("other", HOLIDAY).hears(volunteer)  # this writes its greeting
        phone.heard(volunteer, is_hub=False)
    should(phone.leading == (), "it takes the boxes for evenly split")
