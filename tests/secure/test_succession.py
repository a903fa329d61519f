"""Replacing the authority readmits nobody."""

import shutil
import time

import pytest

from hivewise.links.authority import Authority
from hivewise.node.runtime import kept
from hivewise.pki.bulletin import Bulletin
from hivewise.pki.identity import DAY_S, CertificateError, Fault
from hivewise.pki.ledger import Ledger
from hivewise.pki.revocations import KnownRevocations
from hivewise.pki.seating import Seating
from tests.secure.harness import Device, boxes


def replace(authority):
    return Authority.create(authority.folder.with_name("next"), replaces=authority)


def fault(hub, revoked, device):
    known = KnownRevocations(hub.credentials(revoked=revoked), time.time)
    return known.fault(device.credentials().identity)


def move(device, successor, role):
    device.authority, device.certificate = successor, successor.enrol(device.request, role=role)


@pytest.mark.parametrize("way", ["name", "ban", "key"])
def test_what_is_revoked_meanwhile_stays_out(authority, way):
    hub, stolen = boxes(authority, "hub stolen")
    van = Device(authority, "van", role="phone")
    successor = replace(authority)
    for device, role in [(hub, "fog"), (stolen, "fog"), (van, "phone")]:
        move(device, successor, role)
    if way == "key":
        authority.revoke(keys=[van.request, stolen.certificate])
    else:
        authority.revoke("van", "stolen", ban=way == "ban")
    for device in (van, stolen):
        assert fault(hub, successor.revocations(), device) is Fault.REVOKED
    assert fault(hub, successor.revocations(), hub) is None
    assert successor.hubs().names == {0: "hub"}


def test_a_name_with_a_new_key_under_the_successor_is_revoked_by_both(authority):
    (hub,) = boxes(authority, "hub")
    Device(authority, "van", role="phone")
    successor = replace(authority)
    van = Device(successor, "van", role="phone")
    marks = set(van.credentials().identity.marks)
    assert marks & hub.credentials(revoked=authority.revoke("van")).revoked
    move(hub, successor, "fog")
    assert fault(hub, successor.revocations(), van) is Fault.REVOKED


def test_the_successor_signs_no_revoked_key_or_banned_name(authority):
    (hub,) = boxes(authority, "hub")
    early, late = (Device(authority, name, role="phone") for name in ("early", "late"))
    authority.revoke("early", ban=True)
    successor = replace(authority)
    authority.revoke("late")
    for device in (early, late):
        with pytest.raises(CertificateError, match="revoked"):
            successor.enrol(device.request, name="other")
    with pytest.raises(CertificateError, match="banned"):
        Device(successor, "early")
    Device(successor, "late")
    move(hub, successor, "fog")
    told = hub.credentials(revoked=successor.revocations()).revoked
    assert len(told) == 1 and told <= set(late.credentials().identity.marks), "none from before"


def test_a_successor_that_is_gone_must_be_given_up_in_so_many_words(authority):
    Device(authority, "van")
    shutil.rmtree(replace(authority).folder)
    with pytest.raises(CertificateError, match="--no-successor"):
        authority.revoke("van")
    authority.revoke("van", no_successor=True)
    assert [revoked for _, revoked in authority.issued()] == [True]


def test_a_backend_does_not_go_on_signing_with_the_old_key(authority):
    successor = replace(authority)
    authority.folder.rename(authority.folder.with_name("retired"))
    successor.folder.rename(authority.folder)
    with pytest.raises(CertificateError, match="no longer holds"):
        Device(authority, "van")


def test_the_list_does_not_fall_back_at_the_last_step(authority):
    boxes(authority, "a b c")
    Device(authority, "van", role="phone")
    authority.retire("c")
    successor = replace(authority)
    later = Authority(authority.folder, lambda: time.time() + 40 * 86_400)
    for change in (later.revoke, lambda: later.retire("b")):
        before = later.hubs().number
        change()
        assert successor.hubs().number >= later.hubs().number > before
        assert successor.hubs().names == {0: "a", 1: "b"}


def both_trusted(hub, authority, successor, first_list, clock=time.time, role="fog"):
    """Until the last step, a hub holds only the successor's first list."""
    revoked = authority.revocations(role) + first_list
    return KnownRevocations(hub.credentials(authority, successor, revoked=revoked), clock)


