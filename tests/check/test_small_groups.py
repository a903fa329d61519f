"""With over 100 fog boxes, a phone is not held to a small group that `block` has cut off."""

from functools import cache
from itertools import product
from random import Random

import numpy as np
import pytest

from hivewise.lab.check import small_groups
from hivewise.lab.check.links import Links
from hivewise.lab.check.run import Run
from hivewise.lab.world import Device
from tests.check.runs import Script


def city(folder, boxes, phones="abc"):
    names = [f"fog{number}" for number in range(boxes)]
    devices = [Device(name, "fog", 10) for name in names] + [Device(n, "phone", 2) for n in phones]
    return Script(folder, devices), names


def missing(folder, boxes=110, apart=10, links=(), events=(), hub=False, recorded=True):
    """At 20 s the expert's boxes are cut off from the others, but not from the busy asker."""
    run, names = city(folder, boxes)
    run.offer("b", 0.9)
    worse, ours, theirs = run.offer("c", 0.5), names[-1], " ".join(names[:apart])
    run.event(20, "block", f"b {theirs} > {' '.join(names[apart:])}")
    run.node("a", -1).volunteered(hub)
    for event in events:
        run.event(*event)
    for span in links:
        run.link("a", "fog0", *span)
    if recorded:
        run.link("b", "fog0", -5)
    run.ask(180, None, "busy")
    way = f"a {ours} c"
    run.ask(200, worse, path=way, vouched_by=ours, links=way if recorded else "")
    labels = run.check()["labels"]
    assert labels["missing_without_exception"] == 1
    return labels["missing"]


RESTART = (50, "kill", "a"), (51, "start", "a"), (52, "ready", "a")


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ({}, 0),
        ({"boxes": 101}, 0),
        ({"boxes": 100, "apart": 1}, 1),
        ({"apart": 11}, 1),
        ({"apart": 11, "events": [(30, "kill", "fog5")]}, 0),
        ({"hub": True}, 1),
        ({"recorded": False}, 1),
        ({"links": [(-5, 9.9)]}, 0),
        ({"links": [(-5, 10.1)]}, 1),
        ({"links": [(189, 189.5)]}, 1),
        ({"links": [(191,)]}, 0),
        ({"links": [(-5,)], "events": RESTART}, 0),
        ({"links": [(-5,), (60, 61)], "events": RESTART}, 1),
        ({"links": [(-5, 15)], "events": [(18, "pause", "fog0"), (90, "resume", "fog0")]}, 1),
    ],
)
@pytest.mark.sweep(quick_every=5)
def test_when_a_phone_is_held_to_reach_boxes_that_are_cut_off(tmp_path, case, expected):
    assert missing(tmp_path, **case) == expected


def test_a_partition_is_judged_as_in_a_small_world(tmp_path):
    run, _ = city(tmp_path, 110)
    run.offer("b", 0.9)
    worse = run.offer("c", 0.5)
    run.event(1, "block", "fog8 > fog9")
    run.event(1, "partition", "a b fog0")
    run.ask(180, None, "busy")
    run.event(195, "partition", "b")
    run.event(195, "heal", "a b fog0")
    run.ask(200, worse, path="a fog1 c", vouched_by="fog1")
    assert run.check()["labels"]["missing"] == 1


class Second:
    """One second of a world of eight boxes, in which a group of one or two is small."""

    def __init__(self, up, cut, blocks):
        self.up, self.cut, self.blocks = set(up), set(cut), list(blocks)
        self.groups, self.pairs = [], cache(self.pairs)
        for box in up:
            near = [g for g in self.groups if self.touches(box, g)]
            self.groups = [g for g in self.groups if g not in near] + [{box}.union(*near)]

    def pairs(self, one, other):
        lost = any(
            a in s and b in r for s, r in self.blocks for a, b in ((one, other), (other, one))
        )
        return not lost and (one in self.cut) == (other in self.cut)

    def touches(self, name, group):
        return name in group or any(self.pairs(name, box) for box in group)

    def is_small(self, group):
        side = {box for box in self.up if (box in self.cut) == (min(group) in self.cut)}
        return len(group) < 3 and side != group

    def is_apart(self, box):
        large = (group for group in self.groups if not self.is_small(group))
        return bool(self.blocks) and not any(self.touches(box, group) for group in large)


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", range(6))
def test_the_exception_agrees_with_its_definition_second_by_second(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(small_groups, "MANY_BOXES", 7)
    monkeypatch.setattr(small_groups, "SMALL_PART", 3)
    (run, boxes), random = city(tmp_path, 8), Random(seed)
    up, cut, blocks, linked, started = set(boxes), [], [], {}, dict.fromkeys("abc", -1)
    apart_s, expected = {}, {}
    for now in range(1, 120):
        box, phone, draw = random.choice(boxes), random.choice("abc"), random.random()
        if draw < 0.3:
            run.link(phone, box, now, now + 0.1)
            linked[phone, box] = now
        elif draw < 0.35:
            run.event(now, "wipe", phone)
            started[phone] = now
        elif draw < 0.5:
            run.event(now, "pause" if box in up else "resume", box)
            up ^= {box}
        elif draw < 0.55:
            run.event(now, "heal" if cut else "partition", " ".join(cut or [box, phone]))
            cut = [] if cut else [box, phone]
        elif draw < 0.7:
            action = "block" if len(blocks) < random.randint(1, 5) else "unblock"
            if action == "block":
                few = random.sample(run.names, random.randint(1, 4))
                blocks.append((few, random.sample(run.names, random.randint(8, 11))))
            named = blocks[-1] if action == "block" else blocks.pop(0)
            run.event(now, action, " > ".join(map(" ".join, named)))
        second = Second(up, cut, blocks)
        apart_s = {box: apart_s.get(box, now) for box in boxes if second.is_apart(box)}
        held = [
            {
                name
                for name in run.names
                if second.touches(name, group)
                if name in boxes
                or not second.is_small(group)
                or max(linked.get((name, box), -99) for box in group)
                >= max(started[name], min(map(apart_s.get, group)) - 10)
            }
            for group in second.groups
        ]
        for pair in product(run.names, [*sorted(up), *"abc"]):
            direct = not blocks or (pair[0] in boxes and up.isdisjoint(pair))
            joined = pair[0] == pair[1] or (direct and second.pairs(*pair))
            expected[*pair, now + 0.5] = joined or any(set(pair) <= names for names in held)
    read = Run(tmp_path, run.finish())
    one, other = (np.array([run.names.index(key[end]) for key in expected]) for end in (0, 1))
    moments = np.arange(len(one)), *[np.array([key[2] for key in expected])] * 2
    found = small_groups.SmallGroups(read, Links(read)).spans(one, other).meets(*moments)
    assert dict(zip(expected, found.tolist(), strict=True)) == expected
    assert (read.timeline.reach.spans(one, other).meets(*moments) & ~found).any()
