"""Decides who gets a certificate, and what else a node is told.

Of a name's keys, the one with the latest token holds, and the others are retired. That does not
depend on the order in which a copy hears of them, so copies need only pass on what they sign.

A renewal keeps the certificate's start, which is its token's date. So the authority can revoke a
phone that it has never heard of, by its name and the date.
"""

import hashlib
import random
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.api.enrolment import PROOF, Application, News, Visit, checksum
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.register import PAGE, Phone, Register
from hivewise.enrolment.tokens import load_secret, read_token
from hivewise.model.aliases import ALIAS_MARK
from hivewise.node.config import MAX_DEPOSIT_S
from hivewise.node.keys import key_id
from hivewise.pki import identity as ids
from hivewise.pki.authority import read_request
from hivewise.pki.bulletin import Bulletin, Signer
from hivewise.pki.delegation import DELEGATION_FILE, SERVICE_KEY_FILE, TOKEN_SECRET_FILE, Delegation
from hivewise.pki.edition import EDITION_FILE, edition_in
from hivewise.pki.identity import CertificateError, Identity, Listed, parsing
from hivewise.pki.ledger import listed_until
from hivewise.pki.statements import is_signed_by
from hivewise.pki.warrants import Warrant, check_signature, service_mark, short_key

RENEW_WITH: Final = 2 / 3
"""So much of a life is left when a certificate is renewed. The service may be down that long."""
HUB_VISITS_A_SECOND: Final = 20
"""Of all hubs together. They pass news on, so it is enough that one of them has heard."""
_SOONEST_VISIT_S: Final = 2.0
_RELAY_VISIT_S: Final = 300.0
"""A relay runs on a battery."""
_ISSUER_FIELD: Final = x509.NameAttribute(ids.ROLE_FIELD, "service")
"""Keeps OpenSSL from trying the authority's own key on the signature."""


