"""What a start does about what it finds on the disk. Nothing here reads or writes a file.

The wishes are in up to three places: the controls' files, the store and the stamp. Any of them may
have been lost, restored or exchanged by itself. `decide` first merges them, so that whatever one of
them withholds stays withheld. The table in `_actions` then says what each finding calls for.
"""

from enum import Flag, auto
from functools import reduce
from operator import or_
from typing import NamedTuple

from msgspec.structs import replace

from hivewise.node.store.rider.settings import Stamp, Wishes, past_the_gap
from hivewise.node.store.store_state import State


class Evidence(NamedTuple):
    copies: tuple[Wishes | None, ...]
    """In the controls' two files."""
    store: State | None = None
    rows: int = 0
    """How many observations the store really has."""
    stamp: Stamp | None = None
    stamp_is_own: bool = False
    """It is no copy, and could have been written at each control."""
    are_own: bool = True
    """At least one of the controls' files is no copy."""
    are_spoilt: bool = False
    are_marked: bool = False
    """As out of date, because the disk refused a control."""
    is_redated: bool = False
    """The folder is of a release that wrote no notes, and was copied without its file times."""
    went_back: bool = False
    """Some file of the folder is a copy."""
    is_suspended: bool = False
    is_suspended_outside: bool = False
    """These two are by the marks in the folder and beside it."""


class Action(Flag):
    NOTHING = 0
    STOP_SHARING = auto()
    """Until the rider says otherwise."""
    ASSUME_RESTORE = auto()
    """Heed a suspension that is marked outside, and skip the keys that an undone past has used."""
    NOTE_GAP = auto()
    """Observations may be missing, so from now on each erasure is sealed for their return."""
    NOTE_GAP_QUIETLY = auto()
    """The same, but the serial stays, so the stamp still vouches for other copies of the folder."""
    DISTRUST_COPIES = auto()
    """No store from before now is shared unasked."""
    ERASE_MISSED = auto()
    """Open the erasures that were sealed while this store was away."""
    SPARE_STORE = auto()
    """From the last erasure of everything."""


class Decision(NamedTuple):
    wishes: Wishes
    store: State | None
    actions: Action


def _actions(found: Evidence, own: Wishes, wishes: Wishes) -> Action:
    """`own` are the wishes of the folder alone, and `wishes` those of all three places."""
    stamp, store = found.stamp, found.store
    are_copies = bool(own.secret) and not found.are_own
    is_ours = stamp is not None and stamp.folder == own.folder
    is_vouched = stamp and is_ours and found.stamp_is_own and stamp.serial == own.serial
    restored = Action.STOP_SHARING | Action.ASSUME_RESTORE | Action.NOTE_GAP
    table: list[tuple[object, Action]] = [
        # The controls cannot be read, or the disk refused the last.
        (found.are_spoilt or found.are_marked, restored),
        # They are from a backup, and nothing shows that no control was given since.
        (not is_vouched if are_copies else found.is_redated, restored),
        # The stamp knows of a later control.
        (stamp and is_ours and own.serial < stamp.serial, restored),
        # Another folder was last in this place. Its rider may have withheld something.
        (stamp and not is_ours, Action.NOTE_GAP),
        (stamp and not is_ours and stamp.withholds, restored),
        # Files were put back, so observations since the backup may be missing.
        (found.went_back, Action.NOTE_GAP_QUIETLY),
    ]
    if store is not None:
        is_own = store.wishes.secret in (b"", wishes.secret)
        missed_all = is_own and store.emptied < wishes.emptied
        ran_on = missed_all and found.rows and 0 < wishes.emptied_at < store.changed_at
        is_old = found.rows and serial_of(store) < wishes.trusted_from
        missed = Action.STOP_SHARING | Action.ERASE_MISSED
        table += [
            # The store is another folder's.
            (store.wishes.secret not in (b"", own.secret), Action.NOTE_GAP),
            # Another program changed its rows, so erased ones may be back.
            (found.rows != store.count and wishes.erased, Action.STOP_SHARING),
            # It got observations elsewhere, after everything was erased here.
            (ran_on, Action.STOP_SHARING | Action.SPARE_STORE),
            # It was away during an erasure, which so could take no fingerprints of its rows.
            (is_old and (ran_on or not missed_all), missed),
            # An erasure still waits in the controls, but the store has gone on without it.
            (_overtaken(wishes, store), missed | Action.NOTE_GAP | Action.DISTRUST_COPIES),
        ]
    return reduce(or_, (actions for finding, actions in table if finding), Action.NOTHING)


