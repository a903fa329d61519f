"""Changes of role, and what the service may do about hubs."""

import time
from dataclasses import replace

import msgspec
import pytest

from hivewise.enrolment.orders import Orders
from hivewise.links.authority import Authority, service_key_in
from hivewise.node.runtime.kept import read_bulletin
from hivewise.pki.bulletin import FOR_GOOD
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import SERVICE_SERIAL_BITS, CertificateError, key_mark
from hivewise.pki.keys import new_key
from hivewise.pki.revocations import KnownRevocations
from hivewise.pki.warrants import service_mark
from tests.enrolment.keeper import Keeper
from tests.enrolment.machine import Install


async def test_a_phone_becomes_a_box_only_with_a_new_key(city):
    city.sign(Install("van", new_key()), city.ca)
    with pytest.raises(CertificateError, match="with a new key"):
        Authority(city.ca).renew("van", role="fog")
    city.run("revoke", city.ca, "van")
    city.sign(van := Install("van", new_key()), city.ca, "--role", "fog")
    assert van.identity.role == "fog"


async def test_a_revoked_relays_name_can_be_a_phones(city):
    city.sign(Install("van", new_key()), city.ca, "--role", "relay")
    await city.order("revoke", "van")
    van = Install("van", new_key())
    assert await city.enrol(van) and city.admits(van)


async def test_the_service_cannot_silence_a_box_or_have_it_revoked(city):
    assert not await city.enrol(Install("rider", city.box.key))
    box = city.box.identity
    assert city.keeper.deposit(box)
    entry = key_mark(box.alias_key), city.now
    assert city.known.accept(*Orders(city.service).signer.series(False, FOR_GOOD, [entry]))
    city.keeper.catch_up()
    assert city.keeper.serves(box) and city.keeper.deposit(box)
    recovered = read_bulletin(city.box_files(), Authority(city.ca).roots)
    assert not any(each.serials for each in recovered.lists)


async def test_a_box_that_is_only_shown_the_proof_of_its_revocation_is_shut_out(city):
    credentials = city.known._credentials
    own = KnownRevocations(credentials, time.time)
    Authority(city.ca).revoke("box")
    (folder := city.new_folder()).mkdir(exist_ok=True)
    Authority(city.ca).provision("other", folder, role="fog")
    keeper, other = Keeper(own), KnownRevocations(Credentials.load(folder), time.time)
    keeper.seals._own_mark = key_mark(credentials.identity.alias_key)
    assert own.accept(other.proof(credentials.identity))
    keeper.catch_up()
    assert keeper.seals.is_shut_out


async def test_a_box_keeps_its_tables_when_the_service_that_renewed_it_falls(city):
    own = city.known._credentials
    serial = service_mark(service_key_in(city.service)) << SERVICE_SERIAL_BITS
    renewed = replace(own, identity=own.identity._replace(serial=serial))
    city.run("delegate", city.ca, city.new_folder(), "--replace")
    Authority(city.ca).provision("other", folder := city.new_folder(), role="fog")
    known = KnownRevocations(replace(renewed, lists=Credentials.load(folder).lists), time.time)
    assert known.against(renewed.identity)
    assert key_mark(own.identity.alias_key) not in known.marks()


async def test_sleeping_relays_do_not_slow_the_boxes_visits(city):
    for number in range(60):
        Authority(city.ca).provision(f"r{number}", city.new_folder(), role="relay")
    await city.order("publish")
    assert {(await city.renew(city.box)).again_s for _ in range(20)} == {2}


async def test_a_revoked_box_counts_as_missing_though_its_name_has_a_new_key(city):
    city.sign(Install("other", new_key()), city.ca, "--role", "fog")
    old_seat = Authority(city.ca).hubs().seat_of["other"]
    city.run("revoke", city.ca, "other")
    city.sign(Install("other", new_key()), city.ca, "--role", "fog")
    hubs = Authority(city.ca).hubs()
    assert hubs.seat_of["other"] != old_seat and any(one >> old_seat & 1 for one in hubs.in_use)
    city.run("retire", city.ca, "--switched-off", hubs.contents.seats[old_seat].name)
    hubs = Authority(city.ca).hubs()
    assert "other" in hubs.seat_of and not any(one >> old_seat & 1 for one in hubs.in_use)


async def test_a_new_key_does_not_count_in_quorums_as_the_old_box_which_may_still_run(city):
    city.sign(Install("other", new_key()), city.ca, "--role", "fog")
    old_seat = Authority(city.ca).hubs().seat_of["other"]
    assert "--keep-seat" not in city.run("revoke", "--help")
    city.run("revoke", city.ca, "other")
    city.sign(Install("other", new_key()), city.ca, "--role", "fog")
    assert Authority(city.ca).hubs().seat_of["other"] != old_seat


@pytest.mark.parametrize("role", ["relay", "fog"])
async def test_a_phone_of_the_services_that_gets_a_role_keeps_only_what_it_can_withdraw(city, role):
    van = Install("van", new_key())
    await city.enrol(van)
    city.keeper.deposit(as_phone := van.identity)
    city.sign(van, city.ca, "--role", role)
    await city.order("publish")
    assert city.keeper.serves(as_phone) == (role == "relay")
    assert city.admits(van) and city.keeper.deposit(van.identity)
    assert role == "fog" or van.identity.generation > as_phone.generation


@pytest.mark.parametrize("unsaid_by", ["0.7.0", "a new authority"])
async def test_a_relays_key_is_not_retired_while_the_delegation_does_not_name_it(city, unsaid_by):
    Authority(city.ca).retire("box", switched_off=True)  # so that the relay is listed
    van = Install("van", new_key())
    await city.enrol(van)
    city.sign(van, city.ca, "--role", "relay")
    if unsaid_by == "0.7.0":
        given = msgspec.msgpack.decode((city.ca / "delegation").read_bytes()) | {"devices": b""}
        (city.ca / "delegation").write_bytes(msgspec.msgpack.encode(given))
        await city.tell_service()
    else:
        city.run("create", heir := city.new_folder(), "--replaces", city.ca)
        city.run("delegate", heir, folder := city.new_folder())
        await city.serve(folder)
    await city.enrol(Install("other", new_key()))
    assert not city.register.retirement(key_mark(van.identity.alias_key))
