"""Whatever their settings, boxes settle each date as most of them would."""

from datetime import date

from hypothesis import given, settings
from hypothesis import strategies as st

from hivewise.model.calendar import Dating
from hivewise.node.runtime.calendar_vote import elect

DAYS = range(date(2027, 1, 4).toordinal(), date(2027, 1, 18).toordinal())


def some(values):
    return st.sets(st.sampled_from(values), max_size=3).map(lambda found: tuple(sorted(found)))


DATINGS = st.builds(Dating, st.sampled_from("aAbBc"), some(range(4, 7)), some(DAYS[:6]))


@settings(derandomize=True, database=None, deadline=None, max_examples=400)
@given(st.lists(DATINGS, min_size=1, max_size=4), st.lists(DATINGS, max_size=3))
def test_each_date_and_the_clock_go_to_the_majority(present, away):
    def most(view):
        votes = [[view(one) for one in voters] for voters in (present + away, present)]
        counts = {choice: [each.count(choice) for each in votes] for choice in votes[0]}
        return {choice for choice, count in counts.items() if count == max(counts.values())}

    winners = elect(present, away, str.lower)
    assert {one.zone.lower() for one in winners} == most(lambda one: one.zone.lower())
    for day in DAYS:
        assert {one.is_free(day) for one in winners} == most(lambda one, d=day: one.is_free(d))
