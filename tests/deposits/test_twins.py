"""Pairs of runs that no box can tell apart. journal/excuses.md rests on them."""

from hivewise.routing.greetings import encode
from tests.deposits.town import ROAD, Town


def test_to_the_boxes_a_phone_that_erases_beyond_a_cut_is_one_that_sleeps():
    def play(sleeps):
        town, said = Town(4), []
        town.on_sent = lambda by, to, one: by != "ann" and said.append((town.now, to, encode(one)))
        if sleeps:
            town.pause("ann")
        else:
            town.partition("ann")
            town.publish("ann", {ROAD: 0})
        assert town.said_for(30) == {("ann", None)}
        assert (town.status("ann").shared_s is None) == sleeps, "only her own status shows it"
        return said

    assert play(sleeps=True) == play(sleeps=False) != []
