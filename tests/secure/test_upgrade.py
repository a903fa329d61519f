"""Authorities and credentials that 0.3.0 and 0.4.0 made, with keys that guard nothing."""

import shutil
from pathlib import Path

import pytest

from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki.authority import Authority
from hivewise.pki.certs import Credentials
from hivewise.pki.known_hubs import KnownHubs


@pytest.fixture
def old(tmp_path):
    return shutil.copytree(Path(__file__).parent / "made_by_0_3_0", tmp_path / "old")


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


@pytest.fixture
def newer(tmp_path):
    """Enrolled in this order: relay, box-a, gone (fog), box-b, phone, lost. Two are revoked."""
    return shutil.copytree(Path(__file__).parent / "made_by_0_4_0", tmp_path / "newer")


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
