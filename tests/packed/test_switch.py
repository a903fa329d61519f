"""Mobile links beneath packed devices."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from hivewise.lab.citylinks import RADIO_WAKE_S
from hivewise.lab.run.packed.switch import Station, Switch, address_of, clock
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.links.agenda import Agenda


def first_arrival_s(switch, sender, receiver):
    heard, began = [], clock()
    receiver.receive = lambda packet, source: heard.append(clock() - began)
    sender.agenda.now = began
    while not heard:  # one in a hundred is lost, and all that wait through a stall
        switch.send(sender, b"packet", address_of(receiver.number))
        switch.run_until(clock() + 0.01)
    return heard[0]


@pytest.mark.real_clock
def test_an_idle_phones_first_packet_waits_for_its_radio_either_way():
    with reserve_ports(1) as [port]:
        switch = Switch((LOOPBACK, port), [(LOOPBACK, port)], [0] * 3, bytes([1, 0, 0]), "mobile")
        for number, kind in enumerate(("fog", "phone", "phone")):
            station = Station(number, f"{kind}-{number}", kind, True, "mobile")
            station.router, station.agenda = Mock(), Agenda(clock())
            switch.stations[number] = station
        box, caller, called = switch.stations.values()
        with closing(switch.socket):
            assert first_arrival_s(switch, caller, box) > RADIO_WAKE_S
            assert first_arrival_s(switch, box, called) > RADIO_WAKE_S
