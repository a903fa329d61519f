"""The models with their sizes."""

from typing import Any

from spec.apart import Apart, Doors, Pleadings
from spec.explore import Verdict, explore
from spec.heirs import Heirs
from spec.lists import Lists, Rosters, Successions
from spec.origins import Origins
from spec.pasts import Pasts
from spec.receipts import Clocks, Foundings, Races, Tables
from spec.shipped import WINDOW_S, Without, load
from spec.sides import Sides
from spec.witnesses import Witnesses

Size = dict[str, Any]
"""A model's arguments, and `periods` if it runs with shorter ones than are shipped."""
_DISKS = "restart", "wipe", "restore"


def tables(*lists: str, hubs: int, faults: tuple[str, ...] = _DISKS, **more: Any) -> Size:
    """Each list is given as the digits of the zone's keepers."""
    keepers = tuple(tuple(map(int, one)) for one in lists)
    periods = {"LAST_RESORT_S": more.pop("serve_s", 5)}
    return {"lists": keepers, "hubs": hubs, "faults": faults, "periods": periods, **more}


def pasts(*lists: str, begins: str = "whole", faults: tuple[str, ...] = ("wipe",)) -> Size:
    return {"lists": lists, "begins": begins, "faults": faults}


def witnesses(witness: str) -> Size:
    return {"witness": witness, "hubs": 9, "periods": {"window": 20, "ACTIVE_S": 10}}


def apart(way: str, *troubles: str) -> Size:
    return {"ways": (way,), "troubles": troubles, "periods": {"window": 10, "ACTIVE_S": 10}}


LINKED, NUDGED, IN_A_GROUP = apart("link"), apart("nudges"), apart("link", "group")
TWO, THREE = tables("01", hubs=6, serve_s=20), tables("012", hubs=6)
LEASE = tables("01", hubs=6, lease_s=30)
AND_BACK = tables("0", "1", "0", hubs=6, faults=("new list",))
SWAPPED = tables("012", "013", hubs=6, faults=("new list",))
KEEPER, RELAY, ASKER = map(witnesses, ("keeper", "relay", "asker"))
FEW_RESET, MOST_RESET = {"keepers": 3, "reset": 1}, {"keepers": 3, "reset": 2}

HURRIED = FEW_RESET | {"hurried": True}
NEW = pasts("012", faults=("wipe", "reinstall"))
GROWN, EDITION = pasts("0", "0", "01", "12", begins="new"), pasts("012", begins="edition")
MOVED, LOST = pasts("01", "12", "23"), pasts("012", "012")
REINSTALLED = pasts("01", "02", faults=("reinstall",))
NAMED = pasts("01", "01", begins="new", faults=("wipe", "restore", "reinstall any"))
JOINED = pasts("01", "012", faults=("wipe", "reinstall"))
REPLACED = pasts("012", "013", faults=("reinstall",))
LATE = {"late": True}
DOUBLED = pasts("01", "0123", faults=()) | LATE
FITFUL_HEIR, FITFUL_FORMER, IN_TOUCH = ({"fitful": who} for who in ("heir", "former", ""))
UNEVEN = {"boxes": 1, "changes": 2, "uneven": True}
AGED = UNEVEN | {"ages": True}
RESTORED = {"boxes": 4, "changes": 1, "restores": True}
DEAF = {"deaf": True}
IN_PAIRS = {"spells": ("oo", "ss", "----")}

SIZES: dict[type, list[Size]] = {
    Lists: [
        {"boxes": (3, 4), "changes": 2},
        {"boxes": tuple(range(1, 13)), "changes": 3},
        {"boxes": (1, 2, 3, 4, 5), "changes": 4},
    ],
    Rosters: [{"sizes": (4, 100, 101, 400)}, {"sizes": (1, 4, 100, 101, 250, 1000, 4000)}],
    Successions: [
        {"boxes": 3, "changes": 1},
        {"boxes": 3, "changes": 2},
        {"boxes": 4, "changes": 2},
        RESTORED,
        UNEVEN,
        AGED,
        {"boxes": 3, "changes": 2, "carried": True},
    ],
    Tables: [TWO, THREE, SWAPPED, LEASE],
    Pasts: [
        *[NEW, GROWN, EDITION, MOVED, LOST, REINSTALLED, NAMED, JOINED, REPLACED],
        *[DOUBLED, JOINED | LATE, REINSTALLED | LATE, REPLACED | LATE],
    ],
    Heirs: [FITFUL_HEIR, FITFUL_FORMER, IN_TOUCH],
    Origins: [{}],
    Races: [{}, DEAF, {"lists": True}],
    Foundings: [{}],
    Sides: [{}],
    Clocks: [FEW_RESET, MOST_RESET, {"keepers": 4, "reset": 1}, HURRIED, HURRIED | {"keepers": 2}],
    Witnesses: [RELAY, KEEPER, ASKER],
    Apart: [LINKED, NUDGED, IN_A_GROUP, apart("link", "restart"), apart("nudges", "restart")],
    Pleadings: [{}],
    Doors: [IN_PAIRS, {"spells": ("o", "s", "----")}],
}
"""The quick one comes first."""


def check(model: type, size: Size, without: Without | None = None) -> Verdict:
    arguments = dict(size)
    periods = dict(arguments.pop("periods", {}))
    window_s = periods.pop("window", WINDOW_S)
    rule = load(getattr(model, "modules", ()), window_s, periods, without or Without())
    return explore(model(rule, **arguments))
