"""Nodes pass on just the revocations that others lack, keep them, and forget expired ones."""

import random
import shutil
import time

import pytest
from cryptography import x509

from hivewise.links.authority import Authority
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PAYLOAD
from hivewise.pki.bulletin import LIST_ENTRIES, RevocationList
from hivewise.pki.identity import DAY_S, CertificateError
from hivewise.pki.revocations import KnownRevocations
from tests.secure.harness import Device, signed_lists


@pytest.fixture
def box(authority):
    return Device(authority, "box", role="fog")


def knowing(box, pem=None, clock=time.time):
    return KnownRevocations(box.credentials(revoked=pem or box.authority.revocations()), clock)


def tell(giver, taker, hub=True):
    items = giver.missing(taker.digest(), hub)
    for item in items:
        taker.accept(item)
    return items


def enrol(authority, names, **options):
    return [Device(authority, name, **options).credentials().identity.serial for name in names]


def test_one_more_revocation_costs_one_packet_however_long_the_list(authority, box):
    names = [f"d{number}" for number in range(3 * LIST_ENTRIES // 2)]  # a serial and a key each
    serials, behind = enrol(authority, names), knowing(box)
    assert behind.digest() == b""
    assert len(tell(knowing(box, authority.revoke(*names[1:])), behind)) == 3
    ahead = knowing(box, authority.revoke(names[0]))
    assert serials[0] not in behind and tell(behind, ahead) == []
    (item,) = tell(ahead, behind)
    assert len(item) < MAX_PAYLOAD - 50 and all(serial in behind for serial in serials)
    assert tell(ahead, behind) == [] and not behind.accept(item)


def test_a_phone_is_given_only_the_revoked_hubs(authority, box, tmp_path):
    phone = knowing(box)
    serials = [enrol(authority, [role], role=role)[0] for role in ("phone", "relay", "fog")]
    tell(knowing(box, authority.revoke("phone", "relay", "fog")), phone, hub=False)
    assert [serial in phone for serial in serials] == [False, True, True]
    authority.provision("new", tmp_path / "new")
    handed = signed_lists((tmp_path / "new" / "revoked.pem").read_bytes())
    hubs = [each for each, revoked in authority.issued() if revoked and each.role != "phone"]
    marks = {mark for each in hubs for mark in each.marks[:2]}
    assert {serial for each in handed for serial in each.serials} == marks and len(marks) == 4


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", range(3))
def test_two_nodes_come_to_agree_whatever_each_has_missed(authority, box, tmp_path, seed):
    rng, names = random.Random(seed), [f"d{number}" for number in range(50)]
    for name in names:
        Device(authority, name, days=rng.choice([30, 365]), role=rng.choice(["phone", "fog"]))
    restored = Authority(shutil.copytree(authority.folder, tmp_path / "backup"))
    one, other = knowing(box), knowing(box)
    files = [rng.choice([authority, restored]).revoke(*names[at::10]) for at in range(10)]
    items = [each.der for pem in files for each in signed_lists(pem)]
    for node in (one, other):
        for item in rng.sample(items, len(items) // 4):
            node.accept(item)
    known = {s for node in (one, other) for i in items for s in serials_of(i) if s in node}
    for giver, taker in [(one, other), (other, one)] * 2:
        tell(giver, taker)
    assert len(one) == len(other) == len(known) > 20
    assert tell(one, other) == tell(other, one) == []


def serials_of(item):
    return RevocationList.parse(item).serials


def test_only_the_authoritys_own_word_counts(authority, box, tmp_path):
    node, foreign, rng = knowing(box), Authority.create(tmp_path / "foreign"), random.Random(1)
    for signer in (authority, foreign):
        Device(signer, "lost")
    real, alien = (signed_lists(each.revoke("lost"))[0].der for each in (authority, foreign))
    signed = x509.load_der_x509_crl(real)
    places = [
        real.index(part) + at
        for part in (signed.tbs_certlist_bytes, signed.signature)
        for at in range(len(part))
    ]
    altered = [real[:at] + bytes([real[at] ^ 4]) + real[at + 1 :] for at in places]
    assert not any(map(node.accept, [alien, b"", rng.randbytes(300), *altered]))
    assert len(node) == 0 and node.accept(real)
    assert node.missing(b"odd", True) == []


def test_news_ends_the_sessions_and_is_then_announced(network, authority, phone, fog):
    network.link(phone, fog)
    seen = []
    fog.wire.revocations.on_change = lambda: seen.append(fog.inboxes[0].losses)
    item = signed_lists(authority.revoke("phone"))[0].der
    assert [fog.wire.revocations.accept(item) for _ in range(2)] == [True, False]
    fog.wire.reload(fog.wire.credentials)
    assert seen == [1, 1]


def test_the_authoritys_own_lists_go_in_the_file_that_it_is_recovered_from(authority, box, phone):
    known, files = knowing(box), []
    known.on_added, known.on_unsaved = files.append, lambda: files.append(known.save())
    assert known.accept(signed_lists(authority.revoke("phone"))[0].der)
    assert files == [known.save()]


def test_a_revocation_that_was_only_heard_outlasts_a_restart(network, authority, phone, fog):
    fog.wire.revocations.accept(signed_lists(authority.revoke("phone"))[0].der)
    fog = network.restart(fog)
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert (fog.sessions, phone.failed) == ([], [fog.address])


def test_a_revoked_device_is_shown_the_signed_list(network, authority, box, phone):
    others = [f"d{number}" for number in range(LIST_ENTRIES - 1)]
    enrol(authority, others)
    fog = network.add(box.credentials(revoked=authority.revoke("phone", *others)))
    phone.wire.dial(fog.address)
    network.run(1)
    assert "phone is revoked" in network.restart(phone).wire.revocations.warnings()[0]


def test_entries_are_dropped_once_their_certificates_have_expired(authority, box):
    now = time.time()
    (brief,), (long,) = enrol(authority, ["brief"], days=2), enrol(authority, ["long"])
    node = knowing(box, authority.revoke("brief", "long"), lambda: now)
    items, later = node.missing(b"", True), Authority(authority.folder, lambda: now)
    for days, left in [(2.9, {brief, long}), (8, {long}), (365.9, {long}), (403, set())]:
        now = time.time() + days * DAY_S
        node.reload(published := box.credentials(revoked=later.revoke()))
        assert not any(map(node.accept, items))
        assert {serial for serial in (brief, long) if serial in node} == left
        assert left <= published.revoked and len(published.revoked) == len(node) == 2 * len(left)


def test_a_file_cut_between_two_lists_is_refused(authority, box):
    Device(authority, "lost")
    pem = authority.revoke("lost")
    with pytest.raises(CertificateError, match="cut short"):
        box.credentials(revoked=pem[: pem.rindex(b"-----BEGIN")])


@pytest.mark.parametrize("had_both", [False, True])
def test_one_authoritys_list_pardons_nobody_of_the_other(
    network, authority, box, tmp_path, had_both
):
    other = Authority.create(tmp_path / "other")
    lost, good = (network.add(Device(other, n).credentials(authority, other)) for n in ("a", "b"))
    one_list = box.credentials(authority, other, revoked=authority.revocations())
    both = box.credentials(authority, other, revoked=authority.revocations() + other.revoke("a"))
    fog = network.restart(network.add(both if had_both else one_list), one_list)
    for node in (lost, good):
        node.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert [session.name for session in fog.sessions] == ["b"] * had_both
    assert had_both or f"no list from {other.identity.name}" in fog.wire.revocations.warnings()[0]


def test_a_nodes_own_verdict_is_kept_only_until_its_dates_end_or_it_is_revoked(authority, box):
    clock = [time.time()]
    own, identity = knowing(box, clock=lambda: clock[0]), box.credentials().identity
    for now in identity.expires_at + 1, identity.valid_from - 1:
        assert own.admits_own()
        earlier, clock[0] = clock[0], now
        assert not own.admits_own()
        clock[0] = earlier
    assert own.admits_own()
    tell(knowing(box, authority.revoke("box")), own)
    assert not own.admits_own()
