"""No restore, wrong clock or damaged file undoes a revocation, or drops a box from the list."""

import filecmp
import shutil
import time
from pathlib import Path

import pytest

from hivewise.links.authority import Authority
from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki import ledger
from hivewise.pki.bulletin import Bulletin
from hivewise.pki.identity import DAY_S, CertificateError, Fault
from hivewise.pki.revocations import KnownRevocations
from tests.secure.harness import Device, blocks_of, boxes, ca

YEARS_S = 10 * 365 * DAY_S


@pytest.fixture
def box(authority):
    return boxes(authority, "box")[0]


def backup(authority):
    return Authority(shutil.copytree(authority.folder, authority.folder.with_name("backup")))


def bulletin(authority):
    return Bulletin.read(authority.revocations(), authority.roots)


def identity(device):
    return device.credentials().identity


def knowing(box, pem, clock=time.time, saved=b""):
    return KnownRevocations(box.credentials(revoked=pem), clock, saved)


def test_a_restored_authority_changes_no_list_until_it_has_taken_up_the_newest(authority, box):
    Device(authority, "phone", role="phone")
    restored = backup(authority)
    boxes(Authority(authority.folder, lambda: time.time() + YEARS_S), "second third")
    authority.retire("box")
    for change in (lambda: boxes(restored, "fourth"), lambda: restored.retire("box")):
        with pytest.raises(CertificateError, match="ca recover"):
            change()
    restored.revoke()
    assert "ca recover" in restored.warnings()[0]
    restored.recover(bulletin(restored), bulletin(authority))
    boxes(restored, "fourth")
    assert restored.hubs().names == {1: "second", 2: "third", 3: "fourth"}
    assert restored.hubs().number > authority.hubs().number


def test_an_older_list_from_a_box_undoes_nothing(authority, box):
    old = bulletin(authority)
    boxes(authority, "second")
    authority.retire("box", switched_off=True)
    authority.recover(old)
    assert authority.hubs().names == {1: "second"}


def test_a_rollback_that_went_unnoticed_is_mended_from_a_box(authority, box):
    rolled_back = Authority(backup(authority).folder, lambda: time.time() + 3600)
    rolled_back.recover()
    boxes(authority, "second")
    boxes(rolled_back, "third")
    forked = rolled_back.hubs().number
    rolled_back.recover(bulletin(authority))
    assert rolled_back.hubs().names == {0: "box", 1: "second", 2: "third"}
    assert rolled_back.hubs().number > forked


def test_a_box_revoked_before_the_recovery_is_retired_by_it(authority, box):
    boxes(authority, "stolen")
    restored = backup(authority)
    restored.revoke("stolen")
    restored.recover(bulletin(authority))
    assert restored.hubs().names == {0: "box"}


def test_a_restored_ledger_alone_is_noticed(authority, box):
    copy = backup(authority)
    boxes(authority, "second")
    shutil.copy(copy.folder / "issued.db", authority.folder)
    assert "ca recover" in authority.warnings()[0]


def test_a_crash_before_the_file_is_written_is_mended_by_the_next_command(
    authority, box, monkeypatch
):
    with monkeypatch.context() as full, pytest.raises(ZeroDivisionError):
        full.setattr(ledger, "write_over", lambda *_: 1 / 0)
        authority.list_hubs(["second"])
    assert authority.warnings() == [] and "second" in bulletin(authority).hubs.seat_of


def test_a_key_that_was_revoked_since_the_backup_gets_no_link_again(authority, box):
    old = Device(authority, "old", role="phone")
    restored = backup(authority)
    new = Device(authority, "new", role="phone")
    hub = knowing(box, authority.revoke("old", "new"))
    with pytest.raises(CertificateError, match="whether old has been revoked"):
        restored.renew("old")
    new.certificate = restored.enrol(new.request)
    assert hub.fault(identity(new)) is Fault.REVOKED and not new.credentials().first_of_name
    restored.recover(bulletin(authority))
    for name in ("old", "new"):
        with pytest.raises(CertificateError, match="revoked"):
            restored.renew(name)
    fresh_hub = knowing(box, restored.revocations())
    assert all(fresh_hub.fault(identity(each)) is Fault.REVOKED for each in (old, new))


@pytest.mark.parametrize("way", ["--key request", "--key certificate", "--ban lost", "enrol again"])
def test_a_device_that_the_ledger_has_lost_can_be_revoked(
    network, authority, box, monkeypatch, way
):
    monkeypatch.chdir(authority.folder.parent)
    restored = backup(authority)
    lost = Device(authority, "lost", role="phone", days=7000)
    Path("request").write_bytes(lost.request)
    Path("certificate").write_bytes(lost.certificate)
    assert "--key" in ca("revoke backup lost", status=1)
    if way == "enrol again":
        restored.enrol(lost.request, days=1)
        way = "lost"
    ca(f"revoke backup {way}")
    fog = network.add(box.credentials(revoked=restored.revocations()))
    phone = network.add(lost.credentials())
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert not fog.sessions and "lost is revoked" in phone.wire.revocations.warnings()[0]
    assert fog.wire.revocations.fault(identity(box)) is None
    years_on = Authority(restored.folder, lambda: time.time() + YEARS_S).revoke()
    assert not box.credentials(revoked=years_on).revoked.isdisjoint(identity(lost).marks)
    with pytest.raises(CertificateError, match=r"revoked|banned"):
        restored.enrol(lost.request)


