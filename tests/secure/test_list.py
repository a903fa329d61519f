"""The authority lists the hubs as it enrols, retires and revokes them."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from hivewise.links.authority import Authority
from hivewise.pki import seating
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import DAY_S, CertificateError
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.known_hubs import KnownHubs
from hivewise.routing.rule import has_a_third
from tests.secure.harness import Device, boxes, ca


def held_by(device, role="fog"):
    return KnownHubs(device.credentials(revoked=device.authority.revocations(role)))


def later(authority, days):
    return Authority(authority.folder, lambda: time.time() + days * DAY_S)


def test_a_box_goes_by_the_list_and_a_phone_only_carries_it(authority):
    _, second = boxes(authority, "a b")
    phone, relay = (Device(authority, role, role=role) for role in ("phone", "relay"))
    assert held_by(second).current.names == {0: "a", 1: "b"} and not held_by(second).warnings()
    for held in (held_by(phone, "phone"), held_by(relay, "relay")):
        assert not held.current.names and held.given.names == {0: "a", 1: "b"}


def test_only_a_listed_box_is_believed_that_a_list_is_settled(authority, tmp_path):
    first, second, gone = boxes(authority, "a b c")
    phone = Device(authority, "phone", role="phone")
    (stranger,) = boxes(Authority.create(tmp_path / "other"), "b")
    word, of_revoked = held_by(second).attest(7), held_by(gone).attest(7)
    authority.revoke("c")
    of_phone = held_by(phone, "phone").attest(7)
    false = [
        of_revoked,
        of_phone,
        held_by(stranger).attest(7),
        replace(word, number=8),
        replace(word, signature=of_phone.signature),
        replace(word, signature=b""),
        replace(word, certificate=word.certificate[:-1] + bytes([word.certificate[-1] ^ 1])),
        replace(word, certificate=b"nonsense"),
    ]
    assert held_by(first).believes(word)
    assert not any(map(held_by(first).believes, false))


def test_what_changes_no_seat_changes_no_number(authority):
    box, _ = boxes(authority, "a b")
    before = authority.hubs().signed
    authority.enrol(box.request, role="fog")
    authority.renew("a", role="fog")
    Device(authority, "phone", role="phone")
    authority.revoke("phone")
    authority.revoke()
    authority.revoke("a", keep_seat=True)
    assert held_by(boxes(authority, "a")[0]).current.signed == before


def test_a_revoked_box_is_retired_and_its_name_gets_another_seat_with_a_new_key(authority):
    boxes(authority, "a b")
    Device(authority, "phone", role="phone")
    authority.revoke("a")
    assert authority.hubs().names == {1: "b"}
    boxes(authority, "c a")
    assert authority.hubs().names == {1: "b", 2: "c", 3: "a"}


def test_a_renewal_does_not_bring_a_retired_box_back(authority):
    box, _ = boxes(authority, "a b")
    authority.retire("a")
    authority.renew("a")
    assert authority.hubs().names == {1: "b"}
    assert "not on the list" in held_by(box).warnings()[0]


def test_boxes_that_are_seated_first_all_get_the_final_list(authority, tmp_path):
    final = authority.list_hubs(f"fog-{number}" for number in range(4000))
    for name in ("fog-0", "fog-3999"):
        authority.provision(name, tmp_path / name, role="fog")
    first, last = (Credentials.load(tmp_path / name).hubs for name in ("fog-0", "fog-3999"))
    assert first is last and first.signed == final.signed
    assert first.seat_of["fog-3999"] == 3999 and len(first.in_use) == 1


def test_boxes_enrolled_at_once_each_get_a_seat_and_find_it_in_their_file(authority):
    def enrol(name):
        return name in held_by(boxes(Authority(authority.folder), name)[0]).current.seat_of

    with ThreadPoolExecutor(6) as pool:
        assert all(pool.map(enrol, [f"box-{number}" for number in range(18)]))
    assert sorted(authority.hubs().names) == list(range(18))


def test_a_full_list_refuses_a_box_and_records_nothing(authority, monkeypatch):
    monkeypatch.setattr(seating, "MAX_SEATS", 2)
    with pytest.raises(CertificateError, match="all are taken"):
        boxes(authority, "a b c")
    assert len(authority.issued()) == len(authority.hubs().names) == 2


def test_phones_are_listed_until_there_is_a_box(authority):
    relays = [Device(authority, f"r{number}", role="relay") for number in range(16)]
    assert list(authority.hubs().seat_of) == [f"r{number}" for number in range(15)]
    assert [len(held_by(each, "relay").current.names) for each in relays[14:]] == [15, 0]
    boxes(authority, "box")
    Device(authority, "late", role="relay")
    assert authority.hubs().names == {15: "box"}
    assert "--switched-off r0 r1 " in authority.warnings()[0]
    hubs = authority.hubs()
    assert [(loss.number, loss.zones) for loss in hubs.contents.losses] == [(hubs.number, ())]


def test_a_listed_phone_that_becomes_a_box_keeps_its_seat(authority):
    for name in "ab":
        Device(authority, name, role="relay")
    authority.renew("b", role="fog")
    assert authority.hubs().names == {1: "b"}


def test_old_lists_are_forgotten_at_once_until_there_is_a_phone_and_then_after_31_days(authority):
    boxes(authority, "a b c")
    assert authority.retire("c").in_use == [0b011]
    assert authority.hubs().since(0) == [0b111, 0b011], "for boxes it may only be cut off"
    authority.retire("c", switched_off=True)
    Device(authority, "phone", role="phone")
    boxes(authority, "d")
    assert authority.retire("a").in_use == [0b011, 0b111, 0b110]
    authority.note_settled(authority.hubs().number)
    for days, in_use, seat in [(30, [0b011, 0b111, 0b110], 3), (32, [0b0110, 0b1110], 0)]:
        later(authority, days).revoke()
        assert authority.hubs().in_use == in_use
        assert later(authority, days).list_hubs([f"day-{days}"]).seat_of[f"day-{days}"] == seat


def test_numbers_rise_whatever_the_clock_says(authority):
    Device(authority, "phone", role="phone")
    numbers = [
        later(authority, days).list_hubs([f"box-{at}"]).number
        for at, days in enumerate([0, -3000, 0, 3000, 0, 0])
    ]
    assert numbers == sorted(set(numbers))


def test_a_clock_that_was_behind_ages_no_list(authority):
    Device(authority, "phone", role="phone")
    boxes(authority, "a")
    later(authority, -3000).list_hubs(["b"])
    assert authority.list_hubs(["c"]).in_use == [0b001, 0b011, 0b111]


def test_only_a_newer_list_from_a_trusted_authority_is_taken(authority, tmp_path):
    held = held_by(boxes(authority, "a")[0])
    old, new = held.current.signed, authority.list_hubs(["b"]).signed
    alien = later(Authority.create(tmp_path / "foreign"), 1).list_hubs(["x"]).signed
    altered = [new[:at] + bytes([new[at] ^ 4]) + new[at + 1 :] for at in range(len(new))]
    assert not any(map(held.accept, [alien, b"", new[:-1], *altered]))
    assert [held.accept(each) for each in (new, new, old)] == [True, False, False]


def test_a_new_authority_keeps_the_seats_and_outranks_an_old_one_that_is_dropped(
    authority, tmp_path
):
    box, _ = boxes(authority, "b a")
    successor = Authority.create(tmp_path / "next", replaces=authority)
    held = held_by(box)
    held.accept(later(authority, 3000).list_hubs(["thief"]).signed)
    box.authority, box.certificate = successor, successor.enrol(box.request, role="fog")
    held.reload(box.credentials(revoked=successor.revocations()))
    assert held.current.names == {0: "b", 1: "a"}


def test_retire_says_when_labels_would_not_end_and_its_remedy_works(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    boxes(authority := Authority.create(Path("ca")), "a b c d")
    Device(authority, "phone", role="phone")
    assert "'e' is not on the list" in ca("retire ca a e", status=1)
    assert "warning" not in ca("retire ca a")
    assert "warning: idle phones will stay awake" in ca("retire ca b")
    warning = ca("retire ca c")
    remedy = warning.split("`")[1].replace("hivewise ca ", "").replace("CA", "ca")
    assert "labelled" in warning and remedy == "retire ca --switched-off a b c"
    assert "retired  c" in ca("hubs ca") and "warning" not in ca(remedy)
    assert json.loads(ca("hubs ca --json"))["seats"] == [{"seat": 3, "state": "hub", "name": "d"}]
    assert "no hub is left" in ca("retire ca d")


def grown(authority):
    (first,) = boxes(authority, "a")
    Device(authority, "phone", role="phone")
    boxes(authority, "b c d")
    return first


def test_a_box_stops_counting_on_old_lists_by_time_alone(authority):
    first, days, changes = grown(authority), 30, []
    credentials = first.credentials(revoked=authority.revocations())
    clock = lambda: time.time() + days * DAY_S  # noqa: E731
    held = KnownHubs(credentials, clock=clock)
    held.on_change = lambda: changes.append(held.current.in_use)
    held.age()
    assert held.current.in_use == [0b1, 0b11, 0b111, 0b1111] and not changes
    days = 32
    held.age()
    held.age()
    assert changes == [[0b1111]] and held.current.signed == credentials.hubs.signed
    assert KnownHubs(credentials, clock=clock).current.in_use == [0b1111]
    assert later(authority, 32).hubs().in_use == [0b1111] and not later(authority, 32).warnings()


def test_a_network_that_has_grown_says_which_hubs_it_needs_and_its_remedy_works(
    authority, monkeypatch
):
    monkeypatch.chdir(authority.folder.parent)
    held = held_by(grown(authority))
    warning = ca("hubs ca")
    assert "a phone may know only a, so" in warning
    assert "warning" not in ca(warning.split("`")[1].replace("hivewise ca", "").replace("CA", "ca"))
    assert held.accept(authority.hubs().signed) and held.current.in_use == [0b1111]


@pytest.mark.xfail(strict=True, reason="no hub can tell that every phone knows the later boxes")
def test_a_network_that_has_just_grown_can_do_without_its_first_box(authority):
    assert has_a_third(0b1110, held_by(grown(authority)).current.in_use)


def test_boxes_that_are_installed_a_month_late_still_need_the_box_that_phones_know(authority):
    (first,) = boxes(authority, "a")
    Device(authority, "phone", role="phone")
    days = 32
    clock = lambda: time.time() + days * DAY_S  # noqa: E731
    held = KnownHubs(first.credentials(revoked=authority.revocations()), clock=clock)
    held.note_use()
    saved, use = held.current.signed, held.save_use()
    *_, last = boxes(authority, "b c d")
    held.accept(authority.hubs().signed)
    newest = {"revoked": authority.revocations()}
    restarted = KnownHubs(first.credentials(**newest), saved, clock, use)
    other = KnownHubs(last.credentials(**newest), clock=clock)
    assert other.current.in_use == [0b1111] and other.served_digest != held.served_digest
    other.hear(held.served)
    again = KnownHubs(last.credentials(**newest), other.current.signed, clock, other.save_use())
    for days, needed in ((32, True), (61, True), (63, False)):  # noqa: B007
        for hub in (held, restarted, other, again):
            hub.age()
            assert has_a_third(0b1110, hub.current.in_use) != needed
            assert hub.served_digest == held.served_digest


def test_hubs_that_remember_no_past_count_the_list_that_one_of_them_began_with(authority):
    (first,) = boxes(authority, "a")
    Device(authority, "phone", role="phone")
    days = 32
    clock = lambda: time.time() + days * DAY_S  # noqa: E731
    wiped = KnownHubs(first.credentials(revoked=authority.revocations()), clock=clock)
    boxes(authority, "b c d")
    wiped.accept(authority.hubs().signed)
    for days, needed in ((32, True), (61, True), (63, False)):  # noqa: B007
        wiped.note_unknown_past()
        wiped.age()
        assert has_a_third(0b1110, wiped.current.in_use) != needed


def test_a_restored_box_counts_the_list_that_it_had_before_boxes_came_late(authority):
    (first,) = boxes(authority, "a")
    backup = held_by(first)
    Device(authority, "phone", role="phone")
    boxes(authority, "b c d")
    clock = lambda: time.time() + 32 * DAY_S  # noqa: E731
    credentials = first.credentials(revoked=authority.revocations())
    restored = KnownHubs(credentials, backup.current.signed, clock, backup.save_use())
    assert not has_a_third(0b1110, restored.current.in_use)


def test_only_the_operator_s_word_ends_a_list_that_was_lately_in_use(authority, monkeypatch):
    monkeypatch.chdir(authority.folder.parent)
    (first,) = boxes(authority, "a")
    Device(authority, "phone", role="phone")
    clock = lambda: time.time() + 32 * DAY_S  # noqa: E731
    held = KnownHubs(first.credentials(revoked=authority.revocations()), clock=clock)
    held.note_use()
    boxes(authority, "b c d")
    month_later = later(authority, 32)
    month_later.enrol(make_request(new_key(), "e"), role="fog")
    assert held.accept(month_later.hubs().signed) and len(held.current.names) == 5
    assert not has_a_third(0b11110, held.current.in_use)
    ca("publish ca --phones-know")
    assert held.accept(authority.hubs().signed) and held.current.in_use == [0b11111]


def test_a_clock_that_is_a_month_ahead_of_the_hubs_ends_no_list(authority):
    credentials = grown(authority).credentials(revoked=authority.revocations())
    held = KnownHubs(credentials, clock=lambda: time.time() + 40 * DAY_S)
    held.common_s = time.time()
    held.age()
    assert held.current.in_use == [0b1, 0b11, 0b111, 0b1111]


def test_a_retired_box_keeps_its_seat_to_hand_over_though_phones_know(authority, monkeypatch):
    monkeypatch.chdir(authority.folder.parent)
    grown(authority)
    ca("retire ca a")
    ca("publish ca --phones-know")
    ca("publish ca")
    hubs = authority.hubs()
    assert hubs.in_use == [0b1110] and hubs.contents.seats[0].name == "a"
