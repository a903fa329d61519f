"""Whom the enrolment service signs, and what nodes make of its key."""

import shutil
import time
from contextlib import closing
from dataclasses import replace

import jwt
import pytest
from cryptography import x509

from hivewise.api.enrolment import PROOF, Application, Visit
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.register import Register
from hivewise.enrolment.tokens import AUDIENCE, load_secret
from hivewise.links.authority import Authority
from hivewise.node.config import MAX_DEPOSIT_S
from hivewise.node.keys import key_id
from hivewise.pki.bulletin import verify_hubs
from hivewise.pki.certs import Credentials
from hivewise.pki.edition import Edition, sign_edition, verify_edition
from hivewise.pki.hublist import Contents
from hivewise.pki.identity import CertificateError, Fault, key_mark, load_key, public_bytes
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.revocations import KnownRevocations
from hivewise.pki.statements import sign
from tests.secure.harness import Device, Network


class Office:
    def __init__(self, root):
        self.authority, self.folder = Authority.create(root / "ca"), root / "service"
        self.box = Device(self.authority, "b" * 64, role="fog")
        self.authority.delegate(self.folder)
        self.register, self.ahead_s = Register(self.folder), 0
        self.update()

    def update(self):
        self.authority.write_delegation()
        (self.folder / "delegation").write_bytes(
            (self.authority.folder / "delegation").read_bytes()
        )
        self.issuer = Issuer(
            self.folder, self.register, ("a:1",), 600, lambda: time.time() + self.ahead_s
        )

    def enrol(self, own, secret=None, **changes):
        now, public = int(time.time()), public_bytes(load_key(own).public_key())
        claims = {"aud": AUDIENCE, "sub": "van", "key": key_id(public), "iat": now}
        secret = secret or (self.folder / "token.secret").read_bytes()
        token = jwt.encode(claims | {"exp": now + 600} | changes, load_secret(secret))
        return self.issuer.enrol(Application(token, make_request(own, "new")))

    def renew(self, key, certificate):
        return self.issuer.renew(Visit(certificate, sign(load_key(key), PROOF, None)))

    def credentials(self, key, certificate):
        root = self.authority
        return Credentials.from_pem(key, certificate, root.certificate, root.revocations())

    def known_to_the_box(self):
        own = self.box.key, self.box.certificate
        known = KnownRevocations(self.credentials(*own), time.time)
        assert all(map(known.accept, self.renew(*own).retired))
        return known


@pytest.fixture
def office(tmp_path):
    office = Office(tmp_path)
    yield office
    office.register.close()


def test_a_phone_and_a_renewed_box_with_the_longest_names_link(office):
    key, box, network = new_key(), office.box, Network()
    phone = office.credentials(key, office.enrol(key, sub="p" * 64, first=True).certificate)
    office.ahead_s = 366 * 86_400
    hub = office.credentials(box.key, office.renew(box.key, box.certificate).certificate)
    to_hub, to_phone = network.link(network.add(phone), network.add(hub))
    assert (to_hub.role, to_phone.role, to_phone.name) == ("fog", "phone", "p" * 64)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"exp": 1}, "expired"),
        ({"secret": b"x" * 64}, "not valid"),
        ({"aud": "hivewise-ask"}, "not valid"),
        ({"key": "0" * 64}, "another key"),
        ({"role": "fog"}, "only phones"),
        ({"role": "relay"}, "only phones"),
        ({"exp": 2**40}, "at most"),
        ({"sub": "b" * 64}, "name of a box"),
    ],
)
def test_a_bad_token_is_refused(office, changes, cause):
    with pytest.raises(NotAllowed, match=cause):
        office.enrol(new_key(), **changes)
    assert not office.register.after(0)


def test_a_retry_gets_the_same_certificate(office):
    key = new_key()
    assert office.enrol(key).certificate == office.enrol(key).certificate


@pytest.mark.parametrize("cause", ["revoked", "replaced"])
def test_a_revoked_or_replaced_key_is_not_renewed_and_hubs_learn_its_mark(office, cause):
    key = new_key()
    certificate = office.enrol(key).certificate
    if cause == "revoked":
        office.authority.revoke("van")
        office.update()
        office.issuer.retiring.follow_orders()
        office.issuer.retiring.saved()
    else:
        office.enrol(new_key())
    with pytest.raises(NotAllowed, match=cause):
        office.renew(key, certificate)
    phone, known = office.credentials(key, certificate).identity, office.known_to_the_box()
    assert known.fault(phone) is Fault.REVOKED and key_mark(phone.alias_key) in known.marks()


def test_a_revoked_box_is_not_renewed(office):
    office.authority.revoke("b" * 64)
    office.update()
    with pytest.raises(NotAllowed, match="revoked"):
        office.renew(office.box.key, office.box.certificate)


