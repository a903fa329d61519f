"""What every rival's router has, whatever carries its queries."""

from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any, Final, NamedTuple

from hivewise.model.citymap import CityMap
from hivewise.model.context import Context
from hivewise.routing.interface import Answer, Event, Host, Observer

BURST_S: Final = 0.1
"""A node may serve this much of a second's capacity ahead of time."""


class Machines(NamedTuple):
    """Where a run is played."""

    hosts: list[str]
    own: int
    """This machine's place among them."""
    first_port: int
    """Two for each machine, from here up, are free for a design's own servers."""


class Rival:
    """With `bounded`, a node refuses what exceeds its declared capacity. Without, it serves all
    that its processor can."""

    turn: AbstractContextManager[object] = nullcontext()
    """The lab puts the node's driver here. Input from a rival's own sockets is handled inside."""

    def __init__(self, host: Host, bounded: bool = True) -> None:
        self.host, self.agenda, self.name = host, host.agenda, host.settings.name
        self.observer = host.observer or Observer()
        self.bounded = bounded and host.settings.capacity > 0
        self._booked_until = 0.0

    def own_answer(self, context: Context) -> Answer | None:
        model = self.host.model
        estimate = model.estimates.get(context)
        return Answer(self.name, model.version_of(context), estimate) if estimate else None

    def admit(self) -> bool:
        now = self.agenda.now
        if self.bounded and self._booked_until > now + BURST_S:
            return False
        self._booked_until = max(self._booked_until, now) + 1 / self.host.settings.rating
        return True

    def ask_many(self, *route: Any) -> None:
        """They are asked in one turn, so they share packets."""
        first_id, legs, deadline_s, hop_limit, done = route
        for place, (context, exit, day) in enumerate(legs):
            end = partial(done, place)
            self.ask(first_id + place, context, deadline_s, hop_limit, end, False, exit, day)

    def notify(self, event: Event) -> None:
        pass

    def refuse(self, hubs: list[str]) -> None:
        pass

    def set_city(self, city: CityMap) -> None:
        self.host.city = city

    def sweep(self) -> None:
        pass

    def cork(self) -> None:
        pass

    def uncork(self) -> None:
        pass

    def init(self) -> None:
        pass

    def allow_relay(self, allowed: bool) -> None:
        pass

    def memory(self) -> bytes:
        return b""

    def entries(self) -> dict[Context, str]:
        return {}
