"""The authority signs only what it should, and its commands never destroy a file."""

import json
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519

from hivewise.links.authority import Authority
from hivewise.model.aliases import alias
from hivewise.model.citymap import zone_at
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import DAY_S, CertificateError, Fault, read_identities
from hivewise.pki.keys import make_request, new_key
from tests.secure.harness import Device, ca


@pytest.mark.parametrize("name", ["", "a b", "a\n", "a\x1b[0m", "x" * 65, "é" * 33, "\udc80"])
def test_a_bad_name_is_refused(authority, name):
    with pytest.raises(CertificateError, match="name"):
        make_request(new_key(), name)
    with pytest.raises(CertificateError, match="name"):
        authority.enrol(make_request(new_key(), "good"), name=name)


def test_a_name_and_a_key_belong_to_each_other(authority):
    phone = Device(authority, "phone")
    with pytest.raises(CertificateError, match="another key"):
        Device(authority, "phone")
    with pytest.raises(CertificateError, match="enrolled already, as phone"):
        authority.enrol(phone.request, name="other")
    assert len(authority.issued()) == 1


def test_revoking_covers_renewals_and_frees_the_name_but_not_the_key(authority):
    phone = Device(authority, "phone", days=1)
    first, phone.certificate = phone.credentials(), authority.renew("phone")
    second = phone.credentials()
    assert second.expires_at > first.expires_at + 300 * DAY_S
    authority.revoke("phone")
    with pytest.raises(CertificateError, match="revoked"):
        authority.renew("phone")
    with pytest.raises(CertificateError, match="revoked"):
        authority.enrol(phone.request)
    third = Device(authority, "phone").credentials(revoked=authority.revocations())
    faults = [
        third.fault(each.identity, time.time(), third.revoked) for each in (first, second, third)
    ]
    assert faults == [Fault.REVOKED, Fault.REVOKED, None]


def test_revoking_with_a_misspelt_name_revokes_nobody(authority):
    Device(authority, "phone")
    with pytest.raises(CertificateError, match="'phnoe'"):
        authority.revoke("phone", "phnoe")
    assert [revoked for _, revoked in authority.issued()] == [False]


def test_revocations_made_at_once_all_reach_the_list(authority):
    names = [f"d{number}" for number in range(12)]
    with ThreadPoolExecutor(6) as pool:
        devices = list(pool.map(lambda name: Device(Authority(authority.folder), name), names))
        list(pool.map(authority.revoke, names))
    marks = {mark for each in devices for mark in each.credentials().identity.marks[:2]}
    assert devices[0].credentials(revoked=authority.revocations()).revoked == marks


def test_a_role_is_kept_by_renewal_and_can_rise_but_not_fall(authority):
    def role_in(pem):
        return read_identities(pem)[0].role

    device = Device(authority, "box", role="phone")
    assert role_in(device.certificate) == "phone"
    assert role_in(authority.renew("box", role="fog")) == role_in(authority.renew("box")) == "fog"
    with pytest.raises(CertificateError, match="has the role fog"):
        authority.renew("box", role="relay")
    with pytest.raises(CertificateError, match="one of phone, relay, fog"):
        Device(authority, "other", role="hub")


def test_a_name_cannot_pass_for_an_alias(authority):
    with pytest.raises(CertificateError, match="marks an alias"):
        Device(authority, "~5be1c07a9d3f42")


def test_a_lost_ledger_is_reported_and_not_replaced(authority):
    (authority.folder / "issued.db").unlink()
    with pytest.raises(CertificateError, match="ledger"):
        Device(authority, "phone")
    assert not (authority.folder / "issued.db").exists()


def test_an_expired_authority_signs_nothing(authority):
    with pytest.raises(CertificateError, match="authority expired"):
        Device(Authority(authority.folder, lambda: authority.identity.expires_at), "phone")


