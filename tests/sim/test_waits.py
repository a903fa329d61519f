"""A simulated node acts as late as a real one of its pace, and only when asked to."""

from dataclasses import replace
from random import Random
from statistics import mean

from hivewise.lab.check import check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.waits import Waits
from hivewise.lab.world.generate import generate


def test_a_node_waits_longer_while_it_is_busy_enough_to_nap():
    waits = Waits(Random(1).random, now=0.0)

    def mean_wait_s(from_s, rate):
        return mean([waits.packet_s(from_s + n / rate) for n in range(2000)][1000:])

    quiet, busy, quiet_again = mean_wait_s(0, 5), mean_wait_s(400, 600), mean_wait_s(404, 5)
    assert 0 < quiet < busy / 2 and quiet_again < busy / 2


def test_waits_lengthen_a_simulated_run_s_replies(tmp_path):
    world = generate("rush-hour", devices=20, rate=100, seconds=4, segments=200)
    # Between boxes the delay is fixed. Phones' random delays would move the median as much.
    world = replace(world, devices=[d._replace(kind="fog", dialable=True) for d in world.devices])
    medians_ms = []
    for waits in (False, True):
        simulate(tmp_path, tmp_path / str(waits), world=world, waits=waits)
        medians_ms.append(check_run(tmp_path / str(waits), world)["p50_ms"])
    assert medians_ms[0] + 1 < medians_ms[1]
