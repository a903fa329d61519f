"""The certificate authority: it signs devices' public keys, and has no part in routing.

key = new_key()                               # on the device, where it stays
request = make_request(key, "d-81f3")
certificate = Authority(folder).enrol(request)  # on the operator's machine or backend
"""

import os
import secrets
import sqlite3
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import Final, Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from hivewise.model.aliases import ALIAS_MARK
from hivewise.pki.certs import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    DAY_S,
    FIRST_FIELD,
    KEY_FILE,
    OF_HUBS,
    OF_PHONES,
    REVOKED_FILE,
    ROLE_FIELD,
    CertificateError,
    Identity,
    alias_key,
    check_name,
    check_public_key,
    common_name,
    date_text,
    load_key,
    load_revocations,
    parsing,
    public_bytes,
    read_identities,
)
from hivewise.pki.disk import make_folder, write_new, write_over
from hivewise.pki.roles import ROLES, Role

AUTHORITY_DAYS: Final = 20 * 365
DEVICE_DAYS: Final = 365
MAX_DAYS: Final = 100 * 365
BACKDATE_S: Final = DAY_S
"""A device whose clock is slow, or set to the wrong zone, must still accept a new certificate."""

LIST_ENTRIES: Final = 20
"""So that a revocation list fits one packet, and one more entry costs each node little."""

SIGNING_KEY_FILE: Final = "authority.key"
LEDGER_FILE: Final = "issued.db"
HANDED_OVER: Final = (CERTIFICATE_FILE, AUTHORITY_FILE, REVOKED_FILE)

_PEM: Final = serialization.Encoding.PEM
_LEDGER_VERSION: Final = 1
_LEDGER: Final = f"""
CREATE TABLE issued (
    name TEXT NOT NULL, serial TEXT NOT NULL, public_key BLOB NOT NULL,
    certificate BLOB NOT NULL, revoked_at REAL
);
CREATE INDEX by_name ON issued (name);
CREATE INDEX by_key ON issued (public_key);
PRAGMA user_version = {_LEDGER_VERSION};
"""
_IN_FORCE: Final = "name = ? AND revoked_at IS NULL"


