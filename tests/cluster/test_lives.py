"""What the lives of a run's hosts say of its losses and costs."""

from math import inf

import pytest

from hivewise.lab.names import Names
from hivewise.lab.run.gather import losses
from hivewise.lab.run.lives import Life, Pulse, Row, added


def life(from_s, alive_s):
    return Life(0, Pulse(0, 0.0, from_s, alive_s), alive_s - 1, {}, Names(), [])


@pytest.mark.parametrize(
    ("spans", "listed_s", "out", "killed_s"),
    [
        ([(None, 60)], inf, [], []),
        ([(None, 20)], inf, [(19, 61)], [20.1]),
        ([(None, 20)], 20.5, [(19, 61)], []),
        ([(None, 20), (30, 60)], 40, [(19, 30)], [20.1]),
        ([(30, 40)], inf, [(0, 30), (39, 61)], [0, 40.1]),
        ([], inf, [(0, 61)], [0]),
    ],
)
def test_a_host_is_out_wherever_it_has_no_record(spans, listed_s, out, killed_s):
    listed = [Row(listed_s, "kill", ["a", "b"])] * (listed_s < inf)
    outages, kills = losses([life(*span) for span in spans], {0: ["a"]}, listed, 60, 61)
    assert [(outage.from_s, outage.to_s) for outage in outages] == out
    assert [kill.at_s for kill in kills] == killed_s


def test_costs_add_up_and_times_are_the_worst():
    def costs(formed_s, hubs, cores):
        forming = {"count": hubs, "formed_s": formed_s, "all_idle_packets_per_s": 60}
        return {"hubs": forming, "crashes": ["x"], "cores_by_second": {"hubs": cores}}

    one, other = costs(3, 1, [1.0, 1.0]), costs(5, 3, [0.5])
    assert added([one, other]) == {
        "hubs": {
            "count": 4,
            "formed_s": 5,
            "all_idle_packets_per_s": 120,
            "idle_packets_per_s": 30,
        },
        "crashes": ["x", "x"],
        "cores_by_second": {"hubs": [1.5, 1.0]},
    }
    assert added([one, costs(None, 1, [])])["hubs"]["formed_s"] is None
