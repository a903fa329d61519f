"""A phone can learn that its NAT forgets it only by being out of reach for a moment."""

from tests.known.issues import should, unless_spared
from tests.routing.test_forgetful_nats import asked_every


@unless_spared("an ask is lost if it comes while a trial of the NAT is failing")
def test_an_expert_misses_no_ask_while_it_learns_its_nat(struck):
    asked = [vouched for _, vouched in asked_every((27, 33), 15 if struck else 35)]
    should(all(asked), f"{asked.count(False)} of {len(asked)} were missed")
