"""What a question costs with no routing at all.  python -m bench.node.roofline WORLD --out RUN

The cluster, apps, records, encryption and packets are the real ones. But a phone asks a random one
of three homes, which mostly passes the query to a random fog box, which replies with a constant.
The answers are wrong, so only the processor time means anything.
"""

import argparse
import json
from functools import partial
from pathlib import Path

from hivewise.lab.run.cluster import device
from hivewise.lab.run.cluster.replay import replay
from hivewise.lab.run.options import Options
from hivewise.links.agenda import cancel
from hivewise.links.wire import MAX_PAYLOAD
from hivewise.model.consensus import Consensus
from hivewise.model.estimate import Estimate
from hivewise.routing.interface import Answer, Outcome, Status

HOMES = 3
FORWARDED = 0.8
RESEND_S = 0.12
QUERY, FORWARD, REPLY = b"q" * 32, b"f" * 32, b"r" * 112
"""Each follows an id of 8 bytes, and is about as long as the real one."""
ANSWER = Answer("fog", 1 << 50, Estimate(61.5, 48.2, 80.1, 0.712, 8, 0.04, 1.5))
POOLED = Consensus(61.5, 48.2, 80.1, 3)


class Peer:
    def __init__(self, router, session):
        self.router, self.session = router, session

    def receive(self, payload):
        size = 8 + len(REPLY if payload[8] == REPLY[0] else QUERY)
        for start in range(0, len(payload), size):
            self.router.take(self, payload[start : start + 8], payload[8])

    def lost(self):
        pass


class NoRouting:
    def __init__(self, host):
        self.host, self.agenda, self.random = host, host.agenda, host.random.random
        self.hubs, self.waiting, self.held = [], {}, {}
        self.fog = host.settings.kind == "fog"
        boxes = [at for at, station in device._stage.stations.items() if station.kind == "fog"]
        if self.fog:
            self.wanted, dialled = len(boxes) - 1, boxes[: boxes.index(host.settings.address)]
        else:
            self.wanted, dialled = HOMES, host.random.sample(boxes, HOMES)
        host.wire.listener = self
        for address in dialled:
            host.wire.dial(address)

    def opened(self, session):
        session.receiver = peer = Peer(self, session)
        if session.role == "fog":
            self.hubs.append(peer)

    def dial_failed(self, address):
        self.host.wire.dial(address)

    def ask(self, query_id, context, deadline_s, hop_limit, done, explain=False):
        self.host.observer.visited(query_id, None)
        key, home = query_id.to_bytes(8), self.hubs[int(self.random() * len(self.hubs))]
        resend = partial(home.session.send, key + QUERY)
        self.waiting[key] = done, self.agenda.at(self.agenda.now + RESEND_S, resend)
        resend()

    def take(self, peer, key, kind):
        if kind != REPLY[0]:
            self.host.observer.visited(int.from_bytes(key), True)
            if kind == QUERY[0] and self.random() < FORWARDED:
                self.waiting[key] = peer
                self.cast(self.hubs[int(self.random() * len(self.hubs))], key, FORWARD)
            else:
                self.cast(peer, key, REPLY)
        elif (waiting := self.waiting.pop(key, None)) is None:
            pass
        elif self.fog:
            self.cast(waiting, key, REPLY)
        else:
            cancel(waiting[1])
            path = [self.host.settings.name, peer.session.name]
            waiting[0](Outcome(path, ANSWER, None, 1, None, None, path[1], POOLED))

    def cast(self, peer, key, body):
        self.held.setdefault((peer, body), []).append(key + body)

    def cork(self):
        pass

    def uncork(self):
        while self.held:
            (peer, _), messages = self.held.popitem()
            count = MAX_PAYLOAD // len(messages[0])
            for start in range(0, len(messages), count):
                peer.session.send(b"".join(messages[start : start + count]))

    def status(self):
        ready = len(self.hubs) >= self.wanted or self.fog
        return Status(ready, ready, self.host.settings.kind, [])

    def entries(self):
        return {}

    def memory(self):
        return b""

    def published(self, *_):
        pass

    init = leave = allow_relay = published


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    args = parser.parse_args()
    progress = partial(print, flush=True)
    replay(args.world, args.out, Options(router=NoRouting, progress=progress))
    print("cores:", json.loads((args.out / "run.json").read_text())["extra"]["cpu_cores"])


if __name__ == "__main__":
    from bench.node import roofline as importable  # the nodes find the router by its module's name

    importable.main()