def new_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def make_request(key: bytes, name: str) -> bytes:
    """A signing request: the name and the public key, with proof of holding the private one."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(_subject(name))
    return builder.sign(load_key(key), hashes.SHA256()).public_bytes(_PEM)


def refuse_existing(folder: Path, *files: str) -> None:
    for file in files:
        if os.path.lexists(folder / file):
            raise CertificateError(f"{folder / file} exists, and is never overwritten")


class Authority:
    """A folder with the authority's key and a ledger of all that it signed. Arguments and results
    are PEM. Several threads or processes may use one folder at once."""

    def __init__(self, folder: Path, clock: Callable[[], float] = time.time) -> None:
        self.folder = folder
        self._clock = clock
        try:
            self.certificate = (folder / AUTHORITY_FILE).read_bytes()
            self._key = load_key((folder / SIGNING_KEY_FILE).read_bytes())
        except OSError as error:
            raise CertificateError(
                f"no usable authority in {folder}: {error.filename}: {error.strerror}"
            ) from error
        self.identity = read_identities(self.certificate)[0]

    @classmethod
    def create(
        cls, folder: Path, *, days: int = AUTHORITY_DAYS, clock: Callable[[], float] = time.time
    ) -> Self:
        refuse_existing(folder, SIGNING_KEY_FILE, AUTHORITY_FILE, REVOKED_FILE, LEDGER_FILE)
        pem = new_key()
        key = load_key(pem)
        # Certificates refer to their authority by name, so its successor needs another.
        name = f"hivewise-{secrets.token_hex(6)}"
        certificate = (
            _draft(_subject(name), name, key.public_key(), clock(), clock() + _lifetime_s(days))
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(_usage(authority=True), critical=True)
            .sign(key, hashes.SHA256())
        )
        make_folder(folder)
        write_new(folder / SIGNING_KEY_FILE, pem, secret=True)
        write_new(folder / AUTHORITY_FILE, certificate.public_bytes(_PEM))
        with closing(sqlite3.connect(folder / LEDGER_FILE)) as ledger:
            ledger.executescript(_LEDGER)
        authority = cls(folder, clock)
        with authority._ledger() as ledger:
            authority._publish_revocations(ledger)
        return authority

    def enrol(
        self,
        request: bytes,
        *,
        name: str | None = None,
        days: int = DEVICE_DAYS,
        role: Role = "phone",
    ) -> bytes:
        """Sign a device's request, under `name` if given and otherwise the name that it asks for.

        A name belongs to one key until it is revoked, and a revoked key is never signed again.
        The role is the operator's choice alone: nothing in a request can ask for one.
        """
        with parsing("the signing request"):
            parsed = x509.load_pem_x509_csr(request)
            key = check_public_key(parsed.public_key())
            name = common_name(parsed.subject) if name is None else name
            if not parsed.is_signature_valid:
                raise InvalidSignature
        with self._ledger() as ledger:
            return self._issue(ledger, check_name(name), key, days, role)

    def hand_over(self, certificate: bytes, folder: Path) -> None:
        """Write the three public files that a device needs beside its key."""
        make_folder(folder)
        write_new(folder / CERTIFICATE_FILE, certificate)
        write_new(folder / AUTHORITY_FILE, self.certificate)
        write_new(folder / REVOKED_FILE, self.revocations(read_identities(certificate)[0].role))

    def provision(self, name: str, folder: Path, *, role: Role = "phone") -> None:
        """Make a whole credentials folder, key included, for a device on this same machine."""
        refuse_existing(folder, KEY_FILE, *HANDED_OVER)
        key = new_key()
        self.hand_over(self.enrol(make_request(key, name), role=role), folder)
        write_new(folder / KEY_FILE, key, secret=True)

    def renew(self, name: str, *, days: int = DEVICE_DAYS, role: Role | None = None) -> bytes:
        """A fresh certificate for the key that the device has, and by default for its role.

        Its old one runs to its end.
        """
        with self._ledger() as ledger:
            key = check_public_key(serialization.load_der_public_key(_key_of(ledger, name)))
            return self._issue(ledger, name, key, days, role or _role_of(ledger, name))

    def revoke(self, *names: str) -> bytes:
        """Revoke all the certificates of these devices. Returns the new `revocations()`.

        With no names it only signs the lists anew, without the certificates that have expired.
        """
        with self._ledger() as ledger:
            for name in names:
                if not ledger.execute("SELECT 1 FROM issued WHERE name = ?", (name,)).fetchone():
                    raise CertificateError(f"no device was enrolled as {name!r}")
                ledger.execute(
                    f"UPDATE issued SET revoked_at = ? WHERE {_IN_FORCE}", (self._clock(), name)
                )
        # The ledger commits first: a crash here is mended by revoking again.
        with self._ledger() as ledger:
            return self._publish_revocations(ledger)

    def revocations(self, role: Role = "fog") -> bytes:
        """The signed lists, as kept in the folder's `revoked.pem`. A phone needs only the hubs'."""
        pem = (self.folder / REVOKED_FILE).read_bytes()
        return _for_phones(pem) if role == "phone" else pem

    def alias_keys(self) -> Iterator[tuple[bytes, str]]:
        """The key of each device's aliases, with its name. Revoked devices are among them."""
        last = 0
        query = "SELECT rowid, name, public_key FROM issued WHERE rowid > ? ORDER BY rowid LIMIT ?"
        while True:
            with self._ledger() as ledger:  # a piece at a time, so that enrolment can go on
                rows = ledger.execute(query, (last, 20_000)).fetchall()
            if not rows:
                return
            last = rows[-1][0]
            yield from ((alias_key(key), name) for _, name, key in rows)

    def issued(self) -> list[tuple[Identity, bool]]:
        """Every certificate signed, oldest first, and whether it is revoked."""
        with self._ledger() as ledger:
            rows = ledger.execute("SELECT certificate, revoked_at FROM issued ORDER BY rowid")
            return [(read_identities(pem)[0], revoked_at is not None) for pem, revoked_at in rows]

    def sign(
        self,
        name: str,
        key: ec.EllipticCurvePublicKey,
        role: Role,
        *,
        first: bool,
        days: int = DEVICE_DAYS,
    ) -> x509.Certificate:
        """By itself this leaves no row in the ledger, so the device could never be revoked."""
        now, last = self._clock(), self.identity.expires_at
        if now >= last:
            raise CertificateError(f"the authority expired {date_text(last)}; create a new one")
        fields = [*_subject(name), x509.NameAttribute(ROLE_FIELD, role)]
        if first:
            fields.append(x509.NameAttribute(FIRST_FIELD, "first"))
        expires_at = min(now + _lifetime_s(days), last)
        both_ends = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
        return (
            _draft(x509.Name(fields), self.identity.name, key, now, expires_at)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_usage(authority=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage(both_ends), critical=False)
            .sign(self._key, hashes.SHA256())
        )

    def _issue(
        self,
        ledger: sqlite3.Connection,
        name: str,
        key: ec.EllipticCurvePublicKey,
        days: int,
        role: Role,
    ) -> bytes:
        public = public_bytes(key)
        _check_claim(ledger, name, public)
        _check_role(ledger, name, role)
        known = ledger.execute("SELECT 1 FROM issued WHERE name = ?", (name,)).fetchone()
        if not known and name.startswith(ALIAS_MARK):
            raise CertificateError(f"a name cannot start with {ALIAS_MARK}, which marks an alias")
        certificate = self.sign(name, key, role, first=not known, days=days)
        pem = certificate.public_bytes(_PEM)
        row = (name, str(certificate.serial_number), public, pem)
        ledger.execute("INSERT INTO issued VALUES (?, ?, ?, ?, NULL)", row)
        return pem

    def _publish_revocations(self, ledger: sqlite3.Connection) -> bytes:
        """Entries keep their order, so that nodes need pass on only the end of each series."""
        rows = ledger.execute(
            "SELECT certificate, revoked_at FROM issued WHERE revoked_at IS NOT NULL "
            "ORDER BY revoked_at, rowid"
        )
        now = self._clock()
        series: dict[tuple[bool, float], list[x509.RevokedCertificate]] = defaultdict(list)
        for pem, revoked_at in rows:
            (device,) = read_identities(pem)
            if (until := _listed_until(device)) >= now:
                entry = x509.RevokedCertificateBuilder(device.serial, _date(revoked_at)).build()
                series[device.role != "phone", until].append(entry)
        lists = [
            self._sign_list(until, entries[start : start + LIST_ENTRIES], of_hubs)
            for (of_hubs, until), entries in series.items()
            for start in range(0, len(entries), LIST_ENTRIES)
        ]
        closing = self._sign_list(max(now, self.identity.expires_at), [], of_hubs=None)
        pem = b"".join([*lists, closing])
        write_over(self.folder / REVOKED_FILE, pem)
        return pem

    def _sign_list(
        self, until: float, entries: list[x509.RevokedCertificate], of_hubs: bool | None
    ) -> bytes:
        now = min(self._clock(), until)
        builder = x509.CertificateRevocationListBuilder(
            _subject(self.identity.name), _date(now), _date(until), revoked_certificates=entries
        )
        if of_hubs is not None:
            part = x509.IssuingDistributionPoint(
                [OF_HUBS if of_hubs else OF_PHONES], None, False, False, None, False, False
            )
            builder = builder.add_extension(part, critical=True)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(_PEM)

    @contextmanager
    def _ledger(self) -> Iterator[sqlite3.Connection]:
        """One transaction, which holds off all other users of the folder."""
        path = (self.folder / LEDGER_FILE).absolute()
        try:
            ledger = sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True, timeout=30)
            with closing(ledger), ledger:
                # A commit deletes the journal, and only EXTRA syncs the folder after that.
                ledger.execute("PRAGMA synchronous = EXTRA")
                ledger.execute("BEGIN IMMEDIATE")
                (version,) = ledger.execute("PRAGMA user_version").fetchone()
                if version != _LEDGER_VERSION:
                    raise CertificateError(f"{path} has format {version}, not {_LEDGER_VERSION}")
                yield ledger
        except sqlite3.Error as error:
            raise CertificateError(f"cannot use the ledger {path}: {error}") from error


