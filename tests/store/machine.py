"""Plays a random life on a real store, and checks every step against a plain list.

    python -m tests.store.machine FIRST_SEED SEEDS [STEPS]

The list knows roads by their permanent ids. The store is given either editions in those ids, or
plain CSV maps that number the same roads anew. A kill is a real one, of a forked process.
"""

import logging
import os
import shutil
import sqlite3
import sys
import traceback
from collections import Counter
from contextlib import closing, nullcontext
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta
from itertools import count, pairwise
from math import exp, hypot, log
from pathlib import Path
from random import Random
from statistics import stdev
from tempfile import TemporaryDirectory
from unittest.mock import patch

from msgspec.structs import replace

from hivewise.api.device import Erasure, Switches
from hivewise.model.areas import Area
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import TOUCHING_M, CityMap, Segment, Successor
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.model.revising import revise
from hivewise.node.store.erase import run as erasing
from hivewise.node.store.learn import cache
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import Store, StoreUnwritable
from tests.store.trips import TODAY, by_hour, files_of, full_disk, replace_store, roads_in

WEEKDAYS = [day for n in range(28) if (day := date(2025, 12, 1) + timedelta(n)).weekday() < 5]
SURELY_SHOWN = 8
"""So many observations of a road's own are published, whatever waits for a step."""
DISK_CALLS = {"execute", "executemany", "fsync", "write", "pwrite", "rename", "unlink", "truncate"}


@dataclass
class Truth:
    rows: list = field(default_factory=list)
    areas: tuple = ()
    share: bool = True

    def copy(self):
        return Truth(list(self.rows), self.areas, self.share)


@dataclass
class Backup:
    folder: Path
    truth: Truth
    undone: set
    erases: list = field(default_factory=list)
    """Those since, each as a test of a row."""
    is_outdated: bool = False
    may_seem_outdated: bool = False


def name_of(row):
    return row.id and (f"{row.source}/{row.id}" if row.source else row.id)


def reaches(area, road):
    return hypot(road.x - area.x, area.y) <= area.radius_m + road.length_m / 2


