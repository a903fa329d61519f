"""A node's list of hubs, which comes from its credentials, its disk and other hubs."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Final
from zlib import crc32

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from hivewise.pki import statements
from hivewise.pki.bulletin import verify_hubs
from hivewise.pki.certs import Credentials
from hivewise.pki.hublist import NO_HUBS, SERVED_DAYS, HubList, KnownList, Served, Settlement
from hivewise.pki.identity import DAY_S, REVOKED_FILE, CertificateError, Identity, parsing
from hivewise.pki.warrants import check_signature

_SETTLED: Final = b"hivewise settled list"


class KnownHubs(KnownList):
    def __init__(
        self, credentials: Credentials, saved: bytes = b"", clock: Callable[[], float] = time.time,
        use: bytes = b"",
    ) -> None:  # fmt: skip
        """`saved` is the `current.signed` of an earlier run, and `use` its `save_use()`."""
        super().__init__(verify=self._verify)
        self._credentials, self._clock = credentials, clock
        self._as_signed = NO_HUBS
        self._own: Served = ()
        """The last day on which it served phones, if that was by the present list."""
        self.accept(saved)
        self.hear(msgspec.msgpack.decode(use, type=Served) if use else ())
        if list(self.current.seat_of) == [credentials.identity.name]:
            self.note_use()  # this disk may be an old copy, and no other hub would know better
        began_with = self.current.number
        self.reload(credentials)
        self._began_with = began_with or self.current.number

    def reload(self, credentials: Credentials) -> None:
        self._credentials = credentials
        own, given = credentials.identity, credentials.hubs
        held, self.given = self.current is not NO_HUBS, given
        if held and self._verify(self.current.signed) is None:
            # Its authority is trusted no longer, so its number counts for nothing.
            self._take(given)
            self.on_unsaved()
            self.on_change()
        elif held or own.role == "fog" or own.name in given.seat_of:
            self.offer(given.signed)

    def age(self) -> None:
        """Earlier lists go out of use by time alone, since the authority may sign no other."""
        aged = self._aged()
        if aged.contents.oldest != self.current.contents.oldest:
            self.current = aged
            self.on_change()

    def attest(self, number: int) -> Settlement:
        own = self._credentials
        certificate = own.certificate.public_bytes(Encoding.DER)
        signature = statements.sign(own.key, _SETTLED, number)
        return Settlement(number, self.current.signed, certificate, signature)

    def believes(self, word: Settlement) -> bool:
        """Only a box that is on this node's list, so not one that has been revoked since."""
        own = self._credentials
        with suppress(CertificateError), parsing("a box's certificate"):
            certificate = x509.load_der_x509_certificate(word.certificate)
            box = Identity.of(certificate)
            is_listed = box.role == "fog" and box.name in self.current.seat_of
            if is_listed and not own.fault(box, self._clock(), own.revoked):
                check_signature(certificate, own.authorities[box.issuer])
                if statements.is_signed_by([certificate], _SETTLED, word.signature):
                    return statements.unpack(word.signature, int) == word.number
        return False

    def note_use(self) -> None:
        if (today := (int(self._clock() // DAY_S), self.current.number)) not in self._own:
            self._own = (today,)
            self.on_unsaved()

    def note_unknown_past(self) -> None:
        if number := self._began_with:
            self._began_with = 0
            self.hear(((int(self._clock() // DAY_S), number),))

    def hear(self, served: Served) -> None:
        before = self.served
        self._merge(served)
        if self.served != before:
            self.on_unsaved()
            self.age()

    def save_use(self) -> bytes:
        known = self.served + self._own
        return msgspec.msgpack.encode(known) if known else b""

    def _take(self, found: HubList) -> None:
        self._as_signed = found
        self._merge(())
        self.current = self._aged()

    def _aged(self) -> HubList:
        return self._as_signed.aged(min(self._clock(), self.common_s), self.served)

    def _merge(self, heard: Served) -> None:
        """The result does not depend on the order or on a clock, so all hubs come to agree."""
        known, present = {*self.served, *self._own, *heard}, self._as_signed.number
        self._own = tuple(sorted(one for one in known if one[1] == present)[-1:])
        lowest = {day: number for day, number in sorted(known, reverse=True) if number < present}
        self.served = tuple(lowest.items())[:SERVED_DAYS]
        self.served_digest = crc32(msgspec.msgpack.encode(self.served)) if self.served else 0

    def warnings(self) -> list[str]:
        own = self._credentials.identity
        if own.role != "fog" or own.name in self.current.seat_of:
            return []
        if self.current is NO_HUBS:
            return [
                "this box has no list of hubs, so it is no hub; run `hivewise ca publish`, and "
                f"copy the authority's {REVOKED_FILE} into the credentials of any one box"
            ]
        return [
            f"this box is not on the list of hubs (number {self.current.number}); unless it was "
            f"retired, enrol its request again and copy the new {REVOKED_FILE} here"
        ]

    def _verify(self, signed: bytes) -> HubList | None:
        return verify_hubs(self._credentials.authorities, signed) if signed else None