@pytest.mark.parametrize("role", ["phone", "relay"])
def test_a_device_stays_out_once_its_old_certificate_has_ended(authority, role):
    (hub,) = boxes(authority, "hub")
    van = Device(authority, "van", role="phone", days=1)
    successor = replace(authority)
    first_list = successor.revocations()
    move(van, successor, role)
    later = Authority(authority.folder, lambda: time.time() + 40 * DAY_S)
    later.revoke("van")
    known = both_trusted(hub, later, successor, first_list, lambda: time.time() + 40 * DAY_S)
    assert known.fault(van.credentials().identity) is Fault.REVOKED
    for_phones = hub.credentials(revoked=later.revocations("phone")).revoked
    assert bool(for_phones & set(van.credentials().identity.marks)) == (role == "relay")


def restore(authority, backup):
    shutil.rmtree(authority.folder)
    return Authority(shutil.copytree(backup, authority.folder))


@pytest.mark.parametrize("new_key", [False, True])
def test_a_restored_successor_revokes_what_it_has_forgotten_signing(authority, tmp_path, new_key):
    (hub,) = boxes(authority, "hub")
    van = Device(authority, "van", role="phone")
    successor = replace(authority)
    first_list = successor.revocations()
    move(hub, successor, "fog")
    backup = shutil.copytree(successor.folder, tmp_path / "backup")
    if new_key:
        van = Device(successor, "van", role="phone")
    else:
        move(van, successor, "phone")
    successor = restore(successor, backup)
    authority.revoke("van")
    known = both_trusted(hub, authority, successor, first_list)
    assert known.fault(van.credentials().identity) is Fault.REVOKED
    assert fault(hub, successor.revocations(), van) is Fault.REVOKED


async def test_a_backup_from_before_the_successor_learns_of_it_from_a_hub(authority, tmp_path):
    (hub,) = boxes(authority, "hub")
    Device(authority, "van", role="phone")
    backup = shutil.copytree(authority.folder, tmp_path / "backup")
    successor = replace(authority)
    known = both_trusted(hub, authority, successor, successor.revocations())
    hubs = authority.hubs()
    for name, content in ("hubs", lambda: hubs.signed), ("revocations", known.save):
        file = kept.KeptFile(tmp_path / name)
        file.save(content)
        await file.close()
    authority = restore(authority, backup)
    authority.recover(kept.read_bulletin(tmp_path, authority.roots))
    with pytest.raises(CertificateError, match=f"{successor.identity.name} is replacing"):
        authority.revoke("van")
    authority.revoke("van", no_successor=True)


@pytest.mark.parametrize("way", ["signed", "signed again", "banned"])
@pytest.mark.parametrize("role", ["fog", "phone"])
def test_no_restore_of_the_successor_readmits_a_device_at_the_last_step(
    authority, tmp_path, way, role
):
    hub, stolen = boxes(authority, "hub stolen")
    successor = replace(authority)
    move(hub, successor, "fog")
    known = both_trusted(hub, authority, successor, successor.revocations())
    backup = shutil.copytree(successor.folder, tmp_path / "backup")
    if way == "signed":
        move(stolen, successor, "fog")
    authority.revoke("stolen", ban=way == "banned")
    known.reload(hub.credentials(authority, successor, revoked=authority.revocations(role)))
    successor = restore(successor, backup)
    if way == "banned":
        stolen = Device(successor, "stolen", role="fog")
    elif way == "signed again":
        move(stolen, successor, "fog")
    known.reload(hub.credentials(revoked=successor.revocations()))
    assert known.fault(stolen.credentials().identity) is Fault.REVOKED
    assert known.fault(hub.credentials().identity) is None


def test_a_node_that_does_not_trust_the_successor_yet_reads_the_old_authority_s_file(authority):
    hub, stolen = boxes(authority, "hub stolen")
    replace(authority)
    assert fault(hub, authority.revoke("stolen"), stolen) is Fault.REVOKED


def test_a_hub_keeps_no_list_of_an_authority_that_it_has_dropped(authority):
    (hub,) = boxes(authority, "hub")
    successor = replace(authority)
    move(hub, successor, "fog")
    known = both_trusted(hub, authority, successor, successor.revocations())
    known.reload(last := hub.credentials(revoked=successor.revocations()))
    assert known.save() == KnownRevocations(last, time.time).save()


