"""The sizes at which the rule of `deposits/` is checked, and its clauses."""

from typing import Any

from spec.receipts import Clocks, Races, Tables
from spec.shipped import Without
from spec.witnesses import Witnesses

_DISKS = "restart", "wipe", "restore"


def tables(*lists: str, hubs: int, faults: tuple[str, ...] = _DISKS, **more: Any) -> dict[str, Any]:
    """Each list is given as the digits of the zone's keepers."""
    keepers = tuple(tuple(map(int, one)) for one in lists)
    periods = {"LAST_RESORT_S": more.pop("serve_s", 5)}
    return {"lists": keepers, "hubs": hubs, "faults": faults, "periods": periods, **more}


def witnesses(witness: str) -> dict[str, Any]:
    return {"witness": witness, "hubs": 9, "periods": {"window": 20, "ACTIVE_S": 10}}


_TWO, _THREE = tables("01", hubs=6, serve_s=20), tables("012", hubs=6)
_LEASE = tables("01", hubs=6, lease_s=30)
_AND_BACK = tables("0", "1", "0", hubs=6, faults=("new list",))
_SWAPPED = tables("012", "013", hubs=6, faults=("new list",))
_KEEPER, _RELAY, _ASKER = map(witnesses, ("keeper", "relay", "asker"))
_FEW_RESET, _MOST_RESET = {"keepers": 3, "reset": 1}, {"keepers": 3, "reset": 2}

SIZES: dict[type, list[dict[str, Any]]] = {
    Tables: [_TWO, _THREE, _SWAPPED],
    Races: [{}],
    Clocks: [_FEW_RESET, _MOST_RESET, {"keepers": 4, "reset": 1}],
    Witnesses: [_RELAY, _KEEPER, _ASKER],
}

CLAUSES: dict[str, tuple[type, Without, dict[str, Any]]] = {
    "a receipt needs two thirds": (Tables, Without("3 * (one & ~hubs)", "2 * (one & ~hubs)"), _TWO),
    "a spell needs over a third": (Tables, Without("3 * (hubs & one)", "4 * (hubs & one)"), _TWO),
    "a receipt needs half of the keepers": (Tables, Without("2 * copies", "3 * copies"), _THREE),
    "a rebuild needs over half of the disks": (
        Tables, Without("bit_count() > keepers", "bit_count() >= keepers"), _TWO,
    ),
    "disks are counted anew in each spell": (
        Tables, Without("self._disks_since = 0, since", "self._disks_since = self._disks, since"),
        _TWO,
    ),
    "a spell ends with its quorum": (Races, Without("heard_at + PRESENT_S", "heard_at + 6"), {}),
    "a gap ends a spell": (Tables, Without("if not self.spell.lasts(now):", "if False:"), _TWO),
    "a start forgets the watermark": (
        Tables, Without(step="start"), tables("01", hubs=6, serve_s=30, faults=("restart",)),
    ),
    "a wiped disk is not sound": (Tables, Without(step="wipe"), _TWO),
    "a restored disk is not sound": (Tables, Without(step="restore"), _TWO),
    "a new keeper's disk is not sound": (Tables, Without(step="new keeper"), _AND_BACK),
    "nor is one that a list in between left out": (
        Tables, Without(step="lists between"), _AND_BACK,
    ),
    "no spell goes on under an outdated list": (Tables, Without(step="newer list"), _AND_BACK),
    "nor is a receipt given under one": (Tables, Without(step="agreed list"), _SWAPPED),
    "sleepers are served for three minutes": (Tables, Without(") + SERVE_S", ") + 99"), _TWO),
    "a keeper alone waits out the lease": (
        Tables, Without("since + lease_s", "since + lease_s / 2"), _LEASE,
    ),
    "a receipt waits for every keeper that is heard": (Races, Without("not waiting", "True"), {}),
    "and for one that has only just gone": (Races, Without(" + AWAITED_S", ""), {}),
    "a new giver listens first": (
        Races, Without("_most_since + LISTEN_S", "_most_since + SETTLE_S"), {},
    ),
    "a merge counts once the keeper is heard": (
        Races, Without("self.kept_at) + SETTLE_S", "self.kept_at)"), {},
    ),
    "and so does a disk": (Races, Without("if asked_at >= since:", "if True:"), {}),
    "most wall clocks must agree": (Clocks, Without(" - len(against))", ")"), _FEW_RESET),
    "an earlier era wins": (
        Clocks, Without("(-era, ahead_s) > (-self.era, self.ahead_s)", "ahead_s > self.ahead_s"),
        _MOST_RESET,
    ),
    "a young spell does not vouch": (
        Witnesses, Without("max(self.spell.began_at, self._shut_at)", "self._shut_at"), _KEEPER,
    ),
    "nor does a hub that was too busy": (Witnesses, Without("if shut:", "if False:"), _KEEPER),
    "nor does a new keeper": (Witnesses, Without("and seasoned ", ""), _KEEPER),
    "a break matters for a while": (Witnesses, Without("(now - TRUST_S", "(now - 9"), _KEEPER),
    "each relay is a witness": (Witnesses, Without(step="relays"), _RELAY),
    "a witness has not been away": (
        Witnesses, Without("if came and ", "if "), _RELAY,
    ),
    "a witness had not left": (Witnesses, Without("lost_at >= until", "inf >= until"), _ASKER),
    "it was there from the start": (Witnesses, Without("<= since or", "<= until or"), _ASKER),
    "an asker names the hubs that it relied on": (
        Witnesses, Without("if now <= self.active_until:", "if False:"), _ASKER,
    ),
    "an asker that heard no hub labels": (
        Witnesses, Without("self._doubt_at = until", "pass"), _ASKER,
    ),
    "an asker looks for a second side": (Witnesses, Without(step="search"), _ASKER),
    "an asker's disk has its witnesses too": (
        Witnesses, Without(" or bool(self.witnesses(now))", ""), _ASKER,
    ),
    "a wiped asker labels": (Witnesses, Without(step="wiped asker"), _ASKER),
}  # fmt: skip