@lru_cache(maxsize=1)  # a backend asks at every enrolment
def _for_phones(pem: bytes) -> bytes:
    needed = (each for each in load_revocations(pem) if each.of_hubs or each.closing)
    return b"".join(x509.load_der_x509_crl(each.der).public_bytes(_PEM) for each in needed)


def _listed_until(device: Identity) -> float:
    """A day past its expiry, for slow clocks, and rounded up so that there are few series."""
    days = int(device.expires_at - device.valid_from) // DAY_S
    step_s = DAY_S << max(days.bit_length() - 4, 0)  # 32 days for a certificate of a year
    return -(-(device.expires_at + BACKDATE_S) // step_s) * step_s


def _key_of(ledger: sqlite3.Connection, name: str) -> bytes:
    row = ledger.execute(f"SELECT public_key FROM issued WHERE {_IN_FORCE}", (name,)).fetchone()
    if row is None:
        raise CertificateError(f"{name!r} was never enrolled, or is revoked")
    return bytes(row[0])


def _check_claim(ledger: sqlite3.Connection, name: str, public_key: bytes) -> None:
    query = "SELECT name, public_key, revoked_at FROM issued WHERE name = ? OR public_key = ?"
    for holder, key, revoked_at in ledger.execute(query, (name, public_key)):
        if key != public_key:
            if revoked_at is None:
                raise CertificateError(f"{name} is enrolled with another key; revoke it first")
        elif revoked_at is not None:
            raise CertificateError(f"this key was revoked, as {holder}; make a new one")
        elif holder != name:
            raise CertificateError(f"this key is enrolled already, as {holder}")


def _role_of(ledger: sqlite3.Connection, name: str) -> Role:
    query = f"SELECT certificate FROM issued WHERE {_IN_FORCE} ORDER BY rowid DESC"
    row = ledger.execute(query, (name,)).fetchone()
    return "phone" if row is None else read_identities(row[0])[0].role


def _check_role(ledger: sqlite3.Connection, name: str, role: Role) -> None:
    if role not in ROLES:
        raise CertificateError(f"a role is one of {', '.join(ROLES)}, not {role!r}")
    held = _role_of(ledger, name)
    if ROLES.index(role) < ROLES.index(held):
        raise CertificateError(
            f"{name} has the role {held}, and a new certificate cannot take that away: "
            "revoke it, and enrol it with a new key"
        )


def _lifetime_s(days: int) -> int:
    if not 1 <= days <= MAX_DAYS:
        raise CertificateError(f"a certificate lasts from 1 to {MAX_DAYS} days, not {days}")
    return days * DAY_S


def _date(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, check_name(name))])


def _draft(
    subject: x509.Name, issuer: str, key: ec.EllipticCurvePublicKey, now: float, expires_at: float
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_subject(issuer))
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_date(now - BACKDATE_S))
        .not_valid_after(_date(expires_at))
    )


def _usage(*, authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not authority,
        key_cert_sign=authority,
        crl_sign=authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
