"""An agency with one line through the town of square blocks, and its feed."""

import datetime as dt
import zipfile
from zoneinfo import ZoneInfo

from bench.rides.buses import encoded
from hivewise.transit.positions import Position, Snapshot
from tests.rides.grid import drive, place

ZONE = ZoneInfo("Europe/Copenhagen")
WAY = [
    *[(x, 0) for x in range(9)],
    *[(8, y) for y in range(1, 5)],
    *[(x, 4) for x in range(7, -1, -1)],
]
STOPS = WAY[::2]
"""Two blocks apart. The timetable allows a minute for each hop."""
MORNING = dt.datetime(2027, 1, 4, 8, tzinfo=ZONE)


def files(way=WAY, starts=(8 * 3600,), shape=True, kind=3):
    stops = way[::2]

    def clock(at_s):
        return f"{at_s // 3600}:{at_s // 60 % 60:02}:{at_s % 60:02}"

    def lat_lon(corner):
        return "{1:.6f},{0:.6f}".format(*place(corner))

    names = {corner: f"s{stops.index(corner)}" for corner in stops}
    tables = {
        "agency": ["agency_name,agency_timezone", f"Tramline,{ZONE.key}"],
        "routes": ["route_id,route_short_name,route_type", f"r,12,{kind}", "train,S1,2"],
        "stops": ["stop_id,stop_lat,stop_lon", *[f"{n},{lat_lon(c)}" for c, n in names.items()]],
        "trips": [
            "route_id,trip_id,trip_headsign,shape_id", "train,express,,",
            *[f"r,t{n},Harbour,line" for n in range(len(starts))],
        ],
        "stop_times": [
            "trip_id,arrival_time,departure_time,stop_id,stop_sequence",
            *[
                f"t{trip},{clock(at_s + 60 * n)},{clock(at_s + 60 * n)},{names[corner]},{n + 1}"
                for trip, at_s in enumerate(starts) for n, corner in enumerate(stops)
            ],
        ],
        "shapes": [
            "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence",
            *[f"line,{lat_lon(corner)},{n}" for n, corner in enumerate(way)],
        ],
    }  # fmt: skip
    wanted = tables.items() if shape else [*tables.items()][:-1]
    return {f"{name}.txt": "\n".join([*lines, ""]) for name, lines in wanted}


def write_gtfs(path, texts=None, **named):
    with zipfile.ZipFile(path, "w") as packed:
        for name, text in (texts or files(**named)).items():
            packed.writestr(name, text)
    return path


def journey(block_s=45.0, every_s=20, start=MORNING, trip="t0", vehicle="v", way=WAY, **named):
    """A message for each fix."""
    fixes = drive(way, block_s, every_s, 5.0, start=start, **named)
    positions = [
        Position(vehicle, trip, int(f.time.timestamp()), (f.lon, f.lat), True) for f in fixes
    ]
    return [Snapshot(one.at_s, [one]) for one in positions]


def write_feed(folder, snapshots):
    folder.mkdir(exist_ok=True)
    for snapshot in snapshots:
        (folder / f"{snapshot.at_s % 997}-{snapshot.at_s}.pb").write_bytes(encoded(*snapshot))
    return folder
