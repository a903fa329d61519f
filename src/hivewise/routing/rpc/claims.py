"""How a question can be tried twice, and yet visit no node twice.

A try that has gone silent may still be on its way, so the tries must keep to different nodes.

- The first try goes unannounced to its entry, and from there to one *reserved* keeper, which any
  hub with the same list can work out. Both refuse every later try.
- Any other hub is pinged before a try goes there. Only one of a question's tries can *claim* it.
- A ping to a phone would take as long as the ask. So only the first try asks live phones, unless
  the asker says from the start that all its tries will claim them.

The asker shares the hop limit out among the tries (tries.py).
"""

from collections.abc import Callable
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.interface import MAX_DEADLINE_S
from hivewise.routing.messages import Claim, Ping, Reply
from hivewise.routing.rpc.expiring_cache import Recent
from hivewise.routing.rpc.neighbour import Neighbour

TAKEN: Final = "taken"
"""The reason of a try that needed a node which another may have. The app never sees it."""
_REMEMBERED_S: Final = 3 * MAX_DEADLINE_S


def is_granted(reply: Reply | None) -> bool:
    return reply is not None and reply.reason in ("", "catching_up")


def may_ask_phones(claim: Claim | None) -> bool:
    return claim is None or claim.attempt.claims_phones or not claim.attempt.number


def asks_unannounced(claim: Claim) -> bool:
    """Whether it needs no ping to ask a phone that could never be a hub, and take another try."""
    return not (claim.attempt.claims_phones or claim.attempt.number)


def no_objection(claim: Claim) -> str:
    return ""


class Claims:
    """Which try of each recent question may come to this node."""

    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._started_at = self._turn_at = agenda.now
        self._granted: Recent[int] = Recent()
        self.judge_later_try: Callable[[Claim], str] = no_objection
        """Gives the reason for the reply. A hub sets it."""

    def on_ping(self, link: Neighbour, ping: Ping) -> None:
        now, claim, attempt = self._agenda.now, ping.claim, ping.claim.attempt
        if now >= self._turn_at:
            self._turn_at = now + _REMEMBERED_S
            self._granted.turn()
        # An earlier run may have had the question. Later tries can spare this node for longer.
        unsure_s = MAX_DEADLINE_S if attempt.number else attempt.span_ms / 1000
        queries, reply = [claim.query, *ping.also], Reply(ping.id)
        taken = any(self._granted.get(query) not in (None, attempt.number) for query in queries)
        if now < self._started_at + unsure_s or taken:
            reply.reason = TAKEN
        elif attempt.number:
            reply.reason = self.judge_later_try(claim)
        if is_granted(reply):
            for query in queries:
                self._granted.new[query] = attempt.number
        link.cast(reply)
