"""A record's answers as bytes, from which one can be read without the others.

Nearly every answer is one entry of 26 bytes, since the model publishes three digits of each figure.
What does not fit goes beside the entries, so nothing is rounded. Keepers' disks hold this format,
so it is frozen: tests/deposits/test_packing.py keeps sample bytes.

| Bytes | Holds                                                                     |
| ----- | ------------------------------------------------------------------------- |
| 4     | the slot (10 bits), and the segment's place in `Answers.segments`         |
| 4     | the day (22 bits), and the confidence in thousandths                      |
| 8     | the version (53 bits), the count (7), and what `Answers.odd` has of it    |
| 8     | the codes of the time, the interval's ends and the variance               |
| 2     | the entropy in thousandths                                                |
"""

import struct
from typing import Any, Final

from msgspec import MsgspecError, convert, msgpack, to_builtins
from msgspec.structs import astuple, replace

from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context, context_of
from hivewise.model.estimate import MOST_ODD_DAYS, MOST_TURNS, Estimate
from hivewise.model.news import times_in
from hivewise.model.observation import MIN_SECONDS
from hivewise.routing.greetings import encode
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Item, Record
from hivewise.routing.records import is_sound
from hivewise.routing.saved import Answers, Packed

_ENTRY: Final = struct.Struct("<IIQHHHHh")
_WORD: Final = struct.Struct("<I")
_SIZE: Final = 26
_UNSERVED: Final = (1 << 32) - 1
"""In place of the key of an answer that is unsound, or whose context has come before."""
_DAY_BITS: Final = 22
_LAST_DAY: Final = (1 << _DAY_BITS) - 1
"""It is after the year 9999."""
_VERSION_BITS: Final = 53
_COUNT_BITS: Final = 7
_ODD_AT: Final = _VERSION_BITS + _COUNT_BITS
_HAS_MORE: Final = 1
"""`odd` has the fields of its estimate that follow the figures, such as stops and turns."""
_IS_WHOLE: Final = 2
"""`odd` has all of the item but its day."""
_FIGURES: Final = 7
_NO_MORE: Final = astuple(Estimate(0.0, 0.0, 0.0, 0.0, 0, 0.0, 0.0))[_FIGURES:]
_NO_CODE: Final = -1
_NEGATIVE: Final = 1 << 15
_read_item: Final = msgpack.Decoder(Item).decode
_CODES: Final[dict[float, int]] = {}
_VALUES: Final[list[float | None]] = [None] * (1 << 16)


def _value(code: int) -> float:
    """A code is a sign, a power of ten and three digits."""
    value = _VALUES[code]
    if value is None:
        power, digits = divmod(code % _NEGATIVE, 1000)
        value = _VALUES[code] = float(f"{'-' * (code >= _NEGATIVE)}{digits}e{power - 18}")
    return value


def _code(value: float) -> int:
    if (code := _CODES.get(value)) is not None:
        return code
    if not 1e-16 <= abs(value) < 1e15:
        return _NO_CODE if value else 0
    digits, power = f"{abs(value):.2e}".replace(".", "").split("e")
    code = _NEGATIVE * (value < 0) + 1000 * (int(power) + 16) + int(digits)
    return _CODES.setdefault(value, code) if _value(code) == value else _NO_CODE


def _coded(field: object) -> object:
    if isinstance(field, float):
        return field if (code := _code(field)) == _NO_CODE else code.to_bytes(2)
    return [_coded(one) for one in field] if isinstance(field, list | tuple) else field


def _decoded(field: object) -> object:
    if isinstance(field, bytes):
        return _value(field[0] << 8 | field[1])
    return [_decoded(one) for one in field] if isinstance(field, list) else field


def _thousandths(value: float) -> int:
    """Or a number that no entry has room for."""
    whole = round(1000 * value) if abs(value) < 32 else _NEGATIVE
    return whole if whole / 1000 == value else _NEGATIVE


def may_be_served(item: Item) -> bool:
    said = item.estimate
    fits = len(said.turns) <= MOST_TURNS and len(said.weekdays) <= MOST_ODD_DAYS
    return fits and item.slot <= SLOT_MASK and is_sound(Answer("", item.version, said))