def test_a_new_key_under_a_revoked_name_is_not_barred(authority, box):
    stolen = identity(Device(authority, "van"))
    hub = knowing(box, authority.revoke("van"))
    assert (hub.fault(stolen), hub.fault(identity(Device(authority, "van")))) == (
        Fault.REVOKED,
        None,
    )
    assert not any(stolen.alias_key in item for item in hub.missing(b"", hub=True))


@pytest.mark.parametrize("wrong", ["hub", "authority", "both", "authority, for a new hub"])
def test_a_clock_that_was_far_ahead_readmits_nobody(authority, box, wrong):
    stolen, honest = (identity(Device(authority, name)) for name in ("stolen", "honest"))
    right = authority.revoke("stolen")
    ahead = Authority(authority.folder, lambda: time.time() + YEARS_S).revoke()
    offset_s = YEARS_S * (wrong in ("hub", "both"))
    hub = knowing(box, ahead if "new" in wrong else right, lambda: time.time() + offset_s)
    hub.reload(loaded := box.credentials(revoked=right if wrong == "hub" else ahead))
    offset_s = 0
    for node in (hub, KnownRevocations(loaded, time.time, hub.save())):
        assert node.fault(stolen) is not None
        shut = wrong not in ("hub", "authority")
        assert (
            (node.fault(honest) is not None) == any("clock" in w for w in node.warnings()) == shut
        )
        node.reload(box.credentials(revoked=authority.revoke()))
        assert (node.fault(stolen), node.fault(honest)) == (Fault.REVOKED, None)


def test_a_clock_set_back_readmits_no_device_whose_entry_has_lapsed(authority, box):
    stolen = identity(Device(authority, "stolen", days=2))
    authority.revoke("stolen")
    offset_s = 30 * DAY_S
    clock = lambda: time.time() + offset_s  # noqa: E731
    hub = knowing(box, Authority(authority.folder, clock).revoke(), clock)
    offset_s = 0
    assert len(hub) == 0 and hub.fault(stolen) is not None


def test_a_file_that_lacks_any_part_is_refused(authority, box):
    names = [f"d{number}" for number in range(25)]
    for name in names:
        Device(authority, name, role="phone")
    boxes(authority, "second")
    blocks = blocks_of(authority.revoke("second", *names))
    assert len(blocks) == 6 and box.credentials(revoked=b"".join(blocks).replace(b"\n", b"\r\n"))
    for start in range(6):
        for end in range(start + 1, 7):
            with pytest.raises(CertificateError, match=r"part missing|cut short"):
                box.credentials(revoked=b"".join(blocks[:start] + blocks[end:]))


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("recover ca", "either"),
        ("recover ca ca", "no data folder"),
        ("recover ca phones.pem", "a phone's"),
        ("revoke ca", "name a device"),
    ],
)
def test_a_command_that_lacks_what_it_needs_says_so(authority, box, monkeypatch, line, cause):
    monkeypatch.chdir(authority.folder.parent)
    Path("phones.pem").write_bytes(authority.revocations("phone"))
    assert cause in ca(line, status=1)


def rekey(authority, name, role):
    authority.revoke(name, keep_seat=True)
    return Device(authority, name, role=role)


@pytest.mark.parametrize("recovered", [False, True])
def test_revoking_a_name_shuts_out_a_key_that_it_got_since_the_backup(
    network, authority, box, recovered
):
    Device(authority, "van", role="phone")
    restored = backup(authority)
    van = rekey(authority, "van", "phone")
    if recovered:
        restored.recover(bulletin(authority))
    fog, phone = (
        network.add(box.credentials(revoked=authority.revocations())),
        network.add(van.credentials()),
    )
    network.link(phone, fog)
    for item in knowing(box, restored.revoke("van")).missing(b"", hub=True):
        fog.wire.revocations.accept(item)
    assert fog.inboxes[0].losses == 1
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert len(fog.sessions) == 1 and "van is revoked" in phone.wire.revocations.warnings()[0]
    assert network.restart(fog).wire.revocations.fault(identity(van)) is Fault.REVOKED


def test_a_name_that_a_copy_has_revoked_can_be_enrolled_at_once_and_revoked_again(authority, box):
    restored = backup(authority)
    gone = [Device(authority, "van", role="phone")]
    restored = Authority(restored.folder, lambda at=time.time(): at)  # noqa: B008
    for _ in range(3):
        van = Device(restored, "van", role="phone")
        assert knowing(box, restored.revocations()).fault(identity(van)) is None
        gone.append(van)
        hub = knowing(box, restored.revoke("van"))
        assert {hub.fault(identity(each)) for each in gone} == {Fault.REVOKED}
    assert hub.fault(identity(box)) is None


