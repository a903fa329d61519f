"""What a node's dials share: how the last ones went, and a window on their public-key work."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address

WINDOW: Final = 16
"""HELLOs that await their WELCOME. With more, a slow node would begin all and finish none."""
_CROWDED_S: Final = 30.0
_BUSY_S: Final = 5.0
_MAX_TROUBLED: Final = 512
_RECENT_DIALS: Final = 8
"""A hub that is far behind may answer a dial after this many more have failed."""


@dataclass(slots=True)
class _Trouble:
    dial_ids: tuple[bytes, ...] = ()
    turn_at: float = -inf
    barred: bool = False
    outdated: bool = False


class Calls:
    def __init__(self, agenda: Agenda, eager: bool) -> None:
        """A phone is `eager`: it needs one call, where a hub's many would swamp those they try."""
        self._agenda, self._eager = agenda, eager
        self._troubled: dict[Address, _Trouble] = {}
        self._inside: set[bytes] = set()
        self._waiting: dict[bytes, Callable[[], None]] = {}

    # Addresses

    def succeeded(self, address: Address) -> None:
        self._troubled.pop(address, None)

    def failed(
        self, address: Address, dial_id: bytes, barred: bool = False, outdated: bool = False
    ) -> None:
        trouble = self._trouble(address)
        trouble.dial_ids = (dial_id, *trouble.dial_ids)[:_RECENT_DIALS]
        trouble.barred, trouble.outdated = barred, outdated

    def is_outdated(self, address: Address) -> bool:
        return address in self._troubled and self._troubled[address].outdated

    def is_barred(self, address: Address) -> bool:
        return address in self._troubled and self._troubled[address].barred

    def failed_last(self, address: Address) -> bool:
        return address in self._troubled

    def made(self, address: Address, dial_id: bytes) -> bool:
        return address in self._troubled and dial_id in self._troubled[address].dial_ids

    def put_off(self, address: Address, wait_s: float) -> None:
        self._trouble(address).turn_at = self._agenda.now + wait_s

    def pinged(self, address: Address, busy: bool) -> None:
        """Every ping is given a turn, and most never come for it. So a ping's turn says little of
        when a call would do, and a hub may be free long before a call's turn.
        """
        if busy:
            self.put_off(address, max(self.wait_s(address), 0.0))
        elif self._eager and self.wait_s(address) > 0:
            self.put_off(address, 0.0)

    def wait_s(self, address: Address) -> float:
        trouble = self._troubled.get(address)
        return 0.0 if trouble is None else trouble.turn_at - self._agenda.now

    def is_crowded(self, address: Address) -> bool:
        """If so, silence is more likely a long queue than a lost packet."""
        return address in self._troubled and self.wait_s(address) > -_CROWDED_S

    def is_busy(self, address: Address) -> bool:
        """The same, of the last few seconds."""
        return address in self._troubled and self.wait_s(address) > -_BUSY_S

    def _trouble(self, address: Address) -> _Trouble:
        if address not in self._troubled and len(self._troubled) >= _MAX_TROUBLED:
            del self._troubled[next(iter(self._troubled))]
        return self._troubled.setdefault(address, _Trouble())

    # The window

    @property
    def full(self) -> bool:
        return len(self._inside) >= WINDOW

    def enter(self, dial_id: bytes, when_free: Callable[[], None]) -> bool:
        if self.full and dial_id not in self._inside:
            self._waiting[dial_id] = when_free
            return False
        self._inside.add(dial_id)
        return True

    def leave(self, dial_id: bytes) -> None:
        self._waiting.pop(dial_id, None)
        self._inside.discard(dial_id)
        while self._waiting and not self.full:
            self._waiting.pop(next(iter(self._waiting)))()
