"""Live phones that have no home but this hub.

No keeper can ask one for a question that has been here, since that would be a second visit. So this
hub asks the best of them first, and sends its answer along with the question.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.model.context import Context, context_of
from hivewise.routing.asking import label
from hivewise.routing.calls import Calls
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.query import Query
from hivewise.routing.hub.serving import Serving
from hivewise.routing.interface import Host
from hivewise.routing.messages import Ask, Deposit, Reply
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.records import confidence_of, is_near

_SHARE: Final = 0.5
"""Of the question's time. The keeper needs the rest."""


class Lodgers:
    def __init__(self, host: Host, seat: int, calls: Calls, serving: Serving) -> None:
        self._agenda, self._random = host.agenda, host.random
        self._seat, self._calls, self._serving = seat, calls, serving
        self._offers: dict[int, dict[Neighbour, dict[Context, int]]] = {}
        self._zones: dict[Neighbour, set[int]] = {}

    def note(self, link: Neighbour, deposit: Deposit) -> None:
        for record, _ in deposit.records:
            if record.homes == [self._seat] and record.node == link.public(record.zone):
                offers = {
                    context_of(one.segment, one.slot): one.confidence for one in record.offers
                }
                self._offers.setdefault(record.zone, {})[link] = offers
                self._zones.setdefault(link, set()).add(record.zone)
            elif record.zone in self._offers:
                self._offers[record.zone].pop(link, None)

    def parted(self, link: Neighbour) -> None:
        for zone in self._zones.pop(link, ()):
            self._offers[zone].pop(link, None)

    def ask_first(self, query: Query, passed: Passed, done: Callable[[Reply], None]) -> bool:
        """If so, the question begins again here once the phone has replied."""
        best, highest = None, 0
        for link, offers in self._offers.get(query.zone, {}).items():
            if link.usable and offers.get(query.context, 0) > highest:
                best, highest = link, offers[query.context]
        if best is None or best.public(query.zone) in query.path:
            return False
        if query.hops_left < 2 or not query.may_ask_phones:
            return False
        now, question = self._agenda.now, query.question
        ask = Ask(self._random.getrandbits(63), 0, question.segment, question.slot, query.app_id)
        asked = partial(self._asked, passed, query.deadline, done, best.public(query.zone), highest)
        self._calls.make(best, ask, now + _SHARE * (query.deadline - now), asked, query.claim)
        return True

    def _asked(
        self, passed: Passed, deadline: float, done: Callable[[Reply], None], node: str,
        offered: int, told: Reply | None,
    ) -> None:  # fmt: skip
        passed.path = [*passed.path, node]
        if told is not None and told.answer is not None and told.answer.node == node:
            passed.known = [*passed.known, told.answer]
        missed = offered if told is None or told.reason else 0
        self._serving.begin(passed, deadline, partial(_pass_back, done, node, missed))


def _pass_back(done: Callable[[Reply], None], node: str, missed: int, reply: Reply) -> None:
    """The keeper takes a phone on the path to have had its say."""
    if not missed:
        reply.reached = [node, *reply.reached]
    elif not is_near(confidence_of(reply.answer), missed):
        reply.best = max(reply.best, missed)
        label(reply, "expert_lost")
    done(reply)
