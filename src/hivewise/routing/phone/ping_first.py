"""The other way to survive a dead hub: one try, sent only to hubs that just answered a ping."""

from functools import partial
from typing import Final

from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import Attempt, Claim
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.phone.questions import Questions
from hivewise.routing.tries import Race, Tries

PING_FIRST: Final = False
"""It leaves a question every keeper and every hop, but adds a round trip to most calm ones. It is
here to be measured against second tries: see journal/second-tries.md."""
_HEARD_S: Final = 0.15
_STEP_S: Final = 0.075


class PingFirst(Questions):
    def _send(self, tries: Tries) -> bool:
        now, question, homes = self._agenda.now, tries.question, self._homes
        home = homes.entry_for(self._zone(tries))
        address = homes.resumable() if home is None else home.link.session.address
        if address is None:
            return False
        question.attempt = Attempt(in_ms(tries.deadline - now))  # no keeper is reserved
        if home is not None and now < home.link.heard_at + _HEARD_S:
            done = partial(self._replied, tries, home.link)
            self._calls.make(home.link, question, tries.deadline, done)
            return True
        hubs, heard = [address, *self._spares.besides(address)], dict[int, Neighbour]()
        claim = Claim(question.id, self._zone(tries), question.attempt)
        ping = partial(self._ping, claim, tries.deadline, hubs, heard)
        won = partial(self._send_later_try, tries, question, address, heard)
        tries.race = Race(self._agenda, len(hubs), _STEP_S, ping, won)
        tries.race.widen(1)
        return True
