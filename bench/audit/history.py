"""Who ran, who could reach whom and who offered what, read literally from a run's files."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache, reduce
from itertools import pairwise
from math import inf
from pathlib import Path

from bench.audit.city import READY_WITHIN_S, rows
from bench.audit.record import MEMORY_S, NEWS_S, STABLE_AFTER_S, WINDOW_S

Spans = list[tuple[float, float]]
ALWAYS: Spans = [(-inf, inf)]


class Steps:
    """A value that holds until it is next set."""

    def __init__(self, first: object) -> None:
        self.times_s, self.values = [-inf], [first]

    def set(self, at_s: float, value: object) -> None:
        self.times_s.append(at_s)
        self.values.append(value)

    def during(self, from_s: float, to_s: float) -> list:
        return self.values[
            bisect_right(self.times_s, from_s) - 1 : bisect_right(self.times_s, to_s)
        ]

    def spans(self, holds: Callable = bool) -> Spans:
        found = []
        for (from_s, to_s), value in zip(pairwise([*self.times_s, inf]), self.values, strict=True):
            if from_s < to_s and holds(value):
                since_s = found.pop()[0] if found and found[-1][1] == from_s else from_s
                found.append((since_s, to_s))
        return found


def overlap(ours: Spans, theirs: Spans) -> Spans:
    return [(max(a, c), min(b, d)) for a, b in ours for c, d in theirs if max(a, c) < min(b, d)]


class Network:
    """The cuts and blocks that stand at one time, and the fog boxes that are then running."""

    def __init__(self, cuts: list[set], blocks: list[tuple], fog: set, running: set) -> None:
        self._cuts, self._blocks, self._fog, self._running = cuts, blocks, fog, running
        self._boxes, self._side = cache(self._boxes), cache(self._side)

    def joins(self, one: str, other: str) -> bool:
        if not self._blocks or one == other:
            return self._side(one) == self._side(other)
        return self._pair(one, other) or not self._boxes(one).isdisjoint(self._boxes(other))

    def _side(self, name: str) -> list[bool]:
        return [name in cut for cut in self._cuts]

    def _pair(self, one: str, other: str) -> bool:
        ways = (one, other), (other, one)
        lost = any(a in senders and b in to for senders, to in self._blocks for a, b in ways)
        return not lost and self._side(one) == self._side(other) and bool({one, other} & self._fog)

    def _boxes(self, name: str) -> set[str]:
        """The running fog boxes to which a chain leads."""
        found, ends = set(), [name]
        for end in ends:
            new = {box for box in self._running - found if self._pair(end, box)}
            found |= new
            ends += new
        return found


class History:
    def __init__(self, world: Path, run: Path, offers: Iterable[tuple]) -> None:
        """`offers` are (time, device, context, version, confidence), in order of time."""
        self._fog = {row["device"] for row in rows(world / "devices.csv") if row["kind"] == "fog"}
        self.up, self.wipes_s = defaultdict(lambda: Steps(True)), defaultdict(list)
        self.networks, self.slow_starts = Steps(Network([], [], self._fog, self._fog)), 0
        self._events_s: list[float] = []
        self._read_events(run)
        self.offers, self.tags = defaultdict(dict), set()
        for at_s, name, context, version, confidence in offers:
            steps = self.offers[context].setdefault(name, Steps(0.0))
            self._wipe(steps, name, at_s)
            steps.set(at_s if at_s > 0 else -inf, confidence)
            self.tags.add((name, context, version, confidence))
        for context, offers_of in self.offers.items():
            for name, steps in offers_of.items():
                self._wipe(steps, name, inf)
            ranked = [(max(steps.values), name, steps) for name, steps in offers_of.items()]
            self.offers[context] = sorted(ranked, key=lambda offer: -offer[0])
        self._reach = cache(self._reach)

    def _wipe(self, steps: Steps, name: str, until_s: float) -> None:
        for at_s in self.wipes_s[name]:
            if steps.times_s[-1] < at_s <= until_s:
                steps.set(at_s, 0.0)

    def _read_events(self, run: Path) -> None:
        cuts, blocks, down, paused, started_s = [], [], set(), set(), {}
        for row in sorted(rows(run / "events.csv"), key=lambda row: float(row["at_s"])):
            at_s, action, names = float(row["at_s"]), row["action"], row["devices"].split()
            self._events_s += [at_s] * (action not in ("absent", "ready"))
            if action in ("partition", "heal"):
                cuts.append(set(names)) if action == "partition" else cuts.remove(set(names))
            elif action in ("block", "unblock"):
                block = set(names[: names.index(">")]), set(names[names.index(">") + 1 :])
                blocks.append(block) if action == "block" else blocks.remove(block)
            else:
                if action == "start":  # which does nothing to a device that has been started
                    names = [name for name in names if name in down and name not in started_s]
                for name in names:
                    (paused.add if action == "pause" else paused.discard)(name)
                    if action not in ("pause", "resume"):
                        (down.discard if action == "ready" else down.add)(name)
                    running = name not in down and name not in paused
                    self.up[name].set(-inf if action == "absent" else at_s, running)
                    if action in ("start", "wipe"):
                        started_s[name] = at_s
                    elif name in started_s:
                        self.slow_starts += at_s - started_s.pop(name) > READY_WITHIN_S
                    if action == "wipe":
                        self.wipes_s[name].append(at_s)
                if self._fog.isdisjoint(names):
                    continue
            network = Network(list(cuts), list(blocks), self._fog, self._fog - down - paused)
            self.networks.set(at_s, network)

    def _reach(self, one: str, other: str) -> Spans:
        return self.networks.spans(lambda network: network.joins(one, other))

    def _standing(self, context: tuple, due_s: float, above: float) -> Iterable[tuple]:
        """The offers of running devices, each at its lowest in the question's window."""
        for highest, name, steps in self.offers.get(context, ()):
            if highest <= above:
                break
            if all(self.up[name].during(due_s, due_s + WINDOW_S)):
                yield highest, min(steps.during(due_s, due_s + WINDOW_S)), name, steps

    def is_stable(self, due_s: float) -> bool:
        ends_s = due_s - STABLE_AFTER_S, due_s + WINDOW_S
        return len({bisect_right(self._events_s, at_s) for at_s in ends_s}) == 1

    def offer(self, context: tuple, node: str, at_s: float) -> float:
        offers = (steps for _, name, steps in self.offers.get(context, ()) if name == node)
        return next((steps.during(at_s, at_s)[0] for steps in offers), 0.0)

    def best(self, asker: str, context: tuple, due_s: float) -> float:
        best, networks = 0.0, self.networks.during(due_s, due_s + WINDOW_S)
        if all(self.up[asker].during(due_s, due_s + WINDOW_S)):
            for highest, lowest, name, _ in self._standing(context, due_s, 0):
                if highest <= best:
                    break
                if lowest > best and all(network.joins(asker, name) for network in networks):
                    best = lowest
        return best

    def better(self, context: tuple, due_s: float, confidence: float) -> list[tuple[str, Spans]]:
        """Who offers a tenth more than that, and when it has run since it began to."""

        def beats(offer: float) -> bool:
            return confidence < 0.9 * offer - 1e-9

        found = []
        for _, lowest, name, steps in self._standing(context, due_s, confidence / 0.9):
            if beats(lowest):
                stood = [span for span in steps.spans(beats) if span[0] <= due_s < span[1]]
                found.append((name, overlap(stood, self.up[name].spans())))
        return found

    def knew(
        self, witness: str, attentive: Spans, expert: str, offered: Spans, at_s: float
    ) -> bool:
        lately = [(at_s - MEMORY_S - NEWS_S, at_s)]
        spans = reduce(overlap, (lately, offered, attentive, self._reach(witness, expert)))
        return any(to_s - from_s >= NEWS_S for from_s, to_s in spans)
