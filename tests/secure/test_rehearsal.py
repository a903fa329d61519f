"""Nodes forked after a rehearsal share its work, and none of its secrets."""

import multiprocessing

from hivewise.lab.rehearsal import rehearse
from hivewise.links.tls import Tls, make_context
from hivewise.model.citymap import CityMap, Segment
from tests.secure.harness import Device

CITY = CityMap([Segment(7, 0, 1, 0.0, 0.0, 100.0, 10.0)])


def test_a_rehearsal_goes_as_far_as_a_delivered_offer():
    fog, phone = rehearse(CITY)
    assert phone.status().ready
    assert (fog.status().neighbours, len(fog.entries())) == (["phone"], 1)


def test_nodes_forked_after_a_rehearsal_draw_different_ephemeral_keys(authority):
    rehearse(CITY)
    context = make_context(Device(authority, "phone").credentials())
    forking = multiprocessing.get_context("fork")
    hellos = forking.SimpleQueue()
    for _ in range(2):
        child = forking.Process(target=lambda: hellos.put(Tls(context, dialler=True).begin()))
        child.start()
        child.join()
    key_share = b"\x00\x17\x00\x41\x04"  # P-256, 65 bytes, uncompressed
    first, second = (hellos.get().split(key_share)[1][:64] for _ in range(2))
    assert first != second