def widened(area):
    """As a phone withholds it."""
    return Area(area.x // 500 * 500 + 250, 250, area.radius_m + 360)


def shares_a_stretch(road, other):
    return (road.length_m + other.length_m) / 2 - abs(road.x - other.x) > TOUCHING_M


class Machine:
    def __init__(self, home, seed):
        self.home, self.app, self.data = home, home / "app", home / "app/data"
        self.random, self.serials = Random(seed), count(100)
        self.publishes, self.is_phone = seed % 3 > 0, seed % 4 == 3
        ends = [0, 400, 1000, 1480, 2400, 2760, 3560, 4120, 5200, 5640, 6360]
        pairs = enumerate(pairwise(ends), 1)
        street = [Segment(n, n, n + 1, (a + b) / 2, 0.0, b - a + 0.0, 9.0) for n, (a, b) in pairs]
        self.open = {road.segment: road for road in street}
        self.every_road, self.successors = dict(self.open), {}
        self.pace = {id: 0.08 * 1.25 ** (id % 4) for id in self.open}
        self.city, self.offset, self.calendar = CityMap(street), 0, Calendar()
        self.truth, self.logs, self.sent, self.backups, self.story = Truth(), [], [], [], []
        self.revived, self.undone = [], set()
        (self.app / "keys").mkdir(parents=True)
        self.start()

    def start(self):
        self.store = Store(
            self.data,
            self.city,
            WEEKDAYS[-1],
            calendar=self.calendar,
            freshness=Freshness(UTC, hide_ends=False) if self.is_phone else None,
            stamp=self.app / "keys/stamp",
        )
        self.reader = self.store.publish_to(lambda publication: self.reader.apply(publication))

    def step(self):
        changes = {self.observe: 8, self.import_again: 2, self.erase: 4, self.control: 2}
        others = {self.new_map: 3, self.holiday: 1, self.restart: 2, self.back_up: 2}
        others |= {self.restore: 2, self.erase_under_load: 1}
        [act] = self.random.choices([*changes, *others], [*changes.values(), *others.values()])
        [fault] = self.random.choices(["", "full disk", "kill"], [6, 1, 2])
        self.story.append(f"{act.__name__} {fault}")
        if act in others:
            may_fill = act in (self.new_map, self.holiday, self.restart)
            with self.full_disk() if fault == "full disk" and may_fill else nullcontext():
                act()
        elif fault == "kill":
            self.killed_in(act)
        elif fault:
            self.on_a_full_disk(act)
        else:
            act()()
        self.check_what_is_shown(is_settled=False)
        self.settle()
        self.check()

    def full_disk(self):
        return full_disk((self.data / "controls.1").stat().st_size)

    def settle(self):
        self.store.tend(self.store.today)
        while self.store.is_busy:
            self.store.work()

    # Each of these four changes the list, and returns the call that should do so to the store.

    def observe(self):
        random, rows = self.random, []
        source, is_named = random.choice([None, "van", "bus"]), random.random() < 0.6
        # An app on an old edition may name a retired road.
        known = self.every_road if self.publishes and random.random() < 0.2 else self.open
        roads = random.sample(sorted(known), 2)
        for _ in range(random.choice([1, 1, 2, 5, 12, 30])):
            road, n = self.every_road[random.choice(roads)], next(self.serials)
            time = datetime.fromordinal(random.choice(WEEKDAYS).toordinal())
            time += timedelta(hours=8, seconds=random.randint(700, 2900))
            seconds = road.length_m * self.pace[road.segment] * random.uniform(0.99, 1.01)
            labels = {"id": f"<{n}>"} if is_named else {"repeat": 1}
            journey = random.choice([None, "to work", "to town"])
            row = Observation(road.segment, time, "clear", seconds, source=source, journey=journey)
            row = replace(row, map_told=True, if_erased="store")
            rows.append(replace(row, **labels))
            if not is_named and random.random() < 0.1:
                rows.append(replace(row, repeat=2))
        self.logs.append(rows)
        self.sent += rows
        return self.send(rows)

    def import_again(self):
        log = self.random.choice(self.logs or [[]])
        return self.send([row for row in log if self.publishes or row.segment in self.open])

    def send(self, rows):
        new = [row for row in rows if row not in self.truth.rows]
        self.truth.rows += new

        def call():
            sent = [replace(row, segment=row.segment + self.offset) for row in rows]
            [receipt], _ = self.store.add([sent])
            assert (receipt.stored, receipt.duplicates) == (len(new), len(rows) - len(new)), receipt

        return call

    def erase(self, meanwhile=lambda: None):
        erasure, matches = self.some_erasure()
        self.story.append(f"  {erasure}")
        before = len(self.truth.rows)
        self.truth.rows = [row for row in self.truth.rows if not matches(row)]
        gone = before - len(self.truth.rows)
        for backup in self.backups:
            backup.erases.append(matches)
            backup.is_outdated = True

        def call():
            reply = self.store.begin_erase(erasure)
            while self.store.is_busy:
                meanwhile()
                self.store.work()
            assert reply().erased == gone, (reply(), gone)
            self.undone = set()

        return call

    def some_erasure(self):
        random, filters, tests = self.random, {}, []
        if random.random() < 0.05:
            return Erasure(everything=True), lambda _: True
        kinds = random.sample(
            ["ids", "segments", "area", "period", "sources", "journeys"], random.choice([1, 2, 2])
        )
        if "ids" in kinds:
            some = random.sample(self.sent, min(len(self.sent), random.randint(1, 20)))
            filters["ids"] = [name_of(row) for row in some if row.id]
            tests.append(lambda row: name_of(row) in filters["ids"])
        if "segments" in kinds:
            ids = random.sample(sorted(self.every_road if self.publishes else self.open), 2)
            filters["segments"], named = [id + self.offset for id in ids], self.leading_to(ids)
            later = ((id, heir) for id in ids for heir in self.descendants(id))
            named |= {heir for id, heir in later if self.became(id, heir)}
            tests.append(lambda row: row.segment in named)
        elif "area" in kinds:
            filters["area"] = area = self.some_area()
            inside = {id for id, road in self.every_road.items() if reaches(area, road)}
            inside |= self.leading_to(inside & self.open.keys())
            tests.append(lambda row: row.segment in inside)
        if "period" in kinds:
            since = datetime.fromordinal(random.choice(WEEKDAYS).toordinal())
            filters |= {"since": since, "until": since + timedelta(random.randint(1, 6))}
            tests.append(lambda row: since <= row.time < filters["until"])
        if "sources" in kinds:
            filters["sources"] = [random.choice(["van", "bus"])]
            tests.append(lambda row: row.source in filters["sources"])
        if "journeys" in kinds:
            filters["journeys"] = ["to town"]
            tests.append(lambda row: row.journey == "to town")
        return Erasure(**filters), lambda row: all(test(row) for test in tests)

    def control(self):
        truth = self.truth
        for backup in self.backups:
            backup.is_outdated = True
        if not truth.share or self.random.random() < 0.3:
            truth.share = not truth.share
            return lambda: self.store.switch(Switches(share=truth.share))
        truth.areas = (self.some_area(),) * (self.random.random() < 0.7)
        return lambda: self.store.set_private_areas(truth.areas)

    def some_area(self):
        road = self.open[self.random.choice(sorted(self.open))]
        return Area(road.x + road.length_m * self.random.uniform(-0.4, 0.4), 0.0, 7.3)

    def heirs(self, id):
        return self.descendants(id) & self.open.keys()

    def descendants(self, id):
        """Itself, and each later road that has had some of its stretch."""
        first, found = self.every_road[id], [id]
        for road in found:
            later = (self.every_road[heir] for heir in self.successors.get(road, ()))
            found += [s.segment for s in later if shares_a_stretch(first, s)]
        return set(found)

    def became(self, id, heir):
        """Not if it only got what a junction may move by."""
        one, other = self.every_road[id], self.every_road[heir]
        shared_m = (one.length_m + other.length_m) / 2 - abs(one.x - other.x)
        return shared_m >= min(0.3 * one.length_m, 0.3 * other.length_m, 125)

    def leading_to(self, ids):
        return {id for id in self.every_road if self.descendants(id).intersection(ids)}

    def erase_under_load(self):
        def meanwhile():
            self.check_what_is_shown(is_settled=False)
            self.observe()()

        self.erase(meanwhile)()

    def on_a_full_disk(self, act):
        before = self.truth.copy()
        with self.full_disk():
            try:
                act()()
            except StoreUnwritable:
                assert act in (self.observe, self.import_again)
                self.truth = before
            for then in self.random.sample([self.restart, self.new_map], self.random.randint(0, 2)):
                self.check_what_is_shown(is_settled=False)
                self.story.append(f"  {then.__name__}")
                then()

    def killed_in(self, act):
        """The call is cut short, so the store may have all of it or none."""
        before, call = self.truth.copy(), act()
        self.store.close()
        serial, calls_left = self.store.wishes.serial, int(2 ** self.random.uniform(0, 9))
        if not (child := os.fork()):
            self.die_in(call, calls_left)
        assert not os.waitpid(child, 0)[1], "the call failed"
        self.start()
        self.settle()
        if act in (self.observe, self.import_again):
            # A commit that was undone leaves its rows in free pages, until the next erase.
            self.undone |= {row.id for row in self.truth.rows[len(before.rows) :]}
            self.truth = before if self.store.count == len(before.rows) else self.truth
        elif self.store.wishes.serial == serial:
            self.truth, self.backups = before, []

    def die_in(self, call, calls_left):
        def count_down(frame, event, function):
            nonlocal calls_left
            calls_left -= event == "c_call" and function.__name__ in DISK_CALLS
            if calls_left <= 0:
                os._exit(0)

        try:
            self.start()
            sys.setprofile(count_down)
            call()
        except BaseException:
            sys.setprofile(None)
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

    def new_map(self):
        random, successors = self.random, {}
        road = self.open[random.choice(sorted(self.open))]
        after = [s for s in self.open.values() if s.from_node == road.to_node]
        closed = sorted(self.every_road.keys() - self.open.keys() - self.successors.keys())
        kind = random.choice(["close", "split", "join"] if self.publishes else ["close", "ids"])
        self.story.append(f"  {kind} {road.segment}")
        if kind == "close" and len(closed) >= random.randint(1, 2):
            self.open[closed[0]] = self.every_road[closed[0]]
        elif kind == "close" and len(self.open) > 5:
            del self.open[road.segment]
        elif kind == "split" and road.length_m > 300:
            cut, half_m = next(self.serials), road.length_m / 2
            first = replace(road, to_node=cut, x=road.x - half_m / 2, length_m=half_m)
            second = replace(road, from_node=cut, x=road.x + half_m / 2, length_m=half_m)
            successors[road.segment] = [Successor(self.build(s), 0.5) for s in (first, second)]
        elif kind == "join" and after and len(self.open) > 5:
            length_m, x = road.length_m + after[0].length_m, road.x + after[0].length_m / 2
            id = self.build(replace(road, to_node=after[0].to_node, x=x, length_m=length_m))
            for part in (road, after[0]):
                successors[part.segment] = [Successor(id, 1.0, part.length_m / length_m)]
        elif kind == "ids":
            self.offset += 1000
        for id, heirs in successors.items():
            del self.open[id]
            self.successors[id] = [heir.segment for heir in heirs]
        roads = [replace(s, segment=id + self.offset) for id, s in self.open.items()]
        edition = self.city.edition + 1
        self.city = (
            revise(self.city, roads, successors, edition=edition)
            if self.publishes
            else CityMap(roads)
        )
        self.either_way(lambda: self.store.set_map(self.city))

    def build(self, road):
        id = next(self.serials)
        self.open[id] = self.every_road[id] = replace(road, segment=id)
        self.pace[id] = self.pace[road.segment]
        return id

    def holiday(self):
        self.calendar = Calendar.of(holidays=[self.random.choice([TODAY, *WEEKDAYS])])
        self.either_way(lambda: self.store.set_calendar(self.calendar))

    def either_way(self, while_running):
        if self.random.random() < 0.6:
            while_running()
        else:
            self.store.close()
            self.start()

    def restart(self):
        before = self.store.snapshot().estimates
        is_settled = not self.store.is_erasing
        self.store.close()
        if self.random.random() < 0.3:
            for path in self.app.rglob("*"):
                os.chown(path, os.getuid(), os.getgid())
        self.start()
        assert not is_settled or self.store.snapshot().estimates == before, "a restart moved them"

    def back_up(self):
        folder = shutil.copytree(self.app, self.home / f"backup-{next(self.serials)}")
        self.story.append(f"  {folder.name}")
        self.backups = [*self.backups[-2:], Backup(folder, self.truth.copy(), set(self.undone))]

    def restore(self):
        if not self.backups:
            return
        backup = self.random.choice(self.backups)
        folders = self.random.choice([(), (), ("data",), ("data", "keys")])
        self.story.append(f"  {backup.folder.name} {folders}")
        self.store.close()
        self.undone |= backup.undone
        erased = [row for row in backup.truth.rows if any(e(row) for e in backup.erases)]
        if not folders:
            replace_store(self.data, (backup.folder / "data" / FILE_NAME).read_bytes())
            self.truth.rows = [row for row in backup.truth.rows if row not in erased]
        else:
            self.revived += erased
            is_in_place, self.truth, self.backups = self.random.random() < 0.5, backup.truth, []
            for name in folders:
                if not is_in_place:
                    shutil.rmtree(self.app / name)
                shutil.copytree(backup.folder / name, self.app / name, dirs_exist_ok=True)
        self.start()
        if folders and backup.is_outdated:
            assert not self.store.wishes.share, "a restore undid a control, and it shares"
        if self.store.wishes.lost:
            has_cause = backup.is_outdated or backup.may_seem_outdated or "keys" in folders
            assert has_cause, "it stopped sharing for no cause"
            assert not self.store.snapshot().estimates
            for share in (True, self.truth.share):
                self.store.switch(Switches(share=share))
        for other in self.backups:
            other.may_seem_outdated = True  # a start that finds trips gone counts that as a control
        # A restored folder need not know of the erases since, but it may come to.
        self.settle()
        stored = self.stored()
        gone = [row for row in self.revived if not stored[row.seconds, row.id]]
        self.truth.rows = [row for row in self.truth.rows if row not in gone]

    def stored(self):
        with closing(sqlite3.connect(self.data / FILE_NAME)) as connection:
            return Counter(connection.execute("SELECT seconds, id FROM trips"))

    def check(self):
        store, rows = self.store, self.truth.rows
        stored, listed = self.stored(), Counter((row.seconds, row.id) for row in rows)
        assert stored == listed, f"lost: {listed - stored}; extra: {stored - listed}"
        assert (store.count, store.delay, store.is_erasing) == (len(rows), None, False)
        assert (store.wishes.areas, store.wishes.share) == (self.truth.areas, self.truth.share)
        content, gone = files_of(self.data), {row.id for row in self.sent} - {r.id for r in rows}
        left = [id for id in gone - self.undone if id and id.encode() in content]
        assert not left, f"{left} are still on the disk"
        self.check_what_is_shown(is_settled=True)

    def check_what_is_shown(self, is_settled):
        shown, truth, times_s = self.store.snapshot().estimates, self.truth, {}
        assert self.reader.estimates == shown, "the publications do not add up to the model"
        areas = [widened(area) if self.is_phone else area for area in truth.areas]
        reached = [s for s in self.every_road.values() for a in areas if reaches(a, s)]
        private = {id for road in reached for id in self.heirs(road.segment)}
        for row in truth.rows if truth.share else ():
            for id in self.heirs(row.segment) - private:
                scale = self.open[id].length_m / self.every_road[row.segment].length_m
                context = replace(row, segment=id + self.offset).context_in(self.calendar)
                times_s.setdefault(context, []).append(row.seconds * scale)
        for segment in roads_in(shown):
            count = sum(len(some) for c, some in times_s.items() if split(c)[0] == segment)
            assert count >= 3, f"{segment} is shown, from {count} observations"
        for context, estimate in by_hour(shown).items():
            # A holiday leaves a context as it was if it would move by less than a step.
            road = [
                s for c, some in times_s.items() if split(c)[0] == split(context)[0] for s in some
            ]
            assert len(road) >= 3, f"{split(context)} is shown, from {len(road)} observations"
            # Rounding moves a time by at most its trips' deviation, and never by over 16%.
            rounding = max(1.1, exp(min(stdev(map(log, road)), 0.16)))
            is_right = min(road) / rounding < estimate.seconds < max(road) * rounding
            assert is_right, f"{split(context)} has {estimate.seconds} s, from {sorted(road)}"
        rows = (replace(row, segment=row.segment + self.offset) for row in truth.rows)
        own = Counter(row.context_in(self.calendar) for row in rows)
        for context in times_s if is_settled else ():
            assert own[context] < SURELY_SHOWN or context in shown, f"{split(context)} is missing"


def play(home, seed, steps):
    with patch.object(erasing, "SLICE", 7), patch.object(cache, "_READING_COST", cache.SLICE):
        machine = Machine(home, seed)
        try:
            for _ in range(steps):
                machine.step()
        except Exception as error:
            error.add_note("\n".join([f"seed {seed}:", *machine.story]))
            raise
        finally:
            machine.store.close()


def main(first, seeds, steps=80, play=play):
    logging.disable()
    failed = []
    for seed in range(first, first + seeds):
        with TemporaryDirectory() as home:
            try:
                play(Path(home), seed, steps)
            except Exception as error:
                failed.append(seed)
                print(f"seed {seed}: {error!r:.200}", flush=True)
                if seeds == 1:
                    raise
    print(f"{len(failed)} of {seeds} seeds failed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
