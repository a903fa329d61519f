"""A network from before 0.9.0 gets eight keepers to a zone only when its operator says so."""

from msgspec.structs import replace

from hivewise.routing.ring import Seating
from tests.secure.harness import boxes, ca

NAMES = " ".join(f"box{n}" for n in range(20))


def keepers(authority):
    return Seating(authority.hubs()).keepers_a_zone


def test_a_new_network_has_eight_keepers_from_twenty_boxes_on(authority):
    boxes(authority, NAMES)
    assert keepers(authority) == 8


def test_an_older_network_has_six_until_its_boxes_are_upgraded(authority, monkeypatch):
    monkeypatch.chdir(authority.folder.parent)
    boxes(authority, NAMES)
    with authority._open() as ledger:
        ledger.keep_hubs(replace(ledger.hubs, number=ledger.hubs_number + 1, wide_from=0))
    boxes(authority, "another")
    ca("publish ca")
    assert keepers(authority) == 6
    assert any("--boxes-upgraded" in warning for warning in authority.warnings())
    before = authority.hubs().number
    ca("publish ca --boxes-upgraded")
    after = authority.hubs()
    assert keepers(authority) == 8 and after.contents.wide_from == after.number > before
    assert not any("--boxes-upgraded" in warning for warning in authority.warnings())
    ca("publish ca --boxes-upgraded")
    assert authority.hubs().signed == after.signed
