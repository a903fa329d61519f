"""All the links of one node: at most one for each peer, opened and ended here."""

from collections.abc import Callable, Mapping
from functools import cache, reduce
from operator import or_
from types import GenericAlias
from typing import Any, Final, Generic, Protocol, TypeVar

import msgspec

from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.links.shared import Owner, Shared
from hivewise.links.stream import UNREADABLE
from hivewise.links.wire import DIAL_TIMEOUT_S, Address, Session, Wire

L = TypeVar("L", bound=Link)

_CROSSED_S: Final = DIAL_TIMEOUT_S + 0.1
"""Crossed dials open no further apart than this. With less, the two ends could choose apart."""


@cache
def _decoders(kinds: tuple[type, ...]) -> tuple[Callable[[Any], Any], Callable[[Any], Any]]:
    union = reduce(or_, kinds)
    many: Any = GenericAlias(list, (union,))
    return msgspec.msgpack.Decoder(union).decode, msgspec.msgpack.Decoder(many).decode


class Guest(Protocol):
    """It sends messages of its own over the owner's links, and neither opens nor ends any."""

    @property
    def handlers(self) -> Mapping[type, Callable[[Any, Any], None]]: ...

    def linked(self, link: Link) -> None:
        """Before the owner hears of it, so that what it sends comes first on the stream."""

    def unlinked(self, link: Link) -> None: ...


class Endpoint(Shared, Generic[L]):
    """Fill `handlers` through `handle` before any input arrives."""

    def __init__(
        self,
        name: str,
        agenda: Agenda,
        wire: Wire,
        owner: Owner,
        make_link: Callable[["Endpoint[L]", Session], L],
        tap: Callable[[str, msgspec.Struct], None] | None = None,
    ) -> None:
        super().__init__(agenda, owner, tap)
        self.links: dict[str, L] = {}
        self.dialling: set[Address] = set()
        self.early_kinds: tuple[type, ...] = ()
        """The messages that a first packet may carry. None of them may change anything."""
        self.takes_call_for: Callable[[object], bool] = lambda message: True
        self.on_answer: Callable[[Address], None] = lambda address: None
        self.on_nudge: Callable[[Address, int], None] = lambda address, token: None
        self.on_word: Callable[[Address, int, bytes], None] = lambda address, token, sealed: None
        self.on_link: Callable[[str, bool], None] = lambda peer, is_open: None
        self._guest: Guest | None = None
        self._name = name
        self._wire = wire
        self._make_link = make_link
        wire.listener = self

    def handle(self, handlers: Mapping[type, Callable[[L, Any], None]]) -> None:
        """The keys are the message types that peers may send: tagged msgspec structs."""
        self.handlers = dict(handlers)
        if self._guest is not None:
            self.handlers.update(self._guest.handlers)
        self.decode, self.decode_many = _decoders(tuple(self.handlers))

    def share_with(self, guest: Guest) -> None:
        """Before any link opens."""
        self._guest = guest
        self.handle(self.handlers)

    def dial(self, address: Address, brief: bool = False) -> None:
        if address not in self.dialling:
            self.dialling.add(address)
            self._wire.dial(address, brief)

    def ask(self, address: Address, question: msgspec.Struct) -> str | None:
        """A brief dial with a question, as `Wire.ask`. If None, nothing was dialled or sent."""
        hub = self._wire.ask(address, msgspec.msgpack.encode(question))
        if hub is not None:
            self.dialling.add(address)
            if self.tap is not None:
                self.tap(hub, question)
        return hub

    def _read_early(self, question: bytes) -> Any:
        try:
            return self.decode(question)
        except UNREADABLE:
            return None

    def wants(self, question: bytes) -> bool:
        return self.takes_call_for(self._read_early(question))

    def asked(self, session: Session, question: bytes) -> None:
        message = self._read_early(question)
        if type(message) not in self.early_kinds:
            self.malformed += 1
        elif (link := self._link_on(session)) is not None:
            self.handlers[type(message)](link, message)

    def disowned(self, session: Session) -> None:
        if (link := self._link_on(session)) is not None:
            link.disown()

    def _link_on(self, session: Session) -> L | None:
        link = self.links.get(session.name)
        return link if link is not None and link.session is session else None

    def answered(self, address: Address) -> None:
        self.on_answer(address)

    def nudged(self, address: Address, token: int) -> None:
        self.on_nudge(address, token)

    def told(self, address: Address, token: int, sealed: bytes) -> None:
        self.on_word(address, token, sealed)

    def dial_failed(self, address: Address) -> None:
        self.dialling.discard(address)

    def opened(self, session: Session) -> None:
        if session.dialled:
            self.dialling.discard(session.address)
        old = self.links.get(session.name)
        if session.name == self._name or (old is not None and self._wins(old, session)):
            session.close()
            return
        if old is not None:
            self.drop(old)
        link = session.receiver = self.links[session.name] = self._make_link(self, session)
        self.on_link(link.name, True)
        if self._guest is not None:
            self._guest.linked(link)
        self.owner.linked(link)

    def _wins(self, old: Link, new: Session) -> bool:
        """When two nodes dial each other at once, both keep the call from the lesser name."""
        crossed = old.session.dialled != new.dialled
        young = self.agenda.now - old.opened_at < _CROSSED_S
        return crossed and young and old.session.dialled == (self._name < new.name)

    def close(self, link: L) -> None:
        """End a link, but try for a moment to deliver what its stream still holds."""
        if link.open:
            link.open = False
            self._forget(link)
            if link.drained:
                link.release()

    def drop(self, link: L) -> None:
        was_open = link.open
        link.open = False
        link.release()
        if was_open:
            self._forget(link)
            self.owner.unlinked(link)

    def _forget(self, link: L) -> None:
        del self.links[link.name]
        self.on_link(link.name, False)
        if self._guest is not None:
            self._guest.unlinked(link)

    def probe_callers(self, silent_s: float) -> None:
        """So that the links of callers who have vanished end."""
        for link in list(self.links.values()):
            if not link.session.dialled and self.agenda.now > link.heard_at + silent_s:
                link.probe()

    def cork(self) -> None:
        self.corked = True

    def uncork(self) -> None:
        self.corked = False
        if self.holding:
            links, self.holding = self.holding, []
            for link in links:
                link.flush()