@pytest.mark.parametrize("role", ["fog", "phone"])
@pytest.mark.parametrize("names", [(), ("van",)])
def test_the_old_authority_s_file_alone_serves_a_wiped_node_that_trusts_both(
    authority, names, role
):
    hub, other = boxes(authority, "hub other")
    Device(authority, "van", role="phone")
    successor = replace(authority)
    move(other, successor, "fog")
    authority.revoke(*names)
    known = both_trusted(hub, authority, successor, b"", role=role)
    assert known.fault(other.credentials().identity) is None and not known.warnings()


def test_phones_heed_the_list_of_a_successor_that_the_old_authority_has_lost_sight_of(authority):
    boxes(authority, "a")
    Device(authority, "van", role="phone")
    boxes(authority, "b c")
    successor = replace(authority)
    authority.revoke(no_successor=True)
    with authority._open() as ledger:  # as the first `ca publish` after an upgrade does
        Seating(ledger)._sign(ledger.hubs, anyway=True)
    authority.forget_earlier_lists()
    assert authority.hubs().in_use == [0b111]
    assert authority.hubs().contents.oldest <= successor.hubs().number < authority.hubs().number


def test_a_recovered_successor_signs_a_list_that_phones_heed(authority, tmp_path):
    boxes(authority, "a b c")
    Device(authority, "van", role="phone")
    successor = replace(authority)
    backup = shutil.copytree(successor.folder, tmp_path / "backup")
    authority.revoke("c")
    authority.forget_earlier_lists()
    restore(successor, backup)
    later = Authority(successor.folder, lambda: time.time() + 60)
    later.recover(Bulletin.read(later.revocations(), later.roots))
    assert later.hubs().number >= authority.hubs().contents.oldest


def test_a_successor_that_fails_half_way_has_no_key_and_can_be_made_again(authority, monkeypatch):
    folder = authority.folder.with_name("heir")

    def refuse(*_):
        assert not (folder / "authority.key").exists(), "a kill would leave it able to sign"
        raise OSError("the disk is full")

    with monkeypatch.context() as full, pytest.raises(OSError, match="full"):
        full.setattr("hivewise.pki.ledger.Ledger.bar", refuse)
        Authority.create(folder, replaces=authority)
    made = Authority.create(folder, replaces=authority)
    assert Authority(folder).certificate == made.certificate


def test_a_successor_stays_if_the_old_ledger_names_it_before_a_failure(authority, monkeypatch):
    folder, write = authority.folder.with_name("heir"), Ledger.write_bulletin

    def refuse_the_old(ledger):
        if ledger.successor:
            raise OSError("the disk is full")
        write(ledger)

    with monkeypatch.context() as full, pytest.raises(OSError, match="full"):
        full.setattr(Ledger, "write_bulletin", refuse_the_old)
        Authority.create(folder, replaces=authority)
    with authority._open() as old:
        assert old.successor[0] == Authority(folder).identity.name


def test_a_successor_that_the_old_ledger_does_not_name_signs_nothing(authority, monkeypatch):
    van, restamp = Device(authority, "van", role="phone"), Ledger.restamp

    def refuse(*_, **__):
        raise OSError("the disk has failed")

    def fail_from_the_commit_on(ledger):
        if ledger.successor:
            failed.setattr("hivewise.links.authority.open_ledger", refuse)
            refuse()
        return restamp(ledger)

    with monkeypatch.context() as failed, pytest.raises(OSError, match="failed"):
        failed.setattr(Ledger, "restamp", fail_from_the_commit_on)
        replace(authority)
    authority.revoke("van")
    with pytest.raises(CertificateError, match="no usable authority"):
        Authority(authority.folder.with_name("next"))
    with pytest.raises(CertificateError, match="revoked"):
        replace(authority).enrol(van.request)


@pytest.mark.parametrize("again", [False, True])
def test_a_named_successor_that_was_cut_short_is_finished(authority, again):
    van = Device(authority, "van", role="phone")
    made = replace(authority)
    (made.folder / "authority.key").rename(made.folder / "authority.key.waiting")
    if again:
        assert replace(authority).certificate == made.certificate
    authority.revoke("van")
    with pytest.raises(CertificateError, match="revoked"):
        Authority(made.folder).enrol(van.request)
