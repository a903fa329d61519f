"""Turns the host names in a config into the numeric addresses that links use."""

import asyncio
import logging
import socket
from typing import Final

from hivewise.links.wire import PAIR, Address, halves
from hivewise.node.config import Config, ConfigError, is_wildcard, split_address
from hivewise.node.threads import in_thread

PATIENCE_S: Final = 0.5
"""A resolver that is out of reach takes many seconds to say so, and a start must not wait."""

_log = logging.getLogger(__name__)


class Names:
    """A name that stops resolving keeps the addresses that it had."""

    def __init__(self, config: Config, sock: socket.socket) -> None:
        self.seeds: list[Address] = []
        """Changed in place: the router holds this very list, and so follows a seed that moves."""
        self.own: Address | None = None
        self._seeds, self._advertised = config.seeds, config.advertised()
        self._ipv6 = config.advertise_ipv6
        bound, self._port = sock.getsockname()[:2]
        # An IPv6 socket reaches IPv4 hosts too, if only through a gateway.
        self._family = socket.AF_INET if sock.family == socket.AF_INET else socket.AF_UNSPEC
        self._hears_ipv4 = sock.family == socket.AF_INET or bound == "::"
        self._found: dict[str, list[Address]] = {}
        self._failures: dict[str, str] = {}
        self._lookups: dict[str, asyncio.Task[None]] = {}

    async def look_up(self, seeds: tuple[str, ...] | None = None) -> None:
        """Lookups that outlast the wait go on, and take effect when they end."""
        if seeds is not None and seeds != self._seeds:
            self._seeds, self._failures = seeds, {}
            self._list_seeds()
        for text in filter(None, (*self._seeds, self._advertised)):
            try:
                host, port = split_address(text, "a seed")
            except ConfigError as error:  # the enrolment service's are not checked on the way
                self._failures[text] = str(error)
                continue
            if (numeric := self._numeric(host)) is not None:
                self._note(text, [(numeric, port)])
            elif ":" in host and self._family == socket.AF_INET:
                self._failures[text] = f'cannot use {text} over IPv4; set bind = "[::]:PORT"'
            elif text not in self._lookups:
                self._lookups[text] = asyncio.create_task(self._resolve(text, host, port))
        if self._lookups:
            await asyncio.wait(self._lookups.values(), timeout=PATIENCE_S)

    def stop(self) -> None:
        while self._lookups:
            self._lookups.popitem()[1].cancel()

    def warnings(self) -> list[str]:
        return list(self._failures.values())

    def _numeric(self, host: str) -> str | None:
        family = self._family or (socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            return socket.inet_ntop(family, socket.inet_pton(family, host))
        except OSError:
            return None

    async def _resolve(self, text: str, host: str, port: int) -> None:
        try:
            found = await in_thread(socket.getaddrinfo, host, port, self._family, socket.SOCK_DGRAM)
        except OSError as error:
            self._failures[text] = f"cannot resolve {host}: {error.strerror}; will try again"
            _log.warning("%s", self._failures[text])
        else:
            self._failures.pop(text, None)
            self._note(text, [(str(address[0]), port) for *_, address in found])
        self._lookups.pop(text, None)

    def _list_seeds(self) -> None:
        seeds = (each for seed in self._seeds for each in self._found.get(seed, ()))
        own = self.own
        self.seeds[:] = dict.fromkeys(own if own and to in halves(own) else to for to in seeds)

    def _note(self, text: str, addresses: list[Address]) -> None:
        self._found[text] = addresses
        if text == self._advertised:
            self._choose_own([(host, port or self._port) for host, port in addresses])
        self._list_seeds()

    def _choose_own(self, addresses: list[Address]) -> None:
        """One host of each family. Those in use stay, in whatever order the resolver gives them."""
        in_use = halves(self.own) if self.own else []
        ranked = sorted(addresses, key=lambda address: address not in in_use)
        hosts = [host for host, _ in ranked if not is_wildcard(host)]
        if hosts and self._ipv6 and (given := self._numeric(self._ipv6)):
            hosts.insert(0, given)
        fours = [host for host in hosts if ":" not in host and self._hears_ipv4]
        if chosen := fours[:1] + [host for host in hosts if ":" in host][:1]:
            self.own = PAIR.join(chosen), addresses[0][1]