def test_credentials_that_do_not_belong_together_name_the_cause(authority, tmp_path):
    device, foreign = Device(authority, "phone"), Authority.create(tmp_path / "foreign")
    good = [device.key, device.certificate, authority.certificate, authority.revocations()]
    edwards = ed25519.Ed25519PrivateKey.generate().private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    for part, wrong, cause in [
        (0, new_key(), "for another key"),
        (0, edwards, "P-256"),
        (1, device.request, "cannot read the device's certificate"),
        (2, foreign.certificate, "certificate of phone is not signed by a trusted authority"),
        (3, foreign.revocations(), "list from .* is not signed by a trusted authority"),
        (3, b"", "empty"),
        (3, good[3] + good[3][:100], "cut short"),
    ]:
        with pytest.raises(CertificateError, match=cause):
            Credentials.from_pem(*good[:part], wrong, *good[part + 1 :])


def test_a_missing_revocation_list_is_an_error(authority, tmp_path):
    authority.provision("phone", tmp_path / "phone")
    assert Credentials.load(tmp_path / "phone").name == "phone"
    (tmp_path / "phone" / "revoked.pem").unlink()
    with pytest.raises(CertificateError, match=r"revoked\.pem"):
        Credentials.load(tmp_path / "phone")


@pytest.fixture
def enrolled(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    ca("create ca")
    ca("request phone device")
    ca("enrol ca device/device.csr device")


def test_the_commands_take_a_device_from_enrolment_to_revocation(enrolled):
    for key in ("ca/authority.key", "device/device.key"):
        assert stat.S_IMODE(Path(key).stat().st_mode) == 0o600
    assert "valid" in ca("show device")
    ca("renew ca phone renewed.pem --days 700")
    Path("renewed.pem").replace("device/device.pem")
    assert Credentials.load(Path("device")).expires_at > time.time() + 699 * DAY_S
    ca("revoke ca phone")
    states = [row["state"] for row in json.loads(ca("show ca --json"))]
    assert states == ["valid", "revoked", "revoked"]
    Path("device/revoked.pem").write_bytes(Path("ca/revoked.pem").read_bytes())
    assert "revoked" in ca("show device", status=1)


def test_an_alias_is_resolved_after_renewal_and_revocation_too(enrolled, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(Path.cwd()))
    Path("map.csv").write_text(
        "segment,from_node,to_node,x,y,length_m,free_flow_s\n1,1,2,0,0,90,9\n2,2,3,9000,0,90,9\n"
    )
    name = alias(Credentials.load(Path("device")).identity.alias_key, zone_at(9000, 0))
    ca("renew ca phone renewed.pem")
    assert name == alias(
        read_identities(Path("renewed.pem").read_bytes())[0].alias_key, zone_at(9000, 0)
    )
    ca("revoke ca phone")
    for again in ("phone", "box"):
        Authority(Path("ca")).provision(again, Path(f"new-{again}"))
    assert ca(f"resolve ca {name} box --map map.csv --segment 2") == "phone\nbox\n"
    assert ca(f"resolve ca {name[1:]} --map map.csv") == "phone\n"
    assert "no device" in ca(f"resolve ca {name} --map map.csv --segment 1", status=1)
    assert "not in map.csv" in ca(f"resolve ca {name} --map map.csv --segment 3", status=1)
    assert "gone.csv" in ca(f"resolve ca {name} --map gone.csv", status=1)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("create ca", "never overwritten"),
        ("create device", "never overwritten"),
        ("request other device", "never overwritten"),
        ("enrol ca device/device.csr device", "never overwritten"),
        ("renew ca phone device/device.key", "never overwritten"),
        ("enrol ca device/device.key out", "cannot read the signing request"),
        ("enrol ca missing.csr out", "missing.csr"),
        ("enrol nowhere device/device.csr out", "no usable authority in nowhere"),
        ("renew ca nobody out.pem", "never enrolled"),
        ("revoke ca nobody", "no device was enrolled"),
        ("show nowhere", "nowhere/device.key"),
    ],
)
def test_a_command_that_cannot_work_says_why_and_changes_nothing(enrolled, line, cause):
    def files():
        return {path: path.is_file() and path.read_bytes() for path in Path().rglob("*")}

    before = files()
    assert cause in ca(line, status=1)
    assert files() == before
