"""What a node shows its peers, and whom it believes."""

from collections.abc import Container, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Final, Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.bulletin import Bulletin, RevocationList
from hivewise.pki.hublist import NO_HUBS, HubList
from hivewise.pki.identity import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    DAY_S,
    FIRST_FIELD,
    KEY_FILE,
    MAX_CERTIFICATE_BYTES,
    MAX_NAME_BYTES,
    REVOKED_FILE,
    CertificateError,
    Fault,
    Identity,
    common_name,
    date_text,
    load_key,
    parsing,
    read_identities,
)
from hivewise.pki.warrants import Warrant, check_signature

__all__ = [
    "CERTIFICATE_FILE",
    "MAX_NAME_BYTES",
    "CertificateError",
    "Credentials",
    "Identity",
    "date_text",
    "read_identities",
]

RENEW_WITHIN_S: Final = 30 * DAY_S


def stamp_files(folder: Path) -> frozenset[tuple[str, int, int]]:
    """Differs after any of the folder's keys, certificates or lists has changed."""
    stamps = set()
    for file in [*folder.glob("*.pem"), *folder.glob("*.key")]:
        with suppress(OSError):  # such as a link to nowhere, which must not hide the others
            found = file.stat()
            stamps.add((file.name, found.st_size, found.st_ctime_ns))
    return frozenset(stamps)


@dataclass(frozen=True, slots=True)
class Credentials:
    """Loading checks that the parts belong together. Dates are judged at each use."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate
    identity: Identity
    authorities: dict[str, x509.Certificate]
    """By name. There are two while the authority is being replaced."""
    lists: Sequence[RevocationList]
    """Empty only for credentials that were made in memory, with nothing to revoke."""
    hubs: HubList = NO_HUBS
    stamp: frozenset[tuple[str, int, int]] = field(default=frozenset(), compare=False)
    """Of the folder, from before it was read: a file that came later must count as a change."""
    _dates: dict[str, tuple[float, float]] = field(init=False, compare=False)
    """Of each authority. They are judged for every question, and a certificate is slow to read."""

    def __post_init__(self) -> None:
        dates = {
            name: (root.not_valid_before_utc.timestamp(), root.not_valid_after_utc.timestamp())
            for name, root in self.authorities.items()
        }
        object.__setattr__(self, "_dates", dates)

    @classmethod
    def load(cls, folder: Path) -> Self:
        """All four files are required: a missing revocation list must not readmit anyone."""
        files = (KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE, REVOKED_FILE)
        stamp = stamp_files(folder)
        try:
            loaded = cls.from_pem(*((folder / file).read_bytes() for file in files))
            return replace(loaded, stamp=stamp)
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
            check_signature(own, authorities[identity.issuer])
        except (KeyError, ValueError, UnsupportedAlgorithm, InvalidSignature) as error:
            raise CertificateError(
                f"the certificate of {identity.name} is not signed by a trusted authority: "
                f"it names {identity.issuer}, and this node trusts {', '.join(authorities)}"
            ) from error
        bulletin = Bulletin() if revoked is None else Bulletin.read(revoked, authorities)
        return cls(private, own, identity, authorities, bulletin.lists, bulletin.hubs)

    @property
    def name(self) -> str:
        return self.identity.name

    @property
    def revoked(self) -> frozenset[int]:
        """The entries in the file. A running node may know of more."""
        return frozenset(serial for each in self.lists for serial in each.serials)

    @property
    def first_of_name(self) -> bool:
        """Whether the authority had never enrolled this name before."""
        return bool(self.certificate.subject.get_attributes_for_oid(FIRST_FIELD))

    @property
    def life_s(self) -> int:
        """How long the enrolment service's certificates last, or 0 if this is none of them."""
        return warrant.life_s if (warrant := Warrant.of(self.certificate)) else 0

    @property
    def expires_at(self) -> float:
        """When this device's certificate, or the authority behind it, lapses."""
        return self._within_authority(self.identity).expires_at

    @property
    def authorities_expire_at(self) -> float:
        """When the first of them does."""
        return min([last for _, last in self._dates.values()])

    def fault(self, identity: Identity, unix_s: float, revoked: Container[int]) -> Fault | None:
        """Judge a certificate whose signature has been checked already."""
        if identity.issuer not in self.authorities:
            return Fault.UNTRUSTED
        if revoked and any(mark in revoked for mark in identity.marks):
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
        if (life_s := self.life_s) and expires_at - unix_s < life_s / 3:
            return f"{subject} expires {date_text(expires_at)}; the service has not renewed it"
        if not life_s and expires_at - unix_s < RENEW_WITHIN_S:
            return f"{subject} expires {date_text(expires_at)}; renew it"
        return None

    def _within_authority(self, identity: Identity) -> Identity:
        first, last = self._dates[identity.issuer]
        if first <= identity.valid_from and identity.expires_at <= last:
            return identity
        return identity._replace(
            valid_from=max(identity.valid_from, first), expires_at=min(identity.expires_at, last)
        )
