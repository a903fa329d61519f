"""Has release 0.6.0 write a phone's folder with a long past:  PYTHON make_lived.py OUT.tar.gz

PYTHON is that of an installed 8358577. `test_lived_store.py` opens the result, `lived_4.tar.gz`.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from datetime import date, datetime, timedelta
from pathlib import Path
from unittest.mock import patch
from zoneinfo import ZoneInfo

from hivewise.api.device import Erasure
from hivewise.files.observations import read_rows
from hivewise.model.areas import Area
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import split
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.sqlite.database import Database, StoreUnwritable
from hivewise.node.store.store import Store

ZONE, TODAY, HOLIDAY = ZoneInfo("Europe/Copenhagen"), date(2027, 1, 4), date(2026, 12, 18)
WAITING, CLOSED, GUARDED, PRIVATE, ERASED, PENDING, HELD, NAMED, AUTUMN = range(62, 80, 2)
RAISED = 1000
"""The second map's ids are so much higher, and it lacks the closed road."""


def street(raised=0, without=None):
    roads = (n for n in range(90) if n != without)
    return CityMap(Segment(n + raised, n, n + 1, 200.0 * n + 100, 0.0, 200.0, 30.0) for n in roads)


def week(segment, seconds=(58, 60, 62), ids=False):
    return [(segment, f"2026-12-{15 + n}T08:10", s, f"a/{n}" * ids) for n, s in enumerate(seconds)]


COMMUTES = [
    (n, (datetime(2026, 12, day, 6, 45) + timedelta(seconds=30 * n)).isoformat() + "Z", 30, "")
    for day in (7, 8, 9, 10, 11)
    for n in range(60)
]
REPEATED_HOUR = [(AUTUMN, f"2026-10-25T0{hour}:20Z", 60, "") for hour in (0, 0, 1, 1)]
LOGS = [
    (COMMUTES, "van"),
    (week(WAITING) + week(CLOSED) + week(PRIVATE) + week(GUARDED, (60, 61, 62, 90)), None),
    ([(n, "2026-12-21T08:10", 85, "") for n in (WAITING, CLOSED)], None),
    (week(NAMED, ids=True), None),
    (week(NAMED, ids=True), "fleet/bus"),
    (REPEATED_HOUR, None),
    (REPEATED_HOUR, "night"),
]


def observe(store, home, rows, source=None, raised=0):
    lines = (f"{n + raised * (n != CLOSED)},{time},rain,{s},{id}\n" for n, time, s, id in rows)
    (path := home / "log.csv").write_text("segment,time,weather,seconds,id\n" + "".join(lines))
    return store.add([[o for _, o in read_rows(path, None, ZONE, source=source)]])[0][0]


def main(out, home):
    def start(city, *holidays):
        settings = {"calendar": Calendar.of(holidays=holidays), "freshness": Freshness(ZONE)}
        return Store(home / "data", city, TODAY, zone=ZONE, **settings)

    store = start(street())
    for rows, source in [*LOGS, (week(ERASED) + week(PENDING), None)]:
        observe(store, home, rows, source)
    observe(store, home, [(HELD, datetime.now(ZONE).isoformat(), 60, "")])
    store.set_private_areas([Area(200.0 * PRIVATE + 100, 0, 10)])
    store.close()
    store = start(street(RAISED, CLOSED), HOLIDAY)
    shutil.copy(home / "data/observations.db", home / "older.db")
    store.erase(Erasure(segments=[ERASED + RAISED]))
    with patch.object(Database, "transaction", side_effect=StoreUnwritable("the disk is full")):
        assert store.erase(Erasure(segments=[PENDING + RAISED])).pending
    offers = [[*split(context), e.seconds] for context, e in store.snapshot().estimates.items()]
    withheld = [[one.segment, one.why] for one in store.withheld()]
    report = {"count": store.count, "offers": offers, "withheld": withheld}
    store.close()
    (home / "report.json").write_text(json.dumps(report))
    with tarfile.open(out, "w:gz") as archive:
        for path in [*home.glob("data/*"), home / "older.db", home / "report.json"]:
            archive.add(path, path.relative_to(home))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(sys.argv[1], Path(folder))
