"""An authority and credentials that 0.3.0's commands made, with keys that guard nothing."""

import shutil
from pathlib import Path

import pytest

from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki.authority import Authority
from hivewise.pki.certs import Credentials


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
