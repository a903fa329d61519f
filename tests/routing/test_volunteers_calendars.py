"""Volunteers go by the boxes' calendar, whether or not they can reach a box."""

from types import SimpleNamespace as Fake

import pytest

from hivewise.model.calendar import Dating
from hivewise.node.runtime.calendar_vote import elect
from hivewise.routing.messages import Hello
from hivewise.routing.other_calendars import OtherCalendars

pytestmark = pytest.mark.source
PLAIN, HOLIDAY, LATER = (Dating("UTC", (5, 6), days) for days in [(), (739_983,), (739_984,)])


class Hub:
    """It stands for a node, and for every link to that node."""

    def __init__(self, name, own, now=0.0):
        kind, role = ("fog", "fog") if name == "box" else ("phone", "relay")
        dates = Fake(own=own, boxes={}, clock=lambda: None, follow=lambda leading: None)
        dates.elect = lambda present, away: elect(present, away, str)
        self.list = Fake(number=1, seat_of={"box": 32})
        self.name, self.member, self.open, self.session = name, True, True, Fake(role=role)
        host = Fake(dates=dates, settings=Fake(kind=kind), hubs=Fake(current=self.list))
        self.agenda, self.heard_at = Fake(now=now, waited_s=0.0), now
        host.agenda, host.model = self.agenda, Fake(estimates={})
        self.calendars = OtherCalendars(host)

    def hears(self, *others):
        for other in others:
            other.open, other.hello = True, Hello("", 0, b"", 1, None, True, other.list.number)
            other.heard_at = other.agenda.now = self.agenda.now
            other.calendars.tell(other.hello)
            self.calendars.heard(other, is_hub=True)
        return self.calendars.leading

    def loses(self, other):
        other.open = False
        return self.calendars.heard(other, is_hub=True)


def cut_off_from_the_box():
    box, ann, bob = Hub("box", HOLIDAY), Hub("ann", PLAIN), Hub("bob", PLAIN)
    assert ann.hears(box, bob) == bob.hears(box, ann) == (HOLIDAY,)
    assert ann.loses(box), "the others must be told"
    return box, ann, bob


def test_a_volunteer_follows_the_boxes_by_way_of_another():
    box, ann, bob = cut_off_from_the_box()
    assert ann.hears(bob) == (HOLIDAY,)
    bob.loses(box)
    bob.hears(Hub("box", LATER))
    assert ann.hears(bob) == (LATER,)


def test_volunteers_keep_the_last_word_of_a_dead_box_and_tell_a_new_one():
    box, ann, bob = cut_off_from_the_box()
    bob.loses(box)
    new = Hub("new", PLAIN)
    assert ann.hears(bob) == bob.hears(ann) == new.hears(ann) == (HOLIDAY,)
    new.loses(ann)
    assert new.hears(Hub("ann", PLAIN)) == ()


def test_volunteers_vote_once_the_box_is_retired():
    box, ann, bob = cut_off_from_the_box()
    bob.loses(box)
    for _ in range(3):
        ann.hears(bob)
        bob.hears(ann)
        ann.list.number = bob.list.number = 2
    assert ann.calendars.leading == bob.calendars.leading == ()


def last_heard_the_box(at, dating, now=100.0, noticed=True):
    volunteer, box = Hub(f"v{at}", PLAIN, at), Hub("box", dating)
    volunteer.hears(box)
    volunteer.agenda.now = now
    if noticed:
        volunteer.loses(box)
    return volunteer


@pytest.mark.parametrize("missed", [1, 6])
def test_the_later_word_wins_however_many_volunteers_missed_it(missed):
    hubs = [last_heard_the_box(n, HOLIDAY) for n in range(missed)]
    hubs += [last_heard_the_box(50 + n, LATER) for n in range(missed, 7)]
    for hub in reversed(hubs):
        assert hub.hears(*[other for other in hubs if other is not hub]) == (LATER,)


def test_a_phone_takes_the_later_word():
    phone = Hub("phone", HOLIDAY, 100.0).calendars
    for volunteer in last_heard_the_box(50, HOLIDAY), last_heard_the_box(0, PLAIN):
        Hub("other", HOLIDAY, 100.0).hears(volunteer)  # this writes its greeting
        phone.heard(volunteer, is_hub=False)
    assert phone.leading == ()


