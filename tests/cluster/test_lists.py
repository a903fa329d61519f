"""The lab's authority hands out the list of hubs as an operator's would."""

import pytest

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.pki.certs import Credentials
from tests.cluster.launch import small_world


@pytest.mark.long
async def test_a_late_box_gets_a_new_list_and_a_wiped_one_keeps_its_seat(tmp_path):
    small_world(tmp_path / "world", devices=5, events=[(0, "absent", "fog-1")])
    async with Cluster(tmp_path / "world", tmp_path / "run", Options(links="none")) as cluster:

        def handed(name):
            return Credentials.load(cluster.nodes[name].credentials)

        first, old = handed("fog-0").hubs, handed("fog-2").identity
        assert first.seat_of == {"fog-0": 0, "fog-2": 1}
        assert handed("fog-2").hubs.number == first.number
        assert not cluster.nodes["fog-1"].is_enrolled
        assert cluster.extra["hubs"]["formed_s"] <= cluster.extra["settled_in_s"]

        await cluster.apply("wipe", ["fog-2"])
        assert handed("fog-2").identity.serial != old.serial
        assert handed("fog-2").hubs.contents == first.contents

        await cluster.apply("start", ["fog-1"])
        assert handed("fog-1").hubs.seat_of == first.seat_of | {"fog-1": 2}
        assert handed("fog-1").hubs.number > handed("fog-0").hubs.number == first.number
