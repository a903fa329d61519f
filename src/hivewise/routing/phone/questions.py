"""Where a phone sends its questions.

- A depositing phone sends at once: on its link to its entry, or else in the first packet of a dial.
  If no reply comes, it pings spare boxes, and the first to answer gets the second try.
- A phone that reaches several sides asks each of them, and takes the best reply.
- Where every phone is asked live there is one try, since a second could ask none of them.
"""

from collections.abc import Callable, Collection
from functools import partial
from math import inf
from typing import Final

from hivewise.links.link import RADIO_IDLE_S
from hivewise.links.wire import Address
from hivewise.model.context import context_of
from hivewise.routing.apart import Bearings
from hivewise.routing.greetings import in_ms
from hivewise.routing.interface import Step
from hivewise.routing.messages import Claim, Question, Reply
from hivewise.routing.params import PRESENT_S
from hivewise.routing.parts import Parts
from hivewise.routing.phone.first_packet import Calling
from hivewise.routing.phone.homes import Home, Homes
from hivewise.routing.phone.spares import Spares
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.tries import Race, Tries

_AT_HUBS_S: Final = 0.02
_NEW_LINK_S: Final = 1.5
_NEW_LINK_PATIENCE_S: Final = 0.24
"""An entry that has just taken a call is alive, and may be taking a whole crowd's."""
_FIRST_PINGS: Final = 2
_STEP_S: Final = 0.06
"""If neither of those spares has answered by then, the likeliest other one is pinged."""
_IN_VAIN_S: Final = 1.0
"""If none has answered they are probably all crowded, and are left alone for this long."""
_PROMPT_S: Final = 0.002
_SIDE_HOPS: Final = 2
"""The fewest that are worth giving to another side."""
_LIST_KNOWN_S: Final = 60.0
"""After so long the hubs may have a new list, and could not tell which keeper is reserved."""


