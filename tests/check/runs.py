"""Small runs, written row by row with the real recorders."""

from itertools import pairwise
from random import Random
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from hivewise.lab.check import check_run
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.recorder import Recorder
from hivewise.lab.records import ReplyLog, RunInfo, RunLog, Tapes
from hivewise.lab.world import Device, Event, Observations, Questions, World
from hivewise.model.aliases import alias
from hivewise.model.citymap import Segment, zone_at
from hivewise.model.context import context_of, slot_of, split
from hivewise.model.estimate import Estimate
from hivewise.routing import messages
from hivewise.routing.hub.messages import Post, Store
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.interface import Answer, Outcome

SEGMENTS = [2**63 - 1, 8812, 0, 77]
DEVICES = [Device("fog", "fog", 10)] + [Device(name, "phone", 2) for name in "abcdefghij"]
DEVICES += [Device(name, "fog", 10) for name in ("fog2", "fog3")]
NAMES = [device.name for device in DEVICES]
MORNING = slot_of("weekday", 8, "clear")
HISTORY = float("nan")


def context(road=0):
    return context_of(SEGMENTS[road], MORNING)


class Script:
    """Says what happened, then has it checked. Roads are indices into SEGMENTS."""

    def __init__(self, folder, devices=DEVICES):
        self.folder, self.now = folder, 0.0
        self.devices, self.names = devices, [device.name for device in devices]
        self.log, self.replies = RunLog(folder), ReplyLog(folder)
        self.tapes = {name: Tapes.blank() for name in self.names}
        self.questions, self.observations, self.held, self.events = [], [], [], []
        self.version, self.machine_of = 0, None
        self.places = [0.0] * len(SEGMENTS)
        self._recorders = {
            name: Recorder.in_memory(self.tapes[name], name, lambda: self.now)
            for name in self.names
        }

    def node(self, name, at_s):
        self.now = at_s
        return self._recorders[name]

    def event(self, at_s, action, names):
        self.log.event(at_s, action, names.split())
        self.events.append(Event(at_s, action, tuple(names.split())))

    def link(self, name, peer, from_s, to_s=None):
        self.node(name, from_s).linked(peer, True)
        if to_s is not None:
            self.node(name, to_s).linked(peer, False)

    def observe(self, name, count, at_s=HISTORY, road=0, kept=True, lag_s=0.0):
        for _ in range(count):
            id_ = str(len(self.observations))
            self.observations.append((at_s, self.names.index(name), SEGMENTS[road]))
            if at_s is not HISTORY:
                self.node(name, at_s + lag_s).acknowledged([(id_, context(road))])
                self.held += [(name, id_)] * kept

    def publish(self, name, confidence, at_s=-20.0, road=0, count=3, seconds=60.0, **more):
        self.version += 1
        version = Random(self.version).getrandbits(53)
        estimate = Estimate(
            seconds, seconds - 10, seconds + 10, confidence, count, 0.1, 0.1, **more
        )
        estimates = {context(road): estimate}
        model = SimpleNamespace(version_of=lambda _: version, estimates=estimates)
        self.node(name, at_s).published(model)
        return Answer(name, version, estimate)

    def offer(self, name, confidence, road=0, **figures):
        """An offer from before the start, with the history behind it."""
        self.observe(name, 3, road=road)
        return self.publish(name, confidence, road=road, **figures)

    def ask(self, at_s, answer=None, reason=None, *, asker="a", road=0, waits=(0.1,), **options):
        """By default a fresh answer's node is asked directly, over a link that lasts no time."""
        fresh = answer and answer.node in self.names and not options.get("age_ms")
        usual = dict.fromkeys([asker, answer.node] if fresh else [asker])
        row, path = len(self.questions), options.get("path", " ".join(usual)).split()
        for name, peer in pairwise(options.get("links", " ".join(path)).split()):
            self.link(name, peer, at_s, at_s)
        self.questions.append((at_s, self.names.index(asker), SEGMENTS[road]))
        for name in options.get("visits", " ".join(path)).split():
            self.node(name, at_s).visited(1000 + row, None if name == asker else True)

        def shown(name):
            is_hidden = name != asker and name in self.names and "fog" not in name
            return alias(name.encode(), zone_at(0, 0)) if is_hidden else name

        answer = answer and replace(answer, node=shown(answer.node))
        outcome = Outcome(list(map(shown, path)), answer, reason, options.get("age_ms", 0))
        outcome.consensus = options.get("consensus")
        outcome.deposited = options.get("deposited", False)
        if "pooled" in options:
            pooled = [replace(one, node=shown(one.node)) for one in options["pooled"]]
            self.node(path[-1], at_s).pooled(1000 + row, zone_at(0, 0), pooled)
        if "nearby" in options:
            slot, other, outcome.nearby_disputed = options["nearby"]
            outcome.nearby = slot, replace(other, node=shown(other.node))
        if answer and not reason:
            outcome.vouched_by = shown(options.get("vouched_by", asker))
        for wait_s in waits:
            self.replies.outcome(row, at_s + wait_s, 1000 + row, outcome)

    def finish(self, **info):
        self.log.info(RunInfo(world="world", **{"end_s": 1000.0, **info}))
        self.log.disks(self.held)
        self.log.close()
        self.replies.close()
        roads = [
            Segment(id_, 0, 1, x, 0.0, 500.0, 36.0)
            for id_, x in zip(SEGMENTS, self.places, strict=True)
        ]
        observed, asked = len(self.observations), len(self.questions)
        when = np.full(observed, np.datetime64("2027-01-04T08:10:00"))
        observations = Observations(*_columns(self.observations), when, np.full(observed, 60.0))
        minute = np.full(asked, 8 * 60 + 59, np.int16)
        questions = Questions(*_columns(self.questions), minute, np.full(asked, 50.0))
        events = sorted((e for e in self.events if e.action != "ready"), key=lambda e: e.at_s)
        world = World(roads, self.devices, observations, questions, events)
        names = Names({name: [name.encode()] for name in self.names})
        merge(self.folder, 0.0, self.tapes, world=world, names=names, machine_of=self.machine_of)
        return world

    def check(self, **info):
        return check_run(self.folder, self.finish(**info))


def _columns(rows):
    types = float, np.int32, np.int64
    columns = [np.array([row[index] for row in rows], kind) for index, kind in enumerate(types)]
    return *columns, np.zeros(len(rows), np.uint8)


def faults(report):
    """Each kind of violation found, and how often."""
    return {
        name: finding["count"]
        for findings in report["promises"].values()
        for name, finding in findings.items()
        if finding["count"]
    }


def deposit(road=0, thousandths=800):
    """A phone's own offer."""
    record = messages.Record(
        0, "~alias", b"", 1 + road, offers=[messages.Offered(*split(context(road)), thousandths)]
    )
    return messages.Deposit(1, [(record, 1000)])


def passed_on(road=0, thousandths=800):
    """The same, as a hub gives it to a keeper."""
    return Post(65, [64], Store([(pack(r), ms) for r, ms in deposit(road, thousandths).records], 0))
