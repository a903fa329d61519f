"""The delay and loss of city links, for the real cluster and the simulator alike.

Each end of a link adds its own part, each way. A phone adds 10 ms plus a log-normal delay (median
10 ms, sigma 0.6) and loses 1% of packets. A fog box adds 2 ms and loses none. Mobile links are
city links with a carrier's habits: a radio that sleeps, and a NAT with another memory.
"""

from array import array
from collections.abc import Callable, Hashable
from hashlib import blake2s
from math import exp, inf
from statistics import NormalDist
from typing import Final, Literal, TypeAlias
from zlib import crc32

from hivewise.routing.interface import Kind

Links: TypeAlias = Literal["city", "mobile", "none"]

LOST: Final = inf
"""The delay of a packet that never arrives."""

FOG_S: Final = 0.002
PHONE_FIXED_S: Final = 0.010
PHONE_MEDIAN_S: Final = 0.010
PHONE_SIGMA: Final = 0.6
PHONE_LOSS: Final = 0.01

NAT_EXPIRY_S: Final = 30.0
MOBILE_NAT_EXPIRY_S: Final[tuple[float, ...]] = 20.0, 60.0, 60.0, 60.0, 60.0
"""Equally likely."""
PAGING_S: Final = 1.28
RADIO_WAKE_S: Final = 0.1

_QUEUE_S: Final = 1.0
"""The most that a modem holds."""
_HEADER_BYTES: Final = 28
_DRAWS: Final = 20_000
_ROUNDING_S: Final = 1e-6


def _phone_delays_s() -> "array[float]":
    """Equally likely outcomes, so that a draw costs one random number and one look-up."""
    arriving = round(_DRAWS * (1 - PHONE_LOSS))
    normal = NormalDist(sigma=PHONE_SIGMA)
    quantiles = (normal.inv_cdf((rank + 0.5) / arriving) for rank in range(arriving))
    delays = [PHONE_FIXED_S + PHONE_MEDIAN_S * exp(quantile) for quantile in quantiles]
    return array("d", delays + [LOST] * (_DRAWS - arriving))


_PHONE_S: Final = _phone_delays_s()


def delay_s(one: Kind, other: Kind, uniform: Callable[[], float]) -> float:
    """One packet's one-way delay, or `LOST`. `uniform` is a generator's `random` method."""
    first = _PHONE_S[int(uniform() * _DRAWS)] if one == "phone" else FOG_S
    second = _PHONE_S[int(uniform() * _DRAWS)] if other == "phone" else FOG_S
    return first + second


class Bottleneck:
    """One direction of a link that has a rate, and whose losses come in bursts."""

    def __init__(self, name: str, kbit_s: float, burst_s: float, burst_share: float) -> None:
        """It loses all packets for `burst_s` at a time, and for that share of the time."""
        self._name, self._kbit_s, self._free_at = name, kbit_s, -inf
        self._burst_s, self._burst_share = burst_s, burst_share

    def delay_s(self, now: float, size: int) -> float:
        """What it adds to a packet with so many bytes of payload, or `LOST`."""
        if self._burst_share:
            luck = blake2s(f"{self._name} {now // self._burst_s}".encode(), digest_size=4).digest()
            if int.from_bytes(luck) < self._burst_share * 2**32:
                return LOST
        if self._free_at > now + _QUEUE_S:
            return LOST
        self._free_at = max(self._free_at, now) + (size + _HEADER_BYTES) * 8e-3 / self._kbit_s
        return self._free_at - now


class Radio:
    """Falls asleep when idle. The next packet, in or out, waits for it to wake."""

    def __init__(self, wake_s: float, idle_s: float = 10.0, paged_at: float | None = None) -> None:
        """With `paged_at`, it listens while idle only then, and every `PAGING_S` from then."""
        self._wake_s, self._idle_s, self._paged_at = wake_s, idle_s, paged_at
        self._awake_from = self._awake_until = -inf
        self._on_s, self._wakings = 0.0, 0

    def used(self, now: float) -> tuple[float, int]:
        """How long it has been on, and how often it has woken."""
        if not self._wakings:
            return 0.0, 0
        latest_s = min(now, self._awake_until) - self._awake_from + self._wake_s
        return self._on_s + latest_s, self._wakings

    def hears_at(self, now: float) -> float:
        """When to try again with a packet that has come for it, or `now` if it gets in."""
        if self._paged_at is not None and now > self._awake_until:
            until_turn_s = (self._paged_at - now) % PAGING_S
            if _ROUNDING_S < until_turn_s < PAGING_S - _ROUNDING_S:
                return now + until_turn_s
        return self.awake_at(now)

    def awake_at(self, now: float) -> float:
        if now > self._awake_until:
            self._on_s, self._wakings = self.used(now)[0], self._wakings + 1
            self._awake_from = now + self._wake_s
        awake = max(now, self._awake_from)
        self._awake_until = max(self._awake_until, awake + self._idle_s)
        return awake


class Nat:
    """A symmetric NAT: a mapping for each peer, which only outgoing packets keep alive."""

    def __init__(self, expiry_s: float) -> None:
        self.expiry_s = expiry_s
        self._made = 0
        self._mappings: dict[Hashable, tuple[int, float]] = {}
        """Each with its number, and when it is forgotten."""

    def outgoing(self, peer: Hashable, now: float) -> int:
        """The mapping's number, which is a new one if the last had been forgotten."""
        number = self.mapping(peer, now)
        if not number:
            number = self._made = self._made + 1
            if number % 64 == 0:
                self._mappings = {p: m for p, m in self._mappings.items() if m[1] >= now}
        self._mappings[peer] = number, now + self.expiry_s
        return number

    def mapping(self, peer: Hashable, now: float) -> int:
        """0 if the peer's packets are not let in."""
        number, until = self._mappings.get(peer, (0, now))
        return number if now <= until else 0


def carrier(links: Links, kind: Kind, name: str) -> tuple[Radio | None, float]:
    """A device's radio, and how long its NAT, if it is behind one, remembers a peer."""
    if links != "mobile" or kind != "phone":
        return None, NAT_EXPIRY_S
    luck = crc32(name.encode())
    radio = Radio(RADIO_WAKE_S, paged_at=PAGING_S * luck / 2**32)
    return radio, MOBILE_NAT_EXPIRY_S[luck % len(MOBILE_NAT_EXPIRY_S)]
