"""A home's part in the trial of a phone's NAT, which `phone/nat.py` describes."""

from functools import partial
from typing import Final

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.routing.messages import CallBack, CalledBack
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import KEEP_ALIVE_S

_SAME_ROUND_S: Final = 0.4


class CallBacks:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._timers: dict[Neighbour, Timer] = {}
        """For those that are owed a call. Only the latest request counts."""

    def on_request(self, link: Neighbour, request: CallBack) -> None:
        now, after_s = self._agenda.now, min(request.after_ms / 1000, KEEP_ALIVE_S)
        cancel(self._timers.get(link))
        self._timers[link] = self._agenda.at(now + after_s, partial(self._call, link, now))

    def _call(self, link: Neighbour, asked_at: float) -> None:
        """If the phone has sent anything since, its NAT was reminded, and a call proves nothing."""
        del self._timers[link]
        if link.open and link.heard_at < asked_at + _SAME_ROUND_S:
            link.send(CalledBack())
