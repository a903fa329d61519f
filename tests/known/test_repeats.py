"""What an entry's repeats cost the promises."""

import pytest
from msgspec.structs import replace

from hivewise.routing.greetings import encode
from hivewise.routing.messages import Deposit, read
from hivewise.routing.params import GRACE_S, PRESENT_S
from tests.deposits.test_repeats import cache_of, town_with_entry
from tests.deposits.town import REPEAT_S, ROAD, Town
from tests.known.issues import should, unless_spared


@pytest.mark.long
@unless_spared("2580, an entry vouches for a second after its keeper has stopped")
def test_no_repeat_outlasts_the_grace(struck):
    for seed in range(1, 7):
        town = Town(8, seed=seed)
        keepers, (slow, *entries) = town.keepers(), town.others()
        town.run(GRACE_S)
        town.sever(["bob"], [*keepers, *entries])
        town.impair(slow, delay_s=1.5)
        town.kill(slow)
        town.start(slow)
        town.publish("bob", {ROAD: 0.99})
        due_at = town.now + GRACE_S
        town.run(6)
        asked = town.load(keepers + entries * struck, [ROAD], 60, 6)
        last_at = max(one.asked_s for one in asked if one.vouched and one.node == "ann")
        should(last_at < due_at, f"no label {last_at - due_at:.2f} s too late, on seed {seed}")


@unless_spared("2581, a phone of 0.8.0 takes the entry for the keeper")
def test_an_earlier_phone_labels_a_repeat_that_is_worse_than_another_keepers(struck):
    town, entry, road = town_with_entry()
    keeper = town.ask(entry, road).visits[-1]
    town.run(PRESENT_S + 0.1)

    def repeated():
        town.ask(entry, road)
        for replies in cache_of(town, entry)._passed_back.values() if struck else ():
            for one in replies.values():  # that release passes over this field
                one.body = encode(replace(read(one.body), repeated_from=""))
        asked = town.ask("cat", road)
        assert asked.visits == ["cat", entry]
        return asked

    town.models[keeper].publish({road: 0.99})  # it dies before its fellows hear of that
    assert repeated().node == keeper
    town.kill(keeper)
    town.run(REPEAT_S + 0.1)
    worse = repeated()
    assert worse.node == "ann"
    should(not worse.vouched, "it has no label")


@unless_spared("2582, a labelled repeat lasts longer than a short lease's margin")
def test_no_repeat_outlasts_a_short_lease(struck):
    town, sent = Town(8, lease_s=10, links="none"), []
    town.run(10)
    entry = town.others()[0]

    def note_deposit(by, _, message):
        if by == "ann" and isinstance(message, Deposit):
            sent.append(town.now)

    town.on_sent = note_deposit
    town.run_until(lambda: sent, 10)
    town.pause("ann")
    town.run(sent[-1] + 8.4 - town.now)
    assert town.says(entry)[0] == "ann"
    if struck:
        town.partition(entry)
    town.run(sent[-1] + 10.2 - town.now)
    should(town.says(entry)[0] != "ann", "the deposit is served after its lease")
