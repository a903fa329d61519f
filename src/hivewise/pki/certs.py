"""What a node shows its peers, and whom it believes."""

import hashlib
from collections.abc import Collection, Container, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from enum import IntEnum
from pathlib import Path
from typing import Final, NamedTuple, Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.roles import ROLES, Role

KEY_FILE: Final = "device.key"
CERTIFICATE_FILE: Final = "device.pem"
AUTHORITY_FILE: Final = "authority.pem"
REVOKED_FILE: Final = "revoked.pem"

MAX_NAME_BYTES: Final = 64
MAX_CERTIFICATE_BYTES: Final = 700
"""So that each flight of a handshake fits one packet."""
DAY_S: Final = 86_400
RENEW_WITHIN_S: Final = 30 * DAY_S
ROLE_FIELD: Final = x509.NameOID.ORGANIZATIONAL_UNIT_NAME
"""In a certificate's subject. Without it, the certificate is a phone's."""
FIRST_FIELD: Final = x509.NameOID.GENERATION_QUALIFIER
"""Only in the subject of the first certificate that an authority signs for a name."""
OF_HUBS: Final = x509.UniformResourceIdentifier("hivewise:hubs")
OF_PHONES: Final = x509.UniformResourceIdentifier("hivewise:phones")
"""The distribution point of a revocation list says whose certificates it holds."""
_CRL_END: Final = b"-----END X509 CRL-----"
_UNREADABLE: Final = (
    *(ValueError, TypeError, KeyError, UnsupportedAlgorithm),
    *(x509.InvalidVersion, x509.DuplicateExtension, x509.UnsupportedGeneralNameType),
)


class CertificateError(ValueError):
    """A key, request, certificate or revocation list cannot be used; the message says why."""


class Fault(IntEnum):
    """Why a certificate gets no link. The numbers go on the wire."""

    UNTRUSTED = 1
    EXPIRED = 2
    NOT_YET_VALID = 3
    REVOKED = 4

    @property
    def text(self) -> str:
        return self.name.lower().replace("_", " ")


class Identity(NamedTuple):
    """As much of a certificate as a session must keep. Times are Unix seconds."""

    name: str
    serial: int
    issuer: str
    valid_from: float
    expires_at: float
    role: Role = "phone"
    alias_key: bytes = b""

    @classmethod
    def of(cls, certificate: x509.Certificate) -> Self:
        return cls(
            common_name(certificate.subject),
            certificate.serial_number,
            common_name(certificate.issuer),
            certificate.not_valid_before_utc.timestamp(),
            certificate.not_valid_after_utc.timestamp(),
            _role(certificate.subject),
            alias_key(public_bytes(check_public_key(certificate.public_key()))),
        )

    def untimely(self, unix_s: float) -> Fault | None:
        if unix_s > self.expires_at:
            return Fault.EXPIRED
        return Fault.NOT_YET_VALID if unix_s < self.valid_from else None


def _role(subject: x509.Name) -> Role:
    written = [field.value for field in subject.get_attributes_for_oid(ROLE_FIELD)]
    return next((role for role in ROLES if role in written), "phone")


def public_bytes(key: ec.EllipticCurvePublicKey) -> bytes:
    return key.public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )


def alias_key(public_key: bytes) -> bytes:
    """Made from the device's key and not its certificate, so that a renewal changes no alias."""
    return hashlib.sha256(public_key).digest()[:16]


def read_identities(pem: bytes) -> list[Identity]:
    with parsing("the certificate"):
        return [Identity.of(each) for each in x509.load_pem_x509_certificates(pem)]


def check_name(name: str) -> str:
    if name.split() != [name] or any(c < " " or "\ud800" <= c <= "\udfff" for c in name):
        raise CertificateError(f"a name is text without spaces or control characters: {name!r}")
    if len(name.encode()) > MAX_NAME_BYTES:
        raise CertificateError(f"the name {name!r} is longer than {MAX_NAME_BYTES} bytes")
    return name


def common_name(subject: x509.Name) -> str:
    names = subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    if len(names) != 1:
        raise CertificateError(f"{subject.rfc4514_string()!r} must hold exactly one common name")
    return check_name(str(names[0].value))


def date_text(unix_s: float) -> str:
    return f"{datetime.fromtimestamp(unix_s, UTC):%Y-%m-%d %H:%M} UTC"


@contextmanager
def parsing(what: str) -> Iterator[None]:
    """Turns the library's complaints about bad bytes into one that names the thing."""
    try:
        yield
    except InvalidSignature as error:
        raise CertificateError(f"cannot read {what}: its signature is wrong") from error
    except _UNREADABLE as error:
        raise CertificateError(f"cannot read {what}: {error}") from error


def check_public_key(key: object) -> ec.EllipticCurvePublicKey:
    if not isinstance(key, ec.EllipticCurvePublicKey) or key.curve.name != ec.SECP256R1.name:
        raise CertificateError("keys must be ECDSA on the curve P-256")
    return key


def load_key(pem: bytes) -> ec.EllipticCurvePrivateKey:
    with parsing("the private key"):
        key = serialization.load_pem_private_key(pem, password=None)
    check_public_key(key.public_key())
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