def pack_items(items: list[Item]) -> Answers:
    places, keys = dict[int, int](), set[int]()
    entries, odd = list[bytes](), dict[int, bytes]()
    for item in items:
        said, key = item.estimate, _UNSERVED
        if may_be_served(item):
            key = places.setdefault(item.segment, len(places)) << SLOT_BITS | item.slot
            key = _UNSERVED if key in keys else key
            keys.add(key)
        confidence = 0 if key == _UNSERVED else round(1000 * said.confidence)
        dated = confidence << _DAY_BITS | min(item.day, _LAST_DAY)
        codes = [_code(said.seconds), _code(said.low_s), _code(said.high_s), _code(said.variance)]
        entropy, version, count = _thousandths(said.entropy), item.version, said.count
        is_exact = _NO_CODE not in codes and entropy != _NEGATIVE
        is_exact = is_exact and key != _UNSERVED and confidence / 1000 == said.confidence
        if is_exact and not (version >> _VERSION_BITS or count >> _COUNT_BITS):
            tags, more = count << _VERSION_BITS | version, astuple(said)[_FIGURES:]
            if more != _NO_MORE:
                last = max([n for n in range(len(more)) if more[n] != _NO_MORE[n]])
                odd[len(entries)] = encode(_coded(to_builtins(more[: last + 1])))
                tags |= _HAS_MORE << _ODD_AT
            entries.append(_ENTRY.pack(key, dated, tags, *codes, entropy))
        else:
            odd[len(entries)] = encode(replace(item, day=0))
            entries.append(_ENTRY.pack(key, dated, _IS_WHOLE << _ODD_AT, 0, 0, 0, 0, 0))
    return Answers(list(places), b"".join(entries), odd)


def item_at(answers: Answers, place: int) -> Item:
    entry: Any = _ENTRY.unpack_from(answers.entries, place * _SIZE)
    key: int = entry[0]
    dated: int = entry[1]
    tags: int = entry[2]
    if tags >> _ODD_AT == _IS_WHOLE:
        return replace(_read_item(answers.odd[place]), day=dated & _LAST_DAY)
    figures = (
        _value(entry[3]),
        _value(entry[4]),
        _value(entry[5]),
        (dated >> _DAY_BITS) / 1000,
        tags >> _VERSION_BITS & (1 << _COUNT_BITS) - 1,
        _value(entry[6]),
        entry[7] / 1000,
    )
    if tags >> _ODD_AT:
        more: Any = _decoded(msgpack.decode(answers.odd[place]))
        said = convert([*figures, *more], Estimate)
    else:
        said = Estimate(*figures)
    segment, version = answers.segments[key >> SLOT_BITS], tags & (1 << _VERSION_BITS) - 1
    return Item(segment, key & SLOT_MASK, version, said, dated & _LAST_DAY)


def count_of(answers: Answers | None) -> int:
    return 0 if answers is None else len(answers.entries) // _SIZE


def items_in(answers: Answers | None) -> list[Item]:
    return [] if answers is None else [item_at(answers, n) for n in range(count_of(answers))]


def pack(record: Record) -> Packed:
    if not (record.items or record.coming):
        return Packed(None, record, [])
    coming = [(left_ms, pack_items(items)) for left_ms, items in record.coming]
    items = pack_items(record.items) if record.items else None
    return Packed(items, replace(record, items=[], coming=[]), coming)


def unpack(packed: Packed) -> Record:
    if packed.items is None and not packed.coming:
        return packed.head
    coming = [(left_ms, items_in(answers)) for left_ms, answers in packed.coming]
    return replace(packed.head, items=items_in(packed.items), coming=coming)


def size_of(packed: Packed) -> int:
    """The work that it takes to file, send or save, in answers."""
    coming = sum([count_of(answers) for _, answers in packed.coming])
    return 2 + count_of(packed.items) + len(packed.head.offers) + coming // 2


def is_well_formed(packed: Packed) -> bool:
    """Of one from another hub. A bad one on the disk would raise an error at every start."""
    if packed.head.items or packed.head.coming or (packed.items and not packed.items.entries):
        return False
    try:
        every = [answers for _, answers in packed.coming] + [packed.items] * bool(packed.items)
        return all(answers is not None and _are_well_formed(answers) for answers in every)
    except (MsgspecError, LookupError):
        return False