def decide(found: Evidence, new: Wishes) -> Decision:
    """`new` has the present time for its serial, and a secret and a key that were just drawn."""
    store = found.store
    in_store, added_under = (store.wishes, store.added_under) if store else (None, 0)
    latest = max(filter(None, found.copies), key=lambda wishes: wishes.serial, default=None)
    own = _reconciled(latest, in_store, found.are_own and not found.are_marked, added_under)
    wishes = _with_stamp(own, found)
    if in_store is not None and in_store.secret not in (b"", own.secret):
        # No erasure that was asked of this folder has seen its observations.
        wishes = replace(wishes, trusted_from=max(wishes.trusted_from, wishes.erased_at))
        wishes = _with_past_of(in_store, wishes)
    actions = _actions(found, own, wishes)
    wishes = replace(
        wishes, secret=wishes.secret or new.secret, suspended=wishes.suspended or found.is_suspended
    )
    if store is not None:
        # An erasure that another store missed is not for this one, which may have later rows.
        overtaken = _overtaken(wishes, store)
        kept = (e for e in wishes.pending if e.missed_at <= store.wishes.serial)
        wishes = replace(wishes, pending=tuple(e for e in kept if e.given_at not in overtaken))
    now = max(wishes.serial + 1, wishes.trusted_from, new.serial)
    if Action.STOP_SHARING in actions:
        wishes = replace(wishes, share=False, lost=True, serial=now)
    if Action.ASSUME_RESTORE in actions:
        suspended = wishes.suspended or found.is_suspended_outside
        wishes = replace(wishes, suspended=suspended, key=wishes.key and wishes.key.after_restore())
    if Action.NOTE_GAP in actions:
        wishes = replace(wishes, gap_at=now)
    if Action.DISTRUST_COPIES in actions:
        wishes = past_the_gap(wishes)
    if found.copies != (wishes, wishes):
        wishes = replace(wishes, serial=max(now, wishes.gap_at, wishes.erased_at))
    if Action.NOTE_GAP_QUIETLY in actions:
        wishes = replace(wishes, gap_at=now)
    if store is not None and Action.SPARE_STORE in actions:
        store = replace(store, emptied=wishes.emptied, erased=0)
    return Decision(replace(wishes, key=wishes.key or new.key), store, actions)


def obeying(store: State, wishes: Wishes) -> State:
    """The store's counts of erasures stay behind the wishes' only if it has those still to do."""
    is_behind = (store.emptied, store.erased) < (wishes.emptied, wishes.erased)
    # Otherwise it is ahead only if it is from a past that a restore has undone.
    is_erasing = store.emptied == wishes.emptied and wishes.pending
    if store.wishes.secret not in (b"", wishes.secret) or not (is_behind or is_erasing):
        store = replace(store, emptied=wishes.emptied, erased=wishes.erased)
    return replace(store, wishes=replace(wishes, pending=()))


def serial_of(store: State) -> int:
    return max(store.wishes.serial, store.wishes.gap_at)


def _overtaken(wishes: Wishes, store: State) -> set[int]:
    since = {e.given_at for e in wishes.pending if 0 < e.given_at < store.added_under}
    return since - dict(store.erasing).keys()


def _with_stamp(wishes: Wishes, found: Evidence) -> Wishes:
    """What it knows passes to any older folder, and to a new one in its folder's place."""
    if (stamp := found.stamp) is None:
        return wishes
    if stamp.serial <= wishes.serial and (stamp.folder == wishes.folder or found.are_own):
        return wishes
    erased_at = max(wishes.erased_at, stamp.erased_at)
    return replace(
        wishes,
        serial=max(wishes.serial, stamp.serial),
        suspended=wishes.suspended or stamp.suspended,
        relay=False if stamp.refuses_to_relay else wishes.relay,
        live=stamp.live or wishes.live,
        erased_at=erased_at,
        trusted_from=erased_at,
        key=stamp.key or wishes.key,
    )


def _reconciled(
    own: Wishes | None, in_store: Wishes | None, own_is_latest: bool, added_under: int
) -> Wishes:
    if own is None or in_store is None:
        return own or in_store or Wishes()
    if own.secret == in_store.secret:
        if in_store.serial <= own.serial:
            return own
        if not own_is_latest:  # a store takes no trips while an erasure waits
            return replace(in_store, pending=() if added_under > own.serial else own.pending)
    # The store is from another folder, an earlier format or a past that a restore has undone.
    # Neither is the later, so both hold.
    return replace(
        own,
        share=own.share and in_store.share,
        relay=own.relay if own.relay is not None else in_store.relay,
        suspended=own.suspended or in_store.suspended,
        live=in_store.live or own.live,
        areas=tuple(dict.fromkeys(own.areas + in_store.areas)),
        landmarks=own.landmarks + in_store.landmarks,
    )


def _with_past_of(in_store: Wishes, own: Wishes) -> Wishes:
    """A folder that has erased nothing becomes that of the store which is put into it.

    Its secret chose where the ends of trips stop, and its later copies are then known again.
    """
    if own.emptied or own.erased or own.pending:
        return own
    return replace(
        own,
        secret=in_store.secret,
        serial=max(own.serial, in_store.serial),
        emptied=in_store.emptied,
        erased=in_store.erased,
        erased_at=max(own.erased_at, in_store.erased_at),
        trusted_from=max(own.trusted_from, in_store.trusted_from),
        key=own.key if own.key and own.key.step else in_store.key or own.key,
    )
