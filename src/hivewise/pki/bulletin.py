"""`revoked.pem`: all that the authority has to tell nodes, in one file that the operator copies.

It holds many short X.509 revocation lists, the list of hubs, and a closing list that has a hash
of all before it. So no part can go missing unnoticed. A phone's lacks the revoked phones.
Two authorities' files may be put end to end. An authority that is being replaced also carries its
successor's lists, so that nodes have those when they drop its own.
"""

import base64
import hashlib
import hmac
import re
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Final, NamedTuple, Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.hublist import NO_HUBS, Contents, HubList
from hivewise.pki.identity import (
    CertificateError,
    Identity,
    Roots,
    check_public_key,
    common_name,
    date_of,
    parsing,
    subject_of,
)
from hivewise.pki.statements import is_signed_by, sign, unpack
from hivewise.pki.warrants import Warrant

LIST_ENTRIES: Final = 20
"""So that a revocation list fits one packet, and one more entry costs each node little."""
FOR_GOOD: Final = 253_370_764_800.0
"""The last date, in the year 9999, of the service's lists of keys that may never return."""

_OF_HUBS: Final = x509.UniformResourceIdentifier("hivewise:hubs")
_OF_PHONES: Final = x509.UniformResourceIdentifier("hivewise:phones")
"""The distribution point of a revocation list says whose certificates it holds."""
_SUMMARY: Final = x509.ObjectIdentifier("2.25.148214573962036415873204961177283502619")
_CRL: Final = b"X509 CRL"
_HUBS: Final = b"HIVEWISE HUBS"
_CARRIED: Final = b"HIVEWISE SUCCESSOR CRL"
_BLOCK: Final = re.compile(rb"-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \1-----")
_PURPOSE: Final = b"hivewise list of hubs\0"


class Summary(msgspec.Struct, frozen=True, array_like=True):
    """In a closing list. One from before 0.5.0 has none."""

    digest: bytes = b""
    dropped_until: float = 0.0
    """The last date of the latest series that the file leaves out as expired."""
    for_phones: bool = False
    """If so, it leaves out the revoked phones."""


class RevocationList(NamedTuple):
    der: bytes
    issuer: str
    of_hubs: bool
    closing: bool
    until: float
    """By when all of its certificates have expired."""
    serials: tuple[int, ...]
    """Of certificates, or the marks of keys and names."""
    summary: Summary
    warrant: Warrant | None = None
    """If it has one, the enrolment service signed it, and it holds only for phones."""
    dated: float = 0.0
    """When its latest entry was made."""

    @classmethod
    def parse(cls, der: bytes) -> Self:
        with parsing("the revocation list"):
            listed = x509.load_der_x509_crl(der)
            if listed.next_update_utc is None:
                raise ValueError("it has no last date")
            parts: list[x509.GeneralName] = []
            summary = Summary()
            for each in listed.extensions:
                if isinstance(each.value, x509.IssuingDistributionPoint):
                    parts += each.value.full_name or ()
                elif each.oid == _SUMMARY:
                    summary = msgspec.msgpack.decode(each.value.public_bytes(), type=Summary)
            issuer, until = common_name(listed.issuer), listed.next_update_utc.timestamp()
            serials = tuple(entry.serial_number for entry in listed)
            if (warrant := Warrant.of(listed)) and parts != [_OF_PHONES]:
                raise ValueError("the enrolment service may retire only phones")
            of_hubs, dated = _OF_HUBS in parts, listed.last_update_utc.timestamp()
            return cls(der, issuer, of_hubs, not parts, until, serials, summary, warrant, dated)

    def verify(self, authorities: Roots) -> None:
        root = authorities.get(self.issuer)
        with parsing("the revocation list"):
            key = root and (self.warrant.check(root, None) if self.warrant else root.public_key())
            signed = key and self.is_signed_by(check_public_key(key))
        if not signed:
            raise CertificateError(
                f"the revocation list from {self.issuer} is not signed by a trusted authority"
            )

    def is_signed_by(self, key: ec.EllipticCurvePublicKey) -> bool:
        return x509.load_der_x509_crl(self.der).is_signature_valid(key)


class Bulletin(NamedTuple):
    lists: Sequence[RevocationList] = ()
    hubs: HubList = NO_HUBS
    other_issuers: Sequence[str] = ()
    """Whose lists a hub holds besides, while the authority is being replaced."""

    @classmethod
    def read(cls, pem: bytes, authorities: Roots) -> Self:
        """An empty or cut file is an error, not an empty list."""
        lists: list[RevocationList] = []
        carried: list[RevocationList] = []
        hubs = NO_HUBS
        unclosed: list[bytes] = []
        for label, data in _blocks(pem):
            if label == _HUBS:
                if (found := verify_hubs(authorities, data)) is None:
                    raise CertificateError("the list of hubs is not signed by a trusted authority")
                hubs = max(hubs, found, key=lambda each: each.number)
                unclosed.append(data)
                continue
            listed = RevocationList.parse(data)
            if label == _CARRIED:
                if listed.issuer in authorities:
                    listed.verify(authorities)
                    carried.append(listed)
                unclosed.append(data)
                continue
            lists.append(listed)
            listed.verify(authorities)
            if not listed.closing:
                unclosed.append(data)
            elif listed.summary.digest in (b"", _digest(unclosed)):
                unclosed = []
            else:
                raise CertificateError("the revocation list has a part missing, or out of place")
        ended = all(each.closing for each in {each.issuer: each for each in lists}.values())
        if not lists or unclosed or not ended or not pem.rstrip().endswith(_CRL + b"-----"):
            raise CertificateError("the revocation list is empty, cut short or something else")
        return cls(carried + lists, hubs)


