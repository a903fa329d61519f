"""Measures what each node sends of its own accord."""

from collections import Counter, defaultdict

from hivewise.lab.sim.wire import SimWire

WINDOW_S = 5
CEILINGS = {"fog": (150, 2), "phone": (75, 2)}
"""Packets and dials a second, over any `WINDOW_S`, however many hubs are missing or slow.
On a list of over 128, a hub that hears under two thirds also pings each missing one every 3 s."""


def upkeep(story, monkeypatch, seconds, each_window=lambda: None):
    """The most packets, and dials, a second of any node of each kind."""
    packets, dials, dial = Counter(), Counter(), SimWire.dial
    most = defaultdict(lambda: (0.0, 0.0))

    def counted(wire, address, brief=False):
        dials[wire.station] += 1
        dial(wire, address, brief)

    with monkeypatch.context() as patch:
        patch.setattr(SimWire, "dial", counted)
        patch.setattr(story.network, "on_send", lambda sender, *_: packets.update([sender]))
        for _ in range(seconds // WINDOW_S):
            each_window()
            story.run(WINDOW_S)
            for node, sent in packets.items():
                now = sent / WINDOW_S, dials[node] / WINDOW_S
                most[node.kind] = tuple(map(max, most[node.kind], now))
            packets.clear()
            dials.clear()
    return dict(most)


def assert_under_the_ceilings(most):
    for kind, (packets, dials) in most.items():
        assert 0 < packets <= CEILINGS[kind][0] and dials <= CEILINGS[kind][1], most