class Issuer:
    """It goes by the folder's files as they were when it was made. The caller must commit the
    register before it sends a reply."""

    def __init__(
        self, folder: Path, register: Register, seeds: tuple[str, ...], life_s: int,
        clock: Callable[[], float] = time.time,
    ) -> None:  # fmt: skip
        self._register, self._seeds, self._life_s, self._clock = register, seeds, life_s, clock
        self._key = ids.load_key((folder / SERVICE_KEY_FILE).read_bytes())
        self._secret = load_secret((folder / TOKEN_SECRET_FILE).read_bytes())
        with parsing(str(path := folder / DELEGATION_FILE)):
            self.given = given = msgspec.msgpack.decode(path.read_bytes(), type=Delegation)
            self._root = x509.load_pem_x509_certificate(given.authority)
            given.phones.check(self._root, None)
        if given.phones.key != short_key(self._key.public_key()):
            raise CertificateError(f"{path} is for another {SERVICE_KEY_FILE}")
        self._authority = Identity.of(self._root)
        lists = Bulletin.read(given.revoked, {self._authority.name: self._root}).lists
        self._marks = {mark for each in lists for mark in each.serials}
        self._revoked = Listed(self._marks)
        self._files = [(pem, checksum(pem)) for pem in (given.revoked, given.revoked_for_phones)]
        self._edition = edition_in(folder / EDITION_FILE).number
        self._signer = Signer(self._key, self._authority, given.phones)
        self._name = x509.Name([*self._root.subject, _ISSUER_FIELD])
        self._serials = service_mark(given.phones.key) << ids.SERVICE_SERIAL_BITS
        private = self._key.private_numbers().private_value.to_bytes(32)
        self.password = hashlib.sha256(b"hivewise copies\0" + private).hexdigest()
        """By which the copies know each other."""

    def enrol(self, application: Application) -> News:
        claims = read_token(self._secret, application.token)
        name, (_, key) = ids.check_name(claims.sub), read_request(application.request)
        if claims.key != key_id(public := ids.public_bytes(key)):
            raise NotAllowed("the token is for another key")
        if name.startswith(ALIAS_MARK):
            raise NotAllowed(f"a name cannot start with {ALIAS_MARK}, which marks an alias")
        starts = int(min(claims.iat, now := self._clock())) - ids.BACKDATE_S
        phone = Identity(name, 0, self._authority.name, starts, now, "phone", ids.alias_key(public))
        news = self._for_phone(phone, key, enrolled_at=now, first=claims.first)
        news.authority, news.revoked = self.given.authority, self.given.revoked_for_phones
        return news

    def renew(self, visit: Visit) -> News:
        with parsing(f"the certificate as one from {self._authority.name}"):
            certificate = x509.load_pem_x509_certificate(visit.certificate)
            check_signature(certificate, self._root)
            device, key = Identity.of(certificate), ids.check_public_key(certificate.public_key())
        if not is_signed_by([certificate], PROOF, visit.proof):
            raise NotAllowed("the request is not signed by the certificate's key")
        if device.role != "phone":
            news = self._for_hub(device, key, visit.read_to.get(self._register.id, 0))
        elif self._revoked.shuts_out(device):
            raise NotAllowed(f"{device.name} is revoked")
        elif not device.service and device.expires_at < self._clock():
            # Its revocation, if it had one, may have been forgotten by now.
            raise NotAllowed("the authority's certificate has expired; enrol with a token")
        else:
            news = self._for_phone(device, key, held=visit.certificate)
        revoked, its_checksum = self._files[device.role == "phone"]
        if visit.revoked != its_checksum:
            news.revoked = revoked
        if news.certificate == visit.certificate:
            news.certificate = b""
        return news

    def _for_phone(
        self, phone: Identity, key: ec.EllipticCurvePublicKey, *, held: bytes = b"",
        enrolled_at: float = 0.0, first: bool = False,
    ) -> News:  # fmt: skip
        register, name = self._register, phone.name
        if name in self.given.hubs:
            raise NotAllowed(f"{name} is the name of a box or a relay")
        register.begin()
        if known := register.with_key(phone.alias_key):
            if known.name != name:
                raise NotAllowed("this key is enrolled already, under another name")
            enrolled_at, last = known.enrolled_at, known.identity
            if not held or last.expires_at > phone.expires_at:
                phone, held = last, known.certificate
        if self._is_revoked(phone):
            raise NotAllowed(f"{name} is revoked")
        others = [each for each in register.named(name) if each.key != phone.alias_key]
        is_outranked = any(_rank(each)[:2] > (phone.valid_from, enrolled_at) for each in others)
        if is_outranked or register.retirement(phone.alias_key)[1]:
            raise NotAllowed(f"this key of {name} was replaced by a later one")
        if not held or self._due_in_s(phone) <= 0:
            is_first = first and not held and not others
            held, phone = self._sign(phone, key, self.given.phones, first=is_first)
        if known is None or known.certificate != held:
            register.keep(Phone(name, phone.alias_key, enrolled_at, held))
        if others:
            self._settle(name)
        retired = [register.retirement(each.key) for each in others]
        lists = [signed for until, signed in retired if until > self._clock()]
        again_s = max(self._due_in_s(phone), _SOONEST_VISIT_S)
        return News(self._seeds, self._edition, again_s, self._life_s, held, retired=lists)

    def _for_hub(self, hub: Identity, key: ec.EllipticCurvePublicKey, read_to: int) -> News:
        if self._is_revoked(hub):
            raise NotAllowed(f"{hub.name} is revoked")
        # At random, or boxes that started together would all come, and stay away, together.
        turn_s = random.uniform(0, 2 * len(self.given.hubs) / HUB_VISITS_A_SECOND)
        again_s = max(turn_s, _SOONEST_VISIT_S if hub.role == "fog" else _RELAY_VISIT_S)
        news = News(self._seeds, self._edition, min(again_s, self._life_s / 6), self._life_s)
        # A retired box has no warrant. It still gets the news, in case it is listed again.
        if (warrant := self.given.hubs.get(hub.name)) and self._due_in_s(hub) <= 0:
            with parsing(f"the warrant for this key of {hub.name}"):
                warrant.check(self._root, hub)
            news.certificate, _ = self._sign(hub, key, warrant)
        if rows := self._register.retired_after(read_to, self._clock()):
            news.retired = [signed for _, signed in rows]
            news.read_to = {self._register.id: rows[-1][0]}
            news.again_s *= len(rows) < PAGE
        return news

    def hear(self, phone: Phone) -> None:
        """What another copy has signed."""
        self._register.begin()
        if (known := self._register.with_key(phone.key)) is None:
            self._register.keep(phone)
        elif known[:4] != phone[:4]:
            latest = max(known, phone, key=lambda each: each.identity.expires_at)
            latest = latest._replace(enrolled_at=max(known.enrolled_at, phone.enrolled_at))
            if latest != known:
                self._register.keep(latest)
        self._settle(phone.name)

    def retire_the_revoked(self) -> None:
        """The authority knows only a phone's name, and keepers find its deposits by its key."""
        self._register.begin()
        for name in {each.name for mark in self._marks for each in self._register.marked(mark)}:
            self._settle(name)

    def _settle(self, name: str) -> None:
        phones = sorted(self._register.named(name), key=_rank)
        for each in phones:
            identity = each.identity  # its last deposits may outlast its certificate
            until = listed_until(identity._replace(expires_at=identity.expires_at + MAX_DEPOSIT_S))
            is_over = each is not phones[-1] or self._is_revoked(identity)
            if is_over and self._register.retirement(each.key)[0] < until:
                entry = ids.key_mark(each.key), self._clock()
                self._register.retire(each.key, until, *self._signer.series(False, until, [entry]))

    def _is_revoked(self, device: Identity) -> bool:
        return any(mark in self._revoked for mark in device.own_marks)

    def _due_in_s(self, device: Identity) -> float:
        if device.service in self._revoked:
            return 0.0
        return device.expires_at - RENEW_WITH * self._life_s - self._clock()

    def _sign(
        self, device: Identity, key: ec.EllipticCurvePublicKey, warrant: Warrant,
        first: bool = False,
    ) -> tuple[bytes, Identity]:  # fmt: skip
        fields = [*ids.subject_of(device.name), x509.NameAttribute(ids.ROLE_FIELD, device.role)]
        if first:
            fields.append(x509.NameAttribute(ids.FIRST_FIELD, "first"))
        serial = self._serials | secrets.randbits(ids.SERVICE_SERIAL_BITS)
        expires_at = min(int(self._clock()) + self._life_s, self._authority.expires_at)
        dates = ids.date_of(device.valid_from), ids.date_of(expires_at)
        draft = x509.CertificateBuilder(self._name, x509.Name(fields), key, serial)
        draft = draft.not_valid_before(dates[0]).not_valid_after(dates[1])
        extension = msgspec.structs.replace(warrant, life_s=self._life_s).extension()
        certificate = draft.add_extension(extension, False).sign(self._key, hashes.SHA256())
        pem = certificate.public_bytes(serialization.Encoding.PEM)
        return pem, device._replace(serial=serial, expires_at=expires_at)


def _rank(phone: Phone) -> tuple[float, float, bytes]:
    return phone.identity.valid_from, phone.enrolled_at, phone.key