def test_a_ledger_renews_no_key_that_another_copy_revoked_by_its_name(authority, box):
    Device(authority, "van", role="phone")
    restored = backup(authority)
    rekey(authority, "van", "phone")
    restored.revoke("van")
    authority.recover(bulletin(restored))
    with pytest.raises(CertificateError, match="revoked"):
        authority.renew("van")


def test_a_box_with_a_new_key_keeps_its_seat_until_that_key_is_revoked(authority, box):
    boxes(authority, "second")
    restored = backup(authority)
    second = rekey(authority, "second", "fog")
    restored.recover(bulletin(authority))
    assert restored.hubs().names == {0: "box", 1: "second"}
    restored.revoke(keys=[second.request])
    assert restored.hubs().names == {0: "box"}


@pytest.mark.parametrize("role", ["phone", "relay"])
def test_a_role_that_was_raised_since_the_backup_is_not_lowered(authority, box, role, monkeypatch):
    Device(authority, "van", role=role)
    restored = backup(authority)
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("hivewise.pki.ledger.Ledger._may_have_deposits", lambda *_: False)
        authority.renew("van", role="fog")
    restored.recover(bulletin(authority))
    with pytest.raises(CertificateError, match="--role"):
        restored.renew("van")
    restored.renew("van", role="fog")
    assert restored.hubs().names == {0: "box", 1: "van"}


@pytest.mark.parametrize("delete", [False, True])
def test_a_restore_of_only_the_files_that_differ_is_noticed(authority, box, delete):
    copy = backup(authority).folder
    Device(authority, "van", role="phone")
    for file in authority.folder.iterdir():
        if delete and not (copy / file.name).exists():
            file.unlink()
    for file in copy.iterdir():
        there = authority.folder / file.name
        if not there.exists() or not filecmp.cmp(file, there, shallow=False):
            shutil.copy2(file, there)
    assert "ca recover" in authority.warnings()[0]


@pytest.mark.parametrize("step", ["new_stamp", "remove_stamp", "write_over"])
def test_a_command_that_is_killed_leaves_no_copy(authority, box, monkeypatch, step):
    Device(authority, "van", role="phone")
    real = getattr(ledger, step)
    with monkeypatch.context() as killed, pytest.raises(ZeroDivisionError):
        killed.setattr(ledger, step, lambda *given, **named: (real(*given, **named), 1 / 0))
        authority.revoke("van")
    assert authority.warnings() == []
    authority.renew("box")
    assert len(list(authority.folder.glob("stamp-*"))) == 1


def test_a_revocation_that_hubs_have_forgotten_is_not_undone(authority, box):
    van, _ = (Device(authority, name, role="phone", days=10) for name in ("van", "bus"))
    later = lambda: time.time() + 30 * DAY_S  # noqa: E731
    restored = Authority(backup(authority).folder, later)
    authority.revoke("van")
    Authority(authority.folder, later).revoke()
    restored.recover(bulletin(authority))
    for sign in (lambda: restored.renew("van"), lambda: restored.enrol(van.request)):
        with pytest.raises(CertificateError, match="may have been revoked"):
            sign()
    restored.renew("bus", not_revoked=True)
    restored.renew("bus")
    restored.renew("box")


def test_phones_hear_of_a_revoked_device_that_may_have_become_a_relay(authority, box):
    van = Device(authority, "van", role="phone")
    restored = backup(authority)
    van.certificate = authority.renew("van", role="relay")
    restored.recover(bulletin(authority))
    new = Device(restored, "new", role="phone")
    restored.revoke("van", "new")
    phone = knowing(box, restored.revocations("phone"))
    assert (phone.fault(identity(van)), phone.fault(identity(new))) == (Fault.REVOKED, None)


def test_relays_that_were_listed_since_the_backup_are_known_as_relays(authority):
    Device(authority, "r1")
    restored = backup(authority)
    Device(authority, "r2")
    restored.recover(bulletin(authority))
    Device(restored, "r3")
    assert list(restored.hubs().seat_of) == ["r1", "r2", "r3"]
    boxes(restored, "box")
    assert list(restored.hubs().seat_of) == ["box"]


def test_a_relay_that_became_a_box_since_the_backup_is_not_retired_by_the_next(authority):
    Device(authority, "depot")
    restored = backup(authority)
    authority.renew("depot", role="fog")
    restored.recover(bulletin(authority))
    boxes(restored, "box")
    assert list(restored.hubs().seat_of) == ["depot", "box"]


def test_a_lost_box_that_is_revoked_by_its_key_is_retired_by_the_recovery(authority, box):
    restored = backup(authority)
    restored.revoke(keys=[boxes(authority, "lost")[0].request])
    restored.recover(bulletin(authority))
    assert restored.hubs().names == {0: "box"}