class Questions:
    def __init__(self, parts: Parts, homes: Homes, spares: Spares, where: Bearings) -> None:
        self._parts, self._agenda, self._calls = parts, parts.host.agenda, parts.calls
        self._homes, self._spares, self._where = homes, spares, where
        self.calling = Calling(parts)
        self._waiting: list[Tries] = []
        """Those that have no link to leave by yet."""
        self._stopped = False

    def ask(
        self, question: Question, deadline: float, done: Callable[[Reply], None], live: bool
    ) -> bool:
        """Returns whether it had a link to leave by."""
        self._add_witnesses(question, [self._parts.host.city.zone_of.get(question.segment, 0)])
        if live:
            question.own = self._parts.expert.answer(context_of(question.segment, question.slot))
        tries = Tries(self._calls.budget, question, deadline, done)
        if self._send(tries):
            return True
        if not self._send_in_first_packet(tries):
            self._waiting.append(tries)
        return False

    def send_waiting(self) -> float:
        """Returns when the first of those that are left must be given up."""
        waiting, self._waiting = self._waiting, []
        for tries in waiting:
            if self._agenda.now >= tries.deadline or self._stopped:
                self._replied(tries, None, None)
            elif not self._send(tries):
                self._waiting.append(tries)
        return min([tries.deadline for tries in self._waiting], default=inf)

    def stop(self) -> None:
        self._stopped = True
        self.send_waiting()
        self.calling.end_all()

    # The first try

    def _add_witnesses(self, question: Question, zones: Collection[int]) -> None:
        now = self._agenda.now
        for seat, (since, until) in self._where.witnesses_in(zones, now).items():
            question.witnesses.append((seat, in_ms(now - since), in_ms(now - until)))

    def _zone(self, tries: Tries) -> int:
        return self._parts.host.city.zone_of.get(tries.question.segment, 0)

    def _send(self, tries: Tries) -> bool:
        home = self._homes.entry_for(self._zone(tries))
        if home is None:
            return False
        link = home.link
        if not self._calls.pace.admits(link):
            tries.ended(refusal("busy"))
            return True
        most = max(tries.question.hops_left // _SIDE_HOPS - 1, 0)
        if others := self._homes.other_sides(home, [self._zone(tries)])[:most]:
            self._ask_other_sides(tries, link, others)
        else:
            self._plan_second(tries, home)
        self._calls.make(link, tries.question, tries.deadline, partial(self._replied, tries, link))
        return True

    def _plan_second(self, tries: Tries, home: Home) -> None:
        now, link, view = self._agenda.now, home.link, home.view
        if self._may_try_twice() and not self._calls.pace.is_crowded(link):
            known = view is not None and now < home.viewed_at + _LIST_KNOWN_S
            least_s = self._homes.search.patience_s(now > link.heard_at + RADIO_IDLE_S)
            if now < link.opened_at + _NEW_LINK_S and self._homes.is_entry(link):
                least_s = max(least_s, _NEW_LINK_PATIENCE_S)
            # The silence is the link's, so what earlier questions have waited counts too.
            patience_s = max(max(least_s, link.resend_s + _AT_HUBS_S) - link.unheard_s, 0.0)
            tries.plan_second(view.list_number if view is not None and known else 0, patience_s)
            tries.entry = link
            tries.again = partial(self._ping_spares, tries, link.name, link.session.address)

    def _may_try_twice(self) -> bool:
        return self._homes.take_deposits and self._spares.exist and not self._homes.are_slow()

    def _send_in_first_packet(self, tries: Tries) -> bool:
        address = self._homes.resumable()
        if address is None or not self._homes.take_deposits:
            return False
        if self._may_try_twice():
            tries.plan_second(0, self._homes.search.patience_s(True))
        done = partial(self._replied, tries)
        entry = self.calling.first(address, tries.question, tries.deadline, done)
        if entry is None:
            tries.forget_plan()
            return False
        tries.again = partial(self._ping_spares, tries, entry, address)
        if tries.question.attempt is not None:
            self._homes.search.covered_at = self._agenda.now
        return True

    # Later tries

    def _ask_other_sides(self, tries: Tries, first: Neighbour, others: list[Home]) -> None:
        tries.plan_sides(len(others) + 1)
        harmless = [home.view for home in others if self._is_harmless(home, self._zone(tries))]
        seats, witnesses = [view.seat for view in harmless if view], tries.question.witnesses
        tries.question.witnesses = [one for one in witnesses if one[0] not in seats]
        tries.needs_all = any(view.account.own for view in harmless if view and view.account)
        for number, home in enumerate(others, 1):
            question = tries.add(number, first.name)
            self._race(tries, question, first.session.address, [home.link.session.address])

    def _ping_spares(self, tries: Tries, entry: str, address: Address) -> None:
        spared = self._stopped or self._homes.are_slow()  # it may have learned that meanwhile
        spares = [] if spared else self._spares.besides(address)
        if self._homes.search.hub_wait_s > _PROMPT_S:  # a full handshake would come too late
            spares = list(filter(self._parts.host.wire.has_ticket, spares))
        if spares:
            self._race(tries, tries.add(1, entry), address, spares)

    def _race(self, tries: Tries, question: Question, first: Address, hubs: list[Address]) -> None:
        assert question.attempt is not None
        claim = Claim(question.id, self._zone(tries), question.attempt)
        heard: dict[int, Neighbour] = {}
        ping = partial(self._ping, claim, tries.deadline, hubs, heard)
        won = partial(self._send_later_try, tries, question, first, heard)
        race = tries.race = Race(self._agenda, len(hubs), _STEP_S, ping, won, most_a_step=1)
        if tries.entry is None:  # its radio had to wake, so there is no time for a second step
            race.widen(len(hubs))
        elif any(map(self._spares.is_alive, hubs)):
            race.widen(1)
        else:
            race.widen(_FIRST_PINGS)
            self._spares.knock(list(hubs))

    def _ping(
        self, claim: Claim, deadline: float, hubs: list[Address], heard: dict[int, Neighbour],
        place: int, done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        """`hubs` are those that have not been pinged."""
        hubs.remove(address := min(hubs, key=self._spares.rank))
        ping = self._calls.ping_for(claim)
        answered = partial(_note_link, heard, place, done)
        if self._stopped:
            self._agenda.at(self._agenda.now, partial(done, None))
        elif (link := self._homes.link_at(address)) is not None:
            self._calls.make(link, ping, deadline, partial(answered, link))
        else:
            self._homes.search.set_aside(address)
            if self.calling.first(address, ping, deadline, answered) is None:
                self._parts.links.dial(address, brief=True)
                self.calling.when_linked(address, ping, deadline, answered)

    def _send_later_try(
        self, tries: Tries, question: Question, first: Address, heard: dict[int, Neighbour],
        place: int, reason: str,
    ) -> None:  # fmt: skip
        if place < 0:
            self._calls.budget.close(_IN_VAIN_S)
            tries.ended(refusal(reason))
            return
        link = heard[place]
        # With a reason, the first entry has not been on this hub's side. It is dead, or cut off.
        if reason and not self._is_harmless(self._homes.all.get(link), self._zone(tries)):
            tries.is_doubtful = partial(self._was_heard, first, tries.began_at)
        self._calls.make(link, question, tries.deadline, partial(self._replied, tries, link))

    def _is_harmless(self, home: Home | None, zone: int) -> bool:
        """Whether that is a lone box that vouches for nothing, and hides nothing if asked."""
        view = None if home is None else home.view
        if view is None or view.account is None or view.most_ms is not None or view.steady:
            return False
        return self._where.may_relay(view.seat, zone, view.account.own, self._agenda.now)

    def _was_heard(self, address: Address, since: float) -> bool:
        link = self._homes.link_at(address)
        return link is not None and link.heard_at > since - PRESENT_S

    # Replies

    def _replied(self, tries: Tries, link: Neighbour | None, reply: Reply | None) -> None:
        if link is not None and reply is not None:
            zone = self._zone(tries)
            self._calls.pace.heard(link, reply.gap_ms)
            reply.reached = [link.public(zone), *reply.reached]
            if reply.steps is not None:
                name = self._parts.expert.name_in(zone)
                reply.steps = [Step(name, reply.reached[0], 1.0, "is its best home"), *reply.steps]
            tries.ended(reply)
        else:
            tries.ended(refusal(self._silence(link)))

    def _silence(self, link: Neighbour | None) -> str:
        """Notes that a request has had no reply, and returns the likely reason."""
        if self._stopped:
            return "unavailable"
        if link is not None:
            self._calls.pace.unanswered(link)
            return "timeout"
        if any(self._parts.host.wire.is_outdated(to) for _, to in self._homes.advised):
            return "upgrade_required"
        return "no_route"


def _note_link(
    heard: dict[int, Neighbour], place: int, done: Callable[[Reply | None], None],
    link: Neighbour | None, reply: Reply | None,
) -> None:  # fmt: skip
    if link is not None:
        heard[place] = link
    done(reply)