def _are_well_formed(answers: Answers) -> bool:
    entries, keys = answers.entries, set[int]()
    for place in range(len(entries) // _SIZE):
        at = place * _SIZE
        key, is_odd = _word(entries, at), entries[at + 15] >> _ODD_AT % 8 != 0
        if key == _UNSERVED:
            if entries[at + 15] >> _ODD_AT % 8 != _IS_WHOLE:
                return False
            item_at(answers, place)
        elif key >> SLOT_BITS >= len(answers.segments) or key in keys:
            return False
        elif is_odd or place in answers.odd:
            if not may_be_served(item_at(answers, place)):
                return False
        elif not (0 < confidence_at(answers, place) <= 1000 and _has_times(entries, at)):
            return False
        keys.add(key)
    return len(entries) % _SIZE == 0 and len(set(answers.segments)) == len(answers.segments)


def _has_times(entries: bytes, at: int) -> bool:
    for field in range(at + 16, at + 22, 2):
        if _value(entries[field] | entries[field + 1] << 8) <= 0:
            return False
    return True


# Reading entries without making their answers


def _word(entries: bytes, at: int) -> int:
    return entries[at] | entries[at + 1] << 8 | entries[at + 2] << 16 | entries[at + 3] << 24


def contexts_of(answers: Answers | None) -> list[Context | None]:
    """For each entry. It is None if that is never served."""
    if answers is None:
        return []
    segments, entries, contexts = answers.segments, answers.entries, list[Context | None]()
    for at in range(0, len(entries), _SIZE):
        key = _word(entries, at)
        is_served = key != _UNSERVED
        contexts.append(
            segments[key >> SLOT_BITS] << SLOT_BITS | key & SLOT_MASK if is_served else None
        )
    return contexts


def place_of(answers: Answers, context: Context) -> int | None:
    """Devices send their answers in order, so halving finds nearly all. A search finds the rest."""
    segments, entries = answers.segments, answers.entries
    if context >> SLOT_BITS not in segments:
        return None
    key = segments.index(context >> SLOT_BITS) << SLOT_BITS | context & SLOT_MASK
    low, high = 0, len(entries) // _SIZE
    while low < high:
        middle = (low + high) >> 1
        if (found := _word(entries, middle * _SIZE)) == key:
            return middle
        low, high = (middle + 1, high) if found < key else (low, middle)
    at = entries.find(_WORD.pack(key))
    while at > 0 and at % _SIZE:
        at = entries.find(_WORD.pack(key), at + 1)
    return None if at < 0 else at // _SIZE


def _places(answers: Answers) -> dict[Context, int]:
    return {one: place for place, one in enumerate(contexts_of(answers)) if one is not None}


def differing(old: Answers, new: Answers) -> set[Context]:
    """The contexts whose answers have come, gone or changed."""
    places, changed = _places(old), set[Context]()
    for place, context in enumerate(contexts_of(new)):
        if context is not None:
            was = places.pop(context, None)
            if was is None or not _is_same(old, was, new, place):
                changed.add(context)
    return changed.union(places)


def _is_same(old: Answers, was: int, new: Answers, place: int) -> bool:
    before = old.entries[was * _SIZE + 4 : (was + 1) * _SIZE]
    after = new.entries[place * _SIZE + 4 : (place + 1) * _SIZE]
    return before == after and old.odd.get(was) == new.odd.get(place)


def day_at(answers: Answers, place: int) -> int:
    return _word(answers.entries, place * _SIZE + 4) & _LAST_DAY


def confidence_at(answers: Answers, place: int) -> int:
    return _word(answers.entries, place * _SIZE + 4) >> _DAY_BITS


def times_at(answers: Answers, place: int) -> tuple[float, float]:
    """As `times_in` gives them."""
    if place in answers.odd:
        return times_in(item_at(answers, place).estimate)
    seconds = _value(_word(answers.entries, place * _SIZE + 16) & 0xFFFF)
    return max(seconds, MIN_SECONDS), seconds


def overlaid(answers: Answers | None, later: Answers) -> tuple[Answers, set[Context]]:
    """With the contexts that it changes. A midnight adds no trips, so each keeps its day."""
    old = Answers([], b"") if answers is None else answers
    segments, entries, odd = list(old.segments), bytearray(old.entries), dict(old.odd)
    changed, places = set[Context](), _places(old)
    for place, served in enumerate(contexts_of(later)):
        item = item_at(later, place) if served is None else None
        context = context_of(item.segment, item.slot) if item is not None else served or 0
        if context in changed:
            continue
        changed.add(context)
        if (segment := context >> SLOT_BITS) not in segments and served is not None:
            segments.append(segment)
        key = (
            _UNSERVED
            if served is None
            else segments.index(segment) << SLOT_BITS | context & SLOT_MASK
        )
        to = places.get(context)
        day, to = (
            (day_at(later, place), len(entries) // _SIZE) if to is None else (day_at(old, to), to)
        )
        start = _WORD.pack(key) + _WORD.pack(confidence_at(later, place) << _DAY_BITS | day)
        entries[to * _SIZE : (to + 1) * _SIZE] = (
            start + later.entries[place * _SIZE + 8 : (place + 1) * _SIZE]
        )
        odd.pop(to, None)
        if place in later.odd:
            odd[to] = later.odd[place]
    return Answers(segments, bytes(entries), odd), changed


def with_days(answers: Answers, days: dict[int, int]) -> Answers:
    """Those are by place."""
    entries = bytearray(answers.entries)
    for place, day in days.items():
        dated = confidence_at(answers, place) << _DAY_BITS | min(day, _LAST_DAY)
        _WORD.pack_into(entries, place * _SIZE + 4, dated)
    return replace(answers, entries=bytes(entries)) if days else answers
