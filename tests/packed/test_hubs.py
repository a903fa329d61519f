"""Who is on the list of hubs, who holds which list, and where packed hubs run."""

from contextlib import closing

import numpy as np
import pytest

from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.records import VISIT
from hivewise.lab.run.packed.dealing import deal
from hivewise.lab.run.packed.devices import Devices
from hivewise.lab.run.packed.journal import Journal, Opening
from hivewise.lab.run.packed.switch import Switch, address_of
from hivewise.lab.run.plan import Packing, write_plan
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.world import Device, Event
from hivewise.lab.world.cast import Cast
from hivewise.lab.world.parts import load_part
from hivewise.node.runtime.datagrams import portable_receive
from hivewise.routing.peer import Peer
from tests.cluster.launch import small_world

PHONES = [Device(f"p{n}", "phone", 200, n % 3 != 2) for n in range(30)]
BOXES = [Device(f"f{n}", "fog", 5000) for n in range(3)]


def absent(*names):
    return [Event(0, "absent", names)]


def test_an_absent_box_is_listed_later_unless_there_are_several_machines():
    one, two = (Cast(PHONES + BOXES, absent("f0", "p0"), machines) for machines in (1, 2))
    assert (one.hubs, one.late, one.hubs_away) == ([31, 32], {30}, 0)
    assert (two.hubs, two.late, two.hubs_away) == ([31, 32, 30], set(), 1)
    assert one.may_seed[:4] == two.may_seed[:4] == [31, 32, 1, 3]


def test_with_no_box_the_first_fifteen_relays_are_listed_from_the_seeds_on():
    cast = Cast(PHONES, absent("p1"), 1)
    assert cast.hubs == cast.may_seed[:15] == [n for n in range(24) if n % 3 != 2 and n != 1]
    assert not cast.late


@pytest.mark.parametrize(
    ("fog", "packing", "for_hubs"),
    [(12, Packing(5), 2), (12, Packing(5, 4), 4), (2, Packing(5), 1), (0, Packing(4), 2)],
)
@pytest.mark.sweep(quick_every=4)
def test_packed_hubs_share_no_process_with_phones(tmp_path, fog, packing, for_hubs):
    small_world(tmp_path, devices=60, fog=fog)
    part = load_part(tmp_path, 0, 2)
    dealt = deal(part, 2, packing)
    of_hubs, of_phones = set(dealt[part.cast.hubs]), set(np.delete(dealt, part.cast.hubs))
    assert of_hubs == {first + n for first in (0, packing.processes) for n in range(for_hubs)}
    assert of_phones == set(range(2 * packing.processes)) - of_hubs


@pytest.mark.parametrize(
    ("packing", "cause"),
    [((3, 3), "so do the phones"), ((3, 0), "at least one"), ((3, 1, float("nan")), "0 to 3,600")],
)
def test_an_impossible_packing_is_refused(packing, cause):
    with pytest.raises(ClusterError, match=cause):
        Packing(*packing)


def waiting(sock):
    return [data for data, *_ in portable_receive(sock, 10_000)]


@pytest.mark.real_clock
def test_packed_devices_share_a_list_and_a_late_box_brings_a_new_one(tmp_path):
    world = small_world(tmp_path / "world", events=[(0, "absent", "fog-1")])
    part, hosts = load_part(tmp_path / "world", 0), {}

    def router(host):
        hosts[host.settings.name] = host
        return Peer(host)

    with reserve_ports(2) as ports:
        plan = write_plan(tmp_path / "world", tmp_path, [LOOPBACK], ports, Options(), Packing(1))
        switch = Switch(plan.sockets[0], plan.sockets, [0] * 12, part.is_fog.tobytes(), "none")
        with closing(switch.socket), closing(Journal(tmp_path / "j", Opening(0, 0, []))) as journal:
            devices = Devices(part, plan, tmp_path / "authority", switch, journal, router)
            devices.prepare(np.arange(12), lambda: None)

            def after(action, name):
                devices.apply(action, (name,), record_cuts=False)
                return hosts[name].hubs

            first = after("start", "fog-0").current
            assert first.seat_of == {"fog-0": 0, "fog-2": 1}
            assert after("start", "fog-2").current is first
            plain = after("start", next(d.name for d in world.devices if d.role == "phone"))
            assert plain.current.number == 0

            second = after("start", "fog-1").current
            assert second.seat_of == first.seat_of | {"fog-1": 2}
            assert second.in_use == [first.members, second.members]
            assert hosts["fog-0"].hubs.current is first
            assert hosts["fog-0"].hubs.accept(second.signed)
            after("kill", "fog-0")
            assert after("start", "fog-0").current is second
            assert after("wipe", "fog-2").current is second

            # What a device has recorded is in the file by the time that it sends anything.
            box, size = switch.stations[0], (tmp_path / "j").stat().st_size
            box.recorder.visited(7, True)
            sizes = []
            switch.send(box, b"packet", address_of(2))
            flush = switch.before_sending

            def before_sending():
                flush()
                assert not any(data.endswith(b"packet") for data in waiting(switch.socket))
                sizes.append((tmp_path / "j").stat().st_size)

            switch.before_sending = before_sending
            switch.end_turn()
            assert any(data.endswith(b"packet") for data in waiting(switch.socket))
            assert sizes[0] > size + VISIT.size
