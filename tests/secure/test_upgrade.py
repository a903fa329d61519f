"""Authorities and credentials that earlier releases made, with keys that guard nothing."""

import os
import shutil
import sqlite3
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from hivewise.api.enrolment import PROOF, Visit
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.register import Register
from hivewise.links.authority import Authority
from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki.bulletin import Bulletin
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import BACKDATE_S
from hivewise.pki.known_hubs import KnownHubs
from hivewise.pki.ledger import create_ledger
from hivewise.pki.stamps import looks_original, stamp_of
from hivewise.pki.statements import sign
from tests.secure.harness import Device


def moved(release, folder):
    """The authority sees that it is a copy, as any that has been moved does."""
    shutil.copytree(Path(__file__).parent / f"made_by_{release}", folder)
    assert "ca recover" in Authority(folder / "ca").warnings()[0]
    Authority(folder / "ca").recover()
    return folder


def in_place(release, folder):
    """As if that release had made it here and now: only the authority's own dates are new."""
    shutil.copytree(
        Path(__file__).parent / f"made_by_{release}", folder, copy_function=shutil.copyfile
    )
    file = folder / "ca/authority.pem"
    old = x509.load_pem_x509_certificate(file.read_bytes())
    key = load_pem_private_key((folder / "ca/authority.key").read_bytes(), None)
    draft = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, None, None, [*old.extensions]
    )
    draft = draft.not_valid_before(datetime.now(UTC) - timedelta(seconds=BACKDATE_S))
    new = draft.not_valid_after(old.not_valid_after_utc).sign(key, hashes.SHA256())
    file.write_bytes(new.public_bytes(Encoding.PEM))
    assert not any("ca recover" in each for each in Authority(folder / "ca").warnings())
    return folder


@pytest.fixture(params=[in_place, moved])
def old(request, tmp_path):
    return request.param("0_3_0", tmp_path / "old")


def start(network, folder):
    return network.add(Credentials.load(folder))


def test_the_ledger_opens_whole_and_its_certificates_are_phones(old):
    rows = [(each.name, each.role, revoked) for each, revoked in Authority(old / "ca").issued()]
    assert rows == [("box", "phone", False), ("phone", "phone", False), ("lost", "phone", True)]
    phone = Credentials.load(old / "phone")
    assert dict(Authority(old / "ca").alias_keys())[phone.identity.alias_key] == "phone"
    assert not phone.first_of_name


@pytest.mark.parametrize("signed_anew", [False, True])
def test_a_box_given_its_role_admits_old_phones_but_not_revoked_ones(network, old, signed_anew):
    authority = Authority(old / "ca")
    (old / "box/device.pem").write_bytes(authority.renew("box", role="fog"))
    if signed_anew:
        (old / "box/revoked.pem").write_bytes(authority.revoke())
    box, phone, lost = (start(network, old / name) for name in ("box", "phone", "lost"))
    for node in (phone, lost):
        node.wire.dial(box.address)
    network.run(DIAL_TIMEOUT_S)
    assert [(each.name, each.role) for each in box.sessions] == [("phone", "phone")]
    assert phone.sessions[0].role == "fog" and not box.wire.credentials.first_of_name
    assert "lost is revoked" in lost.wire.revocations.warnings()[0]


def test_boxes_of_0_3_0_are_listed_as_they_get_their_role(old):
    authority = Authority(old / "ca")
    assert not authority.hubs().names
    authority.renew("box", role="fog")
    assert authority.hubs().names == {0: "box"}


@pytest.fixture(params=[in_place, moved])
def newer(request, tmp_path):
    """Enrolled in this order: relay, box-a, gone (fog), box-b, phone, lost. Two are revoked."""
    return request.param("0_4_0", tmp_path / "newer")


def test_the_first_list_has_the_unrevoked_boxes_of_0_4_0(newer):
    hubs = KnownHubs(Credentials.load(newer / "box-a"))
    assert "has no list of hubs" in hubs.warnings()[0]
    authority = Authority(newer / "ca")
    (newer / "box-a/revoked.pem").write_bytes(authority.revoke())
    hubs.reload(credentials := Credentials.load(newer / "box-a"))
    assert (hubs.current.names, hubs.current.in_use) == ({0: "box-a", 1: "box-b"}, [0b11])
    assert hubs.warnings() == authority.warnings() == []
    issued = authority.issued()
    revoked = [each for each, revoked in issued if revoked]
    assert len(issued) == 6 and [each.name for each in revoked] == ["gone", "lost"]
    assert credentials.revoked == {mark for each in revoked for mark in each.marks[:2]}
    assert KnownHubs(Credentials.load(newer / "box-b")).accept(hubs.current.signed)


