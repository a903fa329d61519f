"""What devices and keepers must agree on about records and answers."""

from datetime import date
from hashlib import blake2s
from math import isfinite
from typing import Final
from zlib import crc32

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.context import describe_slot
from hivewise.routing.greetings import encode
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Record

LIVE_S: Final = 250.0
"""The lease on the offers of a device that is asked live. A dead one causes labels for this long,
and with less it would have to renew them more than once a minute."""
LEAST_SHARE: Final = 0.8
"""Of the lease, for which a record lasts."""
_LAST_DAY: Final = date.max.toordinal()
MOST_HOMES: Final = 8
HELD_S: Final = 10.0
"""An entry gives up a record that has no receipt by then. Its device sends it again."""


def seal_of(mark: int, zone: int) -> bytes:
    """`mark` is what the authority lists when it revokes a key. Until then no keeper knows it, so
    seals do not join a phone's records.
    """
    return blake2s(b"%d %d" % (mark, zone), digest_size=8).digest()


def size_of(record: Record) -> int:
    return len(encode(record))


def has_figures(record: Record) -> bool:
    return bool(record.items or record.coming)


def register_of(city: CityMap) -> int:
    return crc32(city.register.encode())


def is_of_its_day(calendar: Calendar, slot: int, day: int) -> bool:
    """An asker that has just woken may not know that the date has been made a holiday."""
    if not 0 < day <= _LAST_DAY:
        return True
    return calendar.days_of(date.fromordinal(day)) == describe_slot(slot)[0]


def confidence_of(answer: Answer | None) -> int:
    return 0 if answer is None else round(answer.estimate.confidence * 1000)


def is_near(confidence: int, best: int) -> bool:
    return 10 * confidence >= 9 * best


def is_sound(answer: Answer) -> bool:
    """So that no peer can hand an app what JSON cannot carry."""
    e = answer.estimate
    times = e.seconds > 0 and e.low_s > 0 and e.high_s > 0
    return (
        times
        and 0 < e.confidence <= 1
        and isfinite(e.seconds + e.low_s + e.high_s + e.variance + e.entropy)
    )
