"""A phone of 0.8.0 cannot say that it is stranded, so a hub must tell from how it knocks."""

from math import inf

from hivewise.links.wire import MAX_OLD_KNOCKS, Address
from hivewise.routing.apart import STRANDED_S
from hivewise.routing.interface import Host
from hivewise.routing.params import GRACE_S, PRESENT_S, TRUST_S
from hivewise.routing.rpc.neighbours import Links


class OldCallers:
    """One that has another hub soon stops knocking. One that gets in here gives its own offers."""

    def __init__(self, host: Host, links: Links) -> None:
        self._agenda, self._knocks, self._links = host.agenda, host.wire.old_knocks, links
        self._runs: dict[Address, tuple[float, float]] = {}
        """The first and the last of each caller's recent knocks."""
        self._knocked_at = -inf

    def may_be_stranded(self) -> bool:
        """Whether one has knocked in vain since the last call, and not only for a moment."""
        now = self._agenda.now
        if self._knocks:
            self._knocked_at = now
            if self._take_knocks(now):
                return True
        # A hub that drops callers unread cannot tell whose knocks those were.
        return now < self._knocked_at + TRUST_S and now < self._agenda.dropped_at + STRANDED_S

    def _take_knocks(self, now: float) -> bool:
        runs = {to: run for to, run in self._runs.items() if run[1] > now - GRACE_S}
        lasting: dict[Address, float] = {}
        for caller, at in self._knocks.items():
            first_at, last_at = runs.get(caller, (at, at))
            first_at = first_at if at < last_at + GRACE_S / 2 else at
            runs[caller] = first_at, at
            if at >= first_at + STRANDED_S:
                lasting[caller] = at
        self._knocks.clear()
        are_too_many = len(runs) >= MAX_OLD_KNOCKS
        self._runs = {} if are_too_many else runs
        for link in self._links.all.values() if lasting else ():
            if lasting.get(link.session.address, inf) < link.heard_at + PRESENT_S:
                del lasting[link.session.address]
        return are_too_many or bool(lasting)