def verify_hubs(authorities: Roots, signed: bytes) -> HubList | None:
    """None unless one of them signed it. Devices that share a process share the result."""
    return _verify_hubs(tuple(authorities.values()), signed)


@lru_cache(maxsize=8)
def _verify_hubs(roots: tuple[x509.Certificate, ...], signed: bytes) -> HubList | None:
    return HubList(unpack_hubs(signed), signed) if is_signed_by(roots, _PURPOSE, signed) else None


def unpack_hubs(signed: bytes) -> Contents:
    """Only for bytes that are known to be the authority's."""
    return unpack(signed, Contents)


class Signer:
    """The authority's side. With a `warrant` it is the enrolment service's, which can sign only a
    `series` of phones."""

    def __init__(
        self, key: ec.EllipticCurvePrivateKey, authority: Identity, warrant: Warrant | None = None
    ) -> None:
        self._key, self.authority, self._warrant = key, authority, warrant

    def name_secret(self, service_key: bytes = b"") -> bytes:
        """For the pseudonyms that this service gives, or else the authority itself."""
        private = self._key.private_numbers().private_value.to_bytes(32)
        return hmac.digest(private, b"hivewise names\0" + service_key, "sha256")

    def hubs(self, contents: Contents) -> bytes:
        return sign(self._key, _PURPOSE, contents)

    def series(self, of_hubs: bool, until: float, entries: list[tuple[int, float]]) -> list[bytes]:
        """Each entry is a serial number or a mark, and when it was revoked."""
        audience = [_OF_HUBS if of_hubs else _OF_PHONES]
        part = x509.IssuingDistributionPoint(audience, None, False, False, None, False, False)
        return [
            self._list(until, entries[start : start + LIST_ENTRIES], part, critical=True)
            for start in range(0, len(entries), LIST_ENTRIES)
        ]

    def bulletin(
        self, lists: list[bytes], carried: list[bytes], hubs: bytes, dropped_until: float,
        for_phones: bool = False,
    ) -> bytes:  # fmt: skip
        blocks = [(_CRL, each) for each in lists] + [(_CARRIED, each) for each in carried]
        blocks += [(_HUBS, hubs)] * bool(hubs)
        summary = Summary(_digest(data for _, data in blocks), dropped_until, for_phones)
        blocks.append((_CRL, self.closing(summary)))
        return b"".join(
            b"-----BEGIN %b-----\n%b-----END %b-----\n" % (label, _base64(data), label)
            for label, data in blocks
        )

    def closing(self, summary: Summary) -> bytes:
        extension = x509.UnrecognizedExtension(_SUMMARY, msgspec.msgpack.encode(summary))
        return self._list(self.authority.expires_at, [], extension, critical=False)

    def for_phones(self, pem: bytes, own: frozenset[int] = frozenset()) -> bytes:
        """With the lists that have one of these marks, of the phone's `own` earlier keys."""
        blocks = _blocks(pem)
        *lists, last = (RevocationList.parse(data) for label, data in blocks if label == _CRL)
        if not last.summary.digest:  # signed before 0.5.0, and the ledger not opened since
            return pem
        needed = [each.der for each in lists if each.of_hubs or not own.isdisjoint(each.serials)]
        others = (RevocationList.parse(data) for label, data in blocks if label == _CARRIED)
        carried = [each.der for each in others if each.of_hubs or each.closing]
        hubs = dict(blocks).get(_HUBS, b"")
        return self.bulletin(needed, carried, hubs, last.summary.dropped_until, True)

    def _list(
        self,
        until: float,
        entries: list[tuple[int, float]],
        about: x509.ExtensionType,
        *,
        critical: bool,
    ) -> bytes:
        since = min(max((at for _, at in entries), default=self.authority.valid_from), until)
        builder = x509.CertificateRevocationListBuilder(
            subject_of(self.authority.name),
            date_of(since),
            date_of(until),
            revoked_certificates=[
                x509.RevokedCertificateBuilder(serial, date_of(at)).build()
                for serial, at in entries
            ],
        )
        if self._warrant:
            builder = builder.add_extension(self._warrant.extension(), critical=False)
        signed = builder.add_extension(about, critical).sign(self._key, hashes.SHA256())
        return signed.public_bytes(serialization.Encoding.DER)


def _blocks(pem: bytes) -> list[tuple[bytes, bytes]]:
    with parsing("the revocation list"):
        return [(label, base64.b64decode(text)) for label, text in _BLOCK.findall(pem)]


def _base64(data: bytes) -> bytes:
    text = base64.b64encode(data)
    return b"".join(text[at : at + 64] + b"\n" for at in range(0, len(text), 64))


def _digest(parts: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()