def test_a_volunteer_that_wakes_with_a_dead_link_to_a_box_spreads_no_older_word():
    woken = last_heard_the_box(0, HOLIDAY, noticed=False)
    assert last_heard_the_box(50, LATER).hears(woken) == (LATER,)


def test_words_of_about_one_age_do_not_change_places():
    ann, bob = last_heard_the_box(50, HOLIDAY), last_heard_the_box(55, LATER)
    assert (ann.hears(bob), bob.hears(ann)) == ((HOLIDAY,), (LATER,))


@pytest.mark.parametrize("are_listed", [True, False])
def test_listed_relays_that_are_away_vote_until_they_are_retired(are_listed):
    ann, bob, odd = Hub("ann", HOLIDAY), Hub("bob", HOLIDAY), Hub("odd", PLAIN)
    dates = odd.calendars._dates
    dates.note = dates.boxes.__setitem__
    odd.list.seat_of = dict.fromkeys(["odd", *["ann", "bob"] * are_listed])
    assert odd.hears(ann, bob) == (HOLIDAY,)
    odd.loses(ann)
    odd.loses(bob)
    assert odd.calendars.leading == (HOLIDAY,) * are_listed
    odd.list.seat_of = {"odd": 0}
    odd.calendars.recount(is_hub=True)
    assert odd.calendars.leading == ()


def test_two_volunteers_that_wake_together_spread_no_older_word():
    box, ann, bob = Hub("box", HOLIDAY), Hub("ann", PLAIN), Hub("bob", PLAIN)
    bob.hears(box)
    ann.hears(box, bob)
    ann.agenda.now = bob.heard_at = 100.0
    ann.loses(box)
    assert last_heard_the_box(50, LATER).hears(ann) == (LATER,)


ELSEWHERE = pytest.param(
    False, marks=pytest.mark.xfail(strict=True, reason="known issue 493: they seem to be away")
)


@pytest.mark.parametrize("at_this_hub", [True, ELSEWHERE])
def test_listed_relays_that_come_back_as_leaves_have_no_vote(at_this_hub):
    free_monday = Dating("UTC", (5, 6), (739_985,))
    ann, others = Hub("ann", free_monday), [Hub("bob", PLAIN), Hub("cat", PLAIN)]
    dates = ann.calendars._dates
    dates.note, dates.forget = dates.boxes.__setitem__, dates.boxes.pop
    others += [] if at_this_hub else [Hub("eve", PLAIN)]  # to outnumber the second hub too
    ann.list.seat_of = dict.fromkeys(["ann", *[other.name for other in others]])
    assert ann.hears(*others) == (PLAIN,)
    for other in others:
        ann.loses(other)
        other.member = None
    their_hub = Hub("dan", free_monday)
    their_hub.hears(*others)
    assert ann.hears(*(others if at_this_hub else [their_hub])) == ()


@pytest.mark.xfail(strict=True, reason="known issue 596: a leaf renews no saved votes")
def test_a_relay_counts_the_votes_that_it_heard_as_a_leaf():
    ann, others = Hub("ann", PLAIN), [Hub("bob", PLAIN), Hub("cat", PLAIN)]
    dates = ann.calendars._dates
    dates.note = dates.boxes.__setitem__
    ann.list.seat_of = dict.fromkeys(["ann", "bob", "cat"])
    ann.hears(*others)
    for other in others:
        other.hello.dating = HOLIDAY
        ann.calendars.heard(other, is_hub=False)
    for other in others:
        other.open = False
        ann.calendars.heard(other, is_hub=False)
    ann.calendars.recount(is_hub=True)
    assert ann.calendars.leading == (HOLIDAY,)


@pytest.mark.xfail(strict=True, reason="known issue 595: the two words seem of one age")
def test_a_word_that_stood_by_way_of_another_volunteer_replaces_an_older_one():
    between, ann = last_heard_the_box(5, LATER, now=5.0, noticed=False), Hub("ann", PLAIN, 5.0)
    ann.hears(between)
    ann.agenda.now, between.heard_at = 100.0, 45.0
    ann.loses(between)
    assert last_heard_the_box(0, HOLIDAY).hears(ann) == (LATER,)