class RevocationList(NamedTuple):
    """One X.509 list. An authority's file is many short ones, and then a closing one."""

    der: bytes
    issuer: str
    of_hubs: bool
    closing: bool
    until: float
    """By when all of its certificates have expired."""
    serials: tuple[int, ...]

    @classmethod
    def parse(cls, der: bytes) -> Self:
        with parsing("the revocation list"):
            listed = x509.load_der_x509_crl(der)
            if listed.next_update_utc is None:
                raise ValueError("it has no last date")
            parts = [
                name
                for each in listed.extensions
                if isinstance(each.value, x509.IssuingDistributionPoint)
                for name in each.value.full_name or ()
            ]
            until = listed.next_update_utc.timestamp()
            serials = tuple(entry.serial_number for entry in listed)
            return cls(der, common_name(listed.issuer), OF_HUBS in parts, not parts, until, serials)

    def verify(self, authorities: Mapping[str, x509.Certificate]) -> None:
        root = authorities.get(self.issuer)
        with parsing("the revocation list"):
            listed = x509.load_der_x509_crl(self.der)
            signed = root and listed.is_signature_valid(check_public_key(root.public_key()))
        if not signed:
            raise CertificateError(
                f"the revocation list from {self.issuer} is not signed by a trusted authority"
            )


def load_revocations(pem: bytes) -> list[RevocationList]:
    """Authorities' files, end to end. An empty or cut file is an error, not an empty list."""
    *blocks, rest = pem.split(_CRL_END)
    with parsing("the revocation list"):
        parsed = [x509.load_pem_x509_crl(block + _CRL_END) for block in blocks]
    lists = [RevocationList.parse(each.public_bytes(serialization.Encoding.DER)) for each in parsed]
    last_lists = {each.issuer: each for each in lists}.values()
    if not lists or rest.strip() or not all(each.closing for each in last_lists):
        raise CertificateError("the revocation list is empty, cut short or something else")
    return lists


@dataclass(frozen=True, slots=True)
class Credentials:
    """Loading checks that the parts belong together. Dates are judged at each use."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate
    identity: Identity
    authorities: dict[str, x509.Certificate]
    """By name. There are two while the authority is being replaced."""
    lists: Collection[RevocationList]
    """Empty only for credentials that were made in memory, with nothing to revoke."""

    @classmethod
    def load(cls, folder: Path) -> Self:
        """All four files are required: a missing revocation list must not readmit anyone."""
        files = (KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE, REVOKED_FILE)
        try:
            return cls.from_pem(*((folder / file).read_bytes() for file in files))
        except OSError as error:
            raise CertificateError(f"cannot read {error.filename}: {error.strerror}") from error

    @classmethod
    def from_pem(
        cls, key: bytes, certificate: bytes, authority: bytes, revoked: bytes | None = None
    ) -> Self:
        private = load_key(key)
        with parsing("the device's certificate"):
            own = x509.load_pem_x509_certificate(certificate)
            identity = Identity.of(own)
            public = own.public_key()
        with parsing("the authority's certificate"):
            roots = x509.load_pem_x509_certificates(authority)
            authorities = {common_name(root.subject): root for root in roots}
            for root in roots:
                root.verify_directly_issued_by(root)
        if public != private.public_key():
            raise CertificateError(f"the certificate of {identity.name} is for another key")
        if len(own.public_bytes(serialization.Encoding.DER)) > MAX_CERTIFICATE_BYTES:
            raise CertificateError(f"the certificate is over {MAX_CERTIFICATE_BYTES} bytes")
        try:
            own.verify_directly_issued_by(authorities[identity.issuer])
        except (KeyError, ValueError, UnsupportedAlgorithm, InvalidSignature) as error:
            raise CertificateError(
                f"the certificate of {identity.name} is not signed by a trusted authority: "
                f"it names {identity.issuer}, and this node trusts {', '.join(authorities)}"
            ) from error
        lists = [] if revoked is None else load_revocations(revoked)
        for each in lists:
            each.verify(authorities)
        return cls(private, own, identity, authorities, lists)

    @property
    def name(self) -> str:
        return self.identity.name

    @property
    def revoked(self) -> frozenset[int]:
        """The serial numbers in the file. A running node may know of more."""
        return frozenset(serial for each in self.lists for serial in each.serials)

    @property
    def first_of_name(self) -> bool:
        """Whether the authority had never enrolled this name before."""
        return bool(self.certificate.subject.get_attributes_for_oid(FIRST_FIELD))

    @property
    def expires_at(self) -> float:
        """When this device's certificate, or the authority behind it, lapses."""
        return self._within_authority(self.identity).expires_at

    def fault(self, identity: Identity, unix_s: float, revoked: Container[int]) -> Fault | None:
        """Judge a certificate whose signature has been checked already."""
        if identity.issuer not in self.authorities:
            return Fault.UNTRUSTED
        if identity.serial in revoked:
            return Fault.REVOKED
        return self._within_authority(identity).untimely(unix_s)

    def warning(self, unix_s: float, revoked: Container[int]) -> str | None:
        """What the operator should know about this device's own certificate, if anything."""
        _, _, _, valid_from, expires_at, *_ = self._within_authority(self.identity)
        subject = f"the certificate of {self.name}"
        match self.fault(self.identity, unix_s, revoked):
            case Fault.NOT_YET_VALID:
                return (
                    f"{subject} is not yet valid: it starts {date_text(valid_from)}, and this "
                    f"machine's clock says {date_text(unix_s)}; waiting"
                )
            case Fault.EXPIRED:
                return f"{subject} expired {date_text(expires_at)}; renew it"
            case Fault.REVOKED:
                return f"{subject} is revoked; enrol the device again with a new key"
        if expires_at - unix_s < RENEW_WITHIN_S:
            return f"{subject} expires {date_text(expires_at)}; renew it"
        return None

    def _within_authority(self, identity: Identity) -> Identity:
        root = self.authorities[identity.issuer]
        return identity._replace(
            valid_from=max(identity.valid_from, root.not_valid_before_utc.timestamp()),
            expires_at=min(identity.expires_at, root.not_valid_after_utc.timestamp()),
        )