def test_credentials_of_0_4_0_link_as_they_are_unless_revoked(network, newer):
    shutil.copy(newer / "ca/revoked.pem", newer / "box-b")
    box, *callers = (start(network, newer / name) for name in ("box-b", "phone", "lost", "gone"))
    for node in callers:
        node.wire.dial(box.address)
    network.run(DIAL_TIMEOUT_S)
    assert [each.name for each in box.sessions] == ["phone"]


@pytest.mark.parametrize("release", ["0_3_0", "0_4_0", "0_5_0", "0_6_0"])
def test_an_authority_of_each_release_can_hand_its_phones_to_a_service(tmp_path, release):
    folder = moved(release, tmp_path / "made")
    Authority(folder / "ca").delegate(service := tmp_path / "service")

    def visit(name):
        proof = sign(Credentials.load(folder / name).key, PROOF, None)
        return issuer.renew(Visit((folder / name / "device.pem").read_bytes(), proof))

    with closing(Register(service)) as register:
        issuer = Issuer(service, register, ("a:1",), 400 * 365 * 86_400)
        assert visit("phone").certificate
        with pytest.raises(NotAllowed, match="revoked"):
            visit("lost")


@pytest.mark.parametrize("release", ["0_5_0", "0_6_0"])
def test_an_authority_and_credentials_with_a_list_open_whole(network, tmp_path, release):
    folder = moved(release, tmp_path / "made")
    authority = Authority(folder / "ca")
    rows = [(each.name, revoked) for each, revoked in authority.issued()]
    assert rows == [("box-a", False), ("box-b", False), ("phone", False), ("lost", True)]
    assert authority.hubs().number == Credentials.load(folder / "box-b").hubs.number
    assert authority.hubs().names == {0: "box-a", 1: "box-b"} and not authority.warnings()
    (folder / "box-a/revoked.pem").write_bytes(authority.revoke())
    box, *callers = (start(network, folder / name) for name in ("box-a", "phone", "lost"))
    for node in callers:
        node.wire.dial(box.address)
    network.run(DIAL_TIMEOUT_S)
    assert [each.name for each in box.sessions] == ["phone"]


def test_a_ledger_of_0_5_0_in_its_place_is_no_copy_but_its_backup_then_is(tmp_path):
    folder = shutil.copytree(Path(__file__).parent / "made_by_0_5_0/ca", tmp_path / "ca")
    with closing(sqlite3.connect(folder / "issued.db")) as db, db:
        stamp = stamp_of(folder / "revoked.pem")
        db.execute("UPDATE state SET value = ? WHERE key = 'stamp'", (stamp,))
    before = (folder / "issued.db").read_bytes()
    Device(Authority(folder), "later", role="phone")
    assert Authority(folder).warnings() == []
    (folder / "issued.db").write_bytes(before)
    assert "ca recover" in Authority(folder).warnings()[0]


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy])
def test_the_backup_from_before_the_upgrade_replaces_no_list(newer, tmp_path, copy):
    in_use = Authority(newer / "ca").list_hubs(["box-c"])
    made = Path(__file__).parent / "made_by_0_4_0/ca"
    restored = Authority(shutil.copytree(made, tmp_path / "restored", copy_function=copy))
    signed = Bulletin.read(restored.revoke("phone"), restored.roots)
    assert "ca recover" in restored.warnings()[0] and signed.hubs.number < in_use.number
    restored.recover(Bulletin.read(Authority(newer / "ca").revocations(), restored.roots))
    assert restored.hubs().names == in_use.names


def test_a_ledger_of_the_first_format_in_its_place_is_no_copy(tmp_path):
    authority = Authority.create(tmp_path / "ca")
    for file in [authority.folder / "issued.db", *authority.folder.glob("stamp-*")]:
        file.unlink()
    create_ledger(authority.folder)
    created_at = (authority.folder / "authority.pem").stat().st_ctime
    files = authority.folder / "issued.db", authority.folder / "authority.pem"
    assert looks_original(*files, created_at) and not looks_original(*files, created_at - 10)
    os.utime(files[0], (created_at - 10, created_at - 10))
    assert not looks_original(*files, created_at)


def test_boxes_of_0_3_0_make_one_first_list_until_it_is_published(old):
    authority = Authority(old / "ca")
    Device(authority, "third", role="phone")
    authority.revoke()
    for name in ("box", "phone", "third"):
        authority.renew(name, role="fog")
    assert Bulletin.read(authority.revoke(), authority.roots).hubs.in_use == [0b111]
    Device(authority, "fourth", role="fog")
    assert authority.hubs().in_use == [0b111, 0b1111]
