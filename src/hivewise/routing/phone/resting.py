"""A resting phone has no link, and yet its agent must be able to call it back.

Any offer may come to be the best that is left. So a phone that has one nudges its agent now and
then. That opens its NAT, and shows the agent its present address. A nudge from the agent ends any
phone's rest. `hub/home/recalls.py` has the other end.
"""

from math import inf

from hivewise.links.agenda import Timer, cancel
from hivewise.links.wire import Address
from hivewise.routing.interface import Host
from hivewise.routing.messages import SummaryAck
from hivewise.routing.params import PROBE_S
from hivewise.routing.phone.watch import Watch
from hivewise.routing.summary import OwnSummary, rest_tokens


class Resting:
    __slots__ = ("_agent", "_host", "_recalled_at", "_summary", "_timer", "_tokens", "_watch")

    def __init__(self, host: Host, summary: OwnSummary, watch: Watch) -> None:
        self._host, self._summary, self._watch = host, summary, watch
        self._agent: Address | None = None
        self._tokens: list[int] = []
        self._timer: Timer | None = None
        self._recalled_at = -inf

    def begin(self, agent: Address, ack: SummaryAck) -> None:
        self._agent, self._tokens = agent, rest_tokens(self._summary.incarnation, ack)
        self.stop()
        if any(self._summary.offers.values()):
            self._wait()

    def stop(self) -> None:
        cancel(self._timer)
        self._timer = None

    def nudged(self, by: Address) -> None:
        if by == self._agent:
            self._cut_short()

    def moved(self) -> None:
        """Its agent no longer has the phone's address."""
        if self._timer is not None:
            self._cut_short()

    def _cut_short(self) -> None:
        """Anyone can forge a nudge, so they bring a call only every few seconds."""
        at = max(self._host.agenda.now, self._recalled_at + PROBE_S)
        if self._recalled_at <= self._host.agenda.now < self._summary.rest_until:
            self._recalled_at = at
        self._summary.rest_until = min(self._summary.rest_until, at)

    def _wait(self) -> None:
        agenda = self._host.agenda
        self._timer = agenda.at(agenda.now + self._watch.nat.period_s, self._nudge)

    def _nudge(self) -> None:
        self._timer = None
        resting = self._host.agenda.now < self._summary.rest_until
        if self._agent is not None and resting and self._tokens:
            self._host.wire.nudge(self._agent, self._tokens.pop(0))
            self._wait()