def test_its_key_makes_no_hub_edition_or_list_and_shuts_out_no_box(office):
    issuer, key, roots = office.issuer, new_key(), office.authority.roots
    box = office.box.credentials().identity
    for warrant in (issuer.given.phones, issuer.given.hubs[box.name]):
        false_hub, _ = issuer._sign(box, load_key(key).public_key(), warrant)
        with pytest.raises(CertificateError, match="not signed by a trusted"):
            office.credentials(key, false_hub)
    assert verify_edition(roots, sign_edition(issuer.orders.key, Edition(1, None, None))) is None
    assert verify_hubs(roots, issuer.orders.signer.hubs(Contents(2**40))) is None
    known, entries = office.known_to_the_box(), [(mark, time.time()) for mark in box.marks]
    assert not known.accept(*issuer.orders.signer.series(True, box.expires_at, entries))
    assert known.accept(*issuer.orders.signer.series(False, box.expires_at, entries))
    assert known.fault(box) is None


def test_a_false_hub_that_its_key_signed_gets_no_link(office):
    box, key, network = office.box.credentials(), load_key(new_key()), Network()
    warrant = office.issuer.given.hubs[box.name]
    pem, identity = office.issuer._sign(box.identity, key.public_key(), warrant)
    certificate = x509.load_pem_x509_certificate(pem)
    false = network.add(replace(box, key=key, certificate=certificate, identity=identity))
    true = network.add(box)
    for dialler, answerer in ((false, true), (true, false)):
        dialler.wire.dial(answerer.address)
        network.run(5)
    assert (true.sessions, true.wire.counters["untrusted"]) == ([], 2)


def test_an_unsigned_token_is_refused(office):
    token = jwt.encode({"aud": AUDIENCE, "sub": "van"}, None, "none")
    with pytest.raises(NotAllowed, match=r"not valid: .*alg"):
        office.issuer.enrol(Application(token, make_request(new_key(), "new")))


def test_a_certificate_is_renewed_only_for_its_keys_holder_and_its_authority(office, tmp_path):
    with pytest.raises(NotAllowed, match="not signed by the certificate's key"):
        office.renew(new_key(), office.box.certificate)
    stranger = Device(Authority.create(tmp_path / "other"), "van", role="phone")
    with pytest.raises(CertificateError, match="the certificate"):
        office.renew(stranger.key, stranger.certificate)


def test_a_new_token_brings_no_revoked_key_back(office):
    office.enrol(key := new_key())
    office.authority.revoke("van")
    office.update()
    office.ahead_s = 30
    with pytest.raises(NotAllowed, match="revoked"):
        office.enrol(key, iat=time.time() + 30)
    assert office.enrol(new_key(), iat=time.time() + 30).certificate


def test_a_retired_box_is_not_renewed(office):
    Device(office.authority, "other", role="fog")
    office.authority.retire("b" * 64)
    office.update()
    office.ahead_s = 366 * 86_400
    assert not office.renew(office.box.key, office.box.certificate).certificate


def test_a_phone_that_the_authority_enrolled_is_taken_over(office):
    van = Device(office.authority, "van", role="phone", days=1)
    office.ahead_s = 86_300
    renewed = office.renew(van.key, van.certificate).certificate
    phone = office.credentials(van.key, renewed).identity
    assert phone.service and office.known_to_the_box().fault(phone) is None
    office.authority.revoke("van")
    assert office.known_to_the_box().fault(phone) is Fault.REVOKED


def test_a_replaced_key_is_retired_while_its_deposits_may_outlast_its_certificate(office):
    old = office.credentials(key := new_key(), office.enrol(key).certificate).identity
    office.ahead_s = MAX_DEPOSIT_S
    office.enrol(new_key())
    assert key_mark(old.alias_key) in office.known_to_the_box().marks()


def test_a_copy_of_the_folder_is_read_as_a_register_of_its_own(office, tmp_path):
    with closing(Register(shutil.copytree(office.folder, tmp_path / "copy"))) as copy:
        assert copy.id != office.register.id


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("outage", [range(0), range(195, 570)])
def test_a_link_outlasts_the_certificate_that_the_hub_showed(office, outage):
    """The phone's certificate is the authority's, so no renewal of its own makes it rekey."""
    box, network, start = office.box, Network(), 364 * 86_400 + 86_000
    phone = Device(office.authority, "van", role="phone", days=999)
    office.ahead_s, certificate = start, box.certificate
    dialler, hub = network.add(phone.credentials()), network.add(box.credentials())
    dialler.unix_s = hub.unix_s = time.time() + start
    network.link(dialler, hub)
    for second in range(1800):
        office.ahead_s = start + second
        dialler.unix_s = hub.unix_s = time.time() + office.ahead_s
        if second not in outage and (news := office.renew(box.key, certificate)).certificate:
            hub.wire.reload(office.credentials(box.key, certificate := news.certificate))
        network.run(1)
    assert (dialler.inboxes[0].losses, hub.inboxes[0].losses) == (0, 0)
    assert dialler.wire.counters["rekeyed"] < 20


def test_an_authority_with_a_service_allows_for_phones_that_it_never_saw(office):
    Device(office.authority, "other", role="fog")
    seats = office.authority.retire("other").contents.seats
    assert [seat.name for seat in seats if seat and seat.removed] == ["other"]
    assert not Device(office.authority, "van", role="phone").credentials().first_of_name
