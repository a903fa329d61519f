"""Decides who gets a certificate, and what else a node is told.

A certificate says which revocation of its name came last before its key was enrolled, and a renewal
keeps that. So the authority can revoke a phone that it has never heard of, by its name alone.
"""

import hashlib
import random
import secrets
import time
from collections.abc import Callable
from math import inf
from pathlib import Path
from typing import Final

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.api.enrolment import PROOF, Application, News, Visit, checksum
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.gaps import REFUSAL, Gaps, HasGap
from hivewise.enrolment.orders import Orders
from hivewise.enrolment.register import Phone, Register
from hivewise.enrolment.retiring import Retiring
from hivewise.enrolment.tokens import load_secret, read_token
from hivewise.links.authority import read_request
from hivewise.model.aliases import ALIAS_MARK
from hivewise.node.keys import key_id
from hivewise.pki import identity as ids
from hivewise.pki.bulletin import FOR_GOOD
from hivewise.pki.delegation import TOKEN_SECRET_FILE
from hivewise.pki.edition import EDITION_FILE, edition_in
from hivewise.pki.identity import Identity, key_mark, parsing
from hivewise.pki.ledger import listed_until
from hivewise.pki.statements import is_signed_by
from hivewise.pki.warrants import Warrant, check_signature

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
        clock: Callable[[], float] = time.time, orders: Orders | None = None,
    ) -> None:  # fmt: skip
        self._register, self._seeds, self._life_s, self._clock = register, seeds, life_s, clock
        self.orders = orders = orders or Orders(folder)
        self.given = given = orders.given
        self.retiring = Retiring(orders, register, clock)
        self.gaps = Gaps(register, orders.own_mark)
        self._secret = load_secret((folder / TOKEN_SECRET_FILE).read_bytes())
        self._files = [(pem, checksum(pem)) for pem in (given.revoked, given.revoked_for_phones)]
        self._edition = edition_in(folder / EDITION_FILE).number
        self._name = x509.Name([*orders.root.subject, _ISSUER_FIELD])
        private = orders.key.private_numbers().private_value.to_bytes(32)
        self.password = hashlib.sha256(b"hivewise copies\0" + private).hexdigest()
        """By which the copies know each other."""

    def enrol(self, application: Application, *, has_caught_up: bool = False) -> News:
        claims = read_token(self._secret, application.token)
        name, (_, key) = ids.check_name(claims.sub), read_request(application.request)
        if claims.key != key_id(public := ids.public_bytes(key)):
            raise NotAllowed("the token is for another key")
        if name.startswith(ALIAS_MARK):
            raise NotAllowed(f"a name cannot start with {ALIAS_MARK}, which marks an alias")
        starts, now = int(min(claims.iat, self._clock())) - ids.BACKDATE_S, self._clock()
        phone = Identity(name, 0, self.orders.authority.name, starts, now, "phone")
        phone = phone._replace(alias_key=ids.alias_key(public), after=self.retiring.after(name))
        self._register.begin()
        known = self._check(phone)
        if known is None and self.retiring.retires(phone, application.certificate):
            raise NotAllowed(f"{name} is revoked")
        if known is None and not (claims.first or has_caught_up) and self.gaps:
            raise HasGap(REFUSAL)
        if known is None or not self._is_in_force(known.identity):
            self._admit(phone, key, claims.first and known is None)
        news = self._for_phone(phone, key)
        news.authority, news.revoked = self.given.authority, self.given.revoked_for_phones
        return news

    def renew(self, visit: Visit) -> News:
        with parsing(f"the certificate as one from {self.orders.authority.name}"):
            certificate = x509.load_pem_x509_certificate(visit.certificate)
            check_signature(certificate, self.orders.root)
            device, key = Identity.of(certificate), ids.check_public_key(certificate.public_key())
        if not is_signed_by([certificate], PROOF, visit.proof):
            raise NotAllowed("the request is not signed by the certificate's key")
        if device.role != "phone":
            news = self._for_hub(device, key, visit)
        else:
            self._recognise(device, certificate.public_bytes(serialization.Encoding.PEM))
            news = self._for_phone(device, key)
        revoked, its_checksum = self._files[device.role == "phone"]
        if visit.revoked != its_checksum:
            news.revoked = revoked
        if news.certificate == visit.certificate:
            news.certificate = b""
        return news

    def hear(self, phone: Phone) -> None:
        """What another copy, an earlier service or the authority has signed."""
        self._register.begin()
        if (known := self._register.with_key(phone.key)) is None:
            self._register.keep(phone)
        elif known[:4] != phone[:4]:
            latest = max(known, phone, key=lambda each: self._worth(each.identity))
            latest = latest._replace(enrolled_at=max(known.enrolled_at, phone.enrolled_at))
            if latest != known:
                self._register.keep(latest)
        self.retiring.settle(phone.name)

    def _worth(self, device: Identity) -> tuple[bool, bool, float]:
        """Of two certificates for one key, a revoked one is kept, so that the key stays out."""
        return self.retiring.is_revoked(device), self._is_in_force(device), device.expires_at

    def _is_in_force(self, device: Identity) -> bool:
        return device.issuer == self.orders.authority.name and not self.orders.is_void(device)

    def _recognise(self, phone: Identity, certificate: bytes) -> None:
        """Even a phone that is refused shows its key, by which keepers find its deposits."""
        self._register.begin()
        known, is_revoked = (
            self._register.with_key(phone.alias_key),
            self.retiring.is_revoked(phone),
        )
        if self.orders.is_void(phone) and not is_revoked:
            raise NotAllowed(f"{phone.name} is revoked with its service; enrol with a token")
        is_lapsed = phone.expires_at < self._clock() and not phone.service
        if is_lapsed and not known and listed_until(phone) <= self.given.forgotten_until:
            raise NotAllowed("the authority's certificate has expired; enrol with a token")
        if known is None or known.name == phone.name or self.orders.is_void(known.identity):
            self.hear(Phone(phone.name, phone.alias_key, 0.0, certificate))

    def _check(self, phone: Identity) -> Phone | None:
        """Raises unless this key may have this name. Returns what the register has of it."""
        name, known = phone.name, self._register.with_key(phone.alias_key)
        if name in self.given.hubs:
            raise NotAllowed(f"{name} is the name of a box or a relay")
        if phone.alias_key in self.orders.devices.hubs:
            raise NotAllowed("this is the key of a box or a relay")
        if known and known.name != name and not self.orders.is_void(known.identity):
            raise NotAllowed("this key is enrolled already, under another name")
        if self.retiring.is_revoked(phone) or (known and self.retiring.is_revoked(known.identity)):
            raise NotAllowed(f"{name} is revoked")
        if retired := self._register.retirement(key_mark(phone.alias_key)):
            why = "revoked or replaced" if retired.until == FOR_GOOD else "replaced by a later one"
            raise NotAllowed(f"this key of {name} was {why}")
        return known

    def _admit(self, phone: Identity, key: ec.EllipticCurvePublicKey, first: bool) -> None:
        name, now = phone.name, self._clock()
        others = [each for each in self._register.named(name) if each.key != phone.alias_key]
        token_at = phone.valid_from + ids.BACKDATE_S
        for other in others:
            rival = other.identity
            its_token_at = min(rival.valid_from + ids.BACKDATE_S, int(other.enrolled_at) or inf)
            # One that is dated in the future came by a wrong clock, and so before this one.
            if token_at < its_token_at <= now and not self.orders.is_void(rival):
                raise NotAllowed(f"this key of {name} was replaced by a later one")
            if phone.valid_from <= rival.valid_from < now:
                phone = phone._replace(valid_from=rival.valid_from + 1)
        first = first and not others and name not in self.orders.devices.phones
        certificate, _ = self._sign(phone, key, self.given.phones, first=first)
        self._register.enrol(Phone(name, phone.alias_key, now, certificate))
        self.retiring.replace_the_authoritys(name, phone.alias_key)
        if others:
            self.retiring.settle(name)

    def _for_phone(self, phone: Identity, key: ec.EllipticCurvePublicKey) -> News:
        known = self._check(phone)
        assert known is not None
        phone, held, after = known.identity, known.certificate, self.retiring.after(known.name)
        if self._due_in_s(phone) <= 0 or 0 < phone.after < after:
            phone = phone._replace(after=max(after, phone.after))
            held, phone = self._sign(phone, key, self.given.phones)
            self._register.keep(known._replace(certificate=held))
        # A phone adds up to a tenth, which must not carry it past its certificate's end.
        half_way_s = (phone.expires_at - self._clock()) / 2
        again_s = max(min(self._due_in_s(phone), half_way_s), _SOONEST_VISIT_S)
        lists = self.retiring.lists_of(phone.name)
        return News(self._seeds, self._edition, again_s, self._life_s, held, retired=lists)

    def _for_hub(self, hub: Identity, key: ec.EllipticCurvePublicKey, visit: Visit) -> News:
        if self.retiring.is_revoked(hub):
            raise NotAllowed(f"{hub.name} is revoked")
        # At random, or boxes that started together would all come, and stay away, together.
        turn_s = random.uniform(0, 2 * len(self.orders.hubs.seat_of) / HUB_VISITS_A_SECOND)
        if hub.role == "fog":
            self.retiring.adopt(visit.orphans)
            again_s = max(turn_s, _SOONEST_VISIT_S)
        else:
            again_s = max(len(self.given.hubs) / HUB_VISITS_A_SECOND, _RELAY_VISIT_S)
        news = News(self._seeds, self._edition, min(again_s, self._life_s / 6), self._life_s)
        # A retired box has no warrant. It still gets the news, in case it is listed again.
        if (warrant := self.given.hubs.get(hub.name)) and self._due_in_s(hub) <= 0:
            with parsing(f"the warrant for this key of {hub.name}"):
                warrant.check(self.orders.root, hub)
            news.certificate, _ = self._sign(hub, key, warrant)
        read_to = visit.read_to.get(self._register.id, 0)
        news.retired, reached, has_more = self.retiring.lists_after(read_to)
        if reached != read_to:
            news.read_to = {self._register.id: reached}
        news.read_to |= self.gaps.hear(visit.read_to)
        news.again_s *= not has_more
        news.for_good = self._register.count_retired(FOR_GOOD)
        return news

    def _due_in_s(self, device: Identity) -> float:
        if self.orders.is_void(device) or (
            device.lacks_pseudonym and self.orders.devices.name_secret
        ):
            return 0.0
        return device.expires_at - RENEW_WITH * self._life_s - self._clock()

    def _sign(
        self, device: Identity, key: ec.EllipticCurvePublicKey, warrant: Warrant,
        first: bool = False,
    ) -> tuple[bytes, Identity]:  # fmt: skip
        orders, bits = self.orders, ids.SERVICE_SERIAL_BITS
        first &= device.after <= 1  # a name that has been revoked is not new
        # An authority of 0.7.0 gives no secret, and lists no pseudonyms.
        secret = orders.devices.name_secret or secrets.token_bytes(32)
        pseudonym = ids.pseudonym_of(secret, device.name, self.retiring.after(device.name))
        subject = ids.device_subject(
            device.name, device.role, first, device.after, self.given.generation, pseudonym
        )
        serial = orders.own_mark << bits | secrets.randbits(bits)
        expires_at = min(int(self._clock()) + self._life_s, orders.authority.expires_at)
        if expires_at <= device.valid_from:
            raise NotAllowed("the service's clock is behind this certificate's start; correct it")
        dates = ids.date_of(device.valid_from), ids.date_of(expires_at)
        draft = x509.CertificateBuilder(self._name, subject, key, serial)
        draft = draft.not_valid_before(dates[0]).not_valid_after(dates[1])
        extension = msgspec.structs.replace(warrant, life_s=self._life_s).extension()
        certificate = draft.add_extension(extension, False).sign(orders.key, hashes.SHA256())
        pem = certificate.public_bytes(serialization.Encoding.PEM)
        return pem, device._replace(serial=serial, expires_at=expires_at)
