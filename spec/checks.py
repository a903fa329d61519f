"""The models with their sizes."""

from typing import Any

from spec import deposits
from spec.cut_offs import CutOffs, Fallen, Rows
from spec.deputies import Deputies
from spec.explore import Verdict, explore
from spec.keepers import Keepers, Moves
from spec.lists import Lists, Rosters, StandIns
from spec.paths import Askers, Hubs, Relays, SteppingDown
from spec.shipped import WINDOW_S, Without, load
from spec.short_cuts import Bridges, Flaps, GivingUp, Outages, Piles, Troubles

Size = dict[str, Any]
"""A model's arguments, and `periods` if it runs with shorter ones than are shipped."""


def short(window_s: int, keep_alive_s: int = 10, refresh_s: int = 10, rest_s: int = 10) -> Size:
    """In whole steps, so that rounding cannot make up for a period that is too short."""
    periods = {"KEEP_ALIVE_S": keep_alive_s, "REFRESH_S": refresh_s, "REST_S": rest_s}
    return {"periods": {"window": window_s, "SPREAD_S": 0, **periods}}


def faults(size: Size, *kinds: str) -> Size:
    return {**size, "faults": kinds}


def hubs(keeper: int, others: int) -> dict[str, int]:
    """The keeper's group is cut off as one, and so are the others."""
    return {"keeper": keeper, "relay": 1, "home": 1, "others": others}


_SPELLS_S = 3.5, 4.5, 5.5, 6.5, 8.5, 10

SIZES: dict[type, list[Size]] = {
    Lists: [
        {"boxes": (3, 4), "changes": 2},
        {"boxes": tuple(range(1, 13)), "changes": 3},
        {"boxes": (1, 2, 3, 4, 5), "changes": 4},
    ],
    Rosters: [{"sizes": (4, 100, 101, 400)}, {"sizes": (1, 4, 100, 101, 250, 1000, 4000)}],
    StandIns: [
        {"boxes": 5, "volunteers": 1, "zones": 3},
        {"boxes": 7, "volunteers": 2, "zones": 12},
        {"boxes": 2, "volunteers": 5, "zones": 12},
    ],
    Hubs: [short(10), short(60)],
    SteppingDown: [short(10), {}],
    Relays: [short(10), short(60)],
    Askers: [short(10), short(40)],
    Deputies: [short(10), short(20)],
    Keepers: [short(10), short(30, 30, 30), short(40, 20, rest_s=20)],
    Moves: [{}],
    CutOffs: [
        faults(short(10)),
        faults(short(10), "silent", "troubled", "anew"),
        faults(short(20, refresh_s=20, rest_s=20), "anew"),
        faults(short(20), "troubled"),
    ],
    Rows: [{"experts": 6, "falls_to": (0, 1)}, {"experts": 7, "falls_to": (0, 1)}],
    Fallen: [{}],
    Piles: [
        {"groups": hubs(1, 5), "spells_s": (5.5,)},
        {"groups": hubs(1, 5), "spells_s": (3.5, 5.5, 6.5), "restart": True},
        {"groups": hubs(3, 3), "spells_s": (3.5, 5.5, 6.5), "restart": True},
        {"groups": hubs(1, 5), "spells_s": _SPELLS_S, "gaps": True},
        {"groups": hubs(3, 3), "spells_s": _SPELLS_S, "gaps": True},
        {"groups": hubs(1, 400), "spells_s": _SPELLS_S},
        {"groups": hubs(150, 250), "spells_s": _SPELLS_S},
    ],
    Troubles: [{}],
    Bridges: [{}],
    Flaps: [{}],
    Outages: [{}],
    GivingUp: [{"turn_s": 8.0, "longest_s": 20.0}, {"turn_s": 4.5, "longest_s": 25.0}],
    **deposits.SIZES,
}
"""The quick one comes first."""


def check(model: type, size: Size, without: Without | None = None) -> Verdict:
    arguments = dict(size)
    periods = dict(arguments.pop("periods", {}))
    window_s = periods.pop("window", WINDOW_S)
    rule = load(getattr(model, "modules", ()), window_s, periods, without or Without())
    return explore(model(rule, **arguments))
