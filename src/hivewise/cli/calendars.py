"""Reads the calendar that `ca publish` signs: a config's three settings, or a whole config."""

import datetime as dt
import tomllib
from pathlib import Path
from typing import Annotated, Final

import msgspec

from hivewise.files.table import FileError, open_lines
from hivewise.model.calendar import Calendar
from hivewise.node.config import Config

_MAX_HOLIDAYS: Final = 2000
"""Every phone fetches them all with each edition."""


class _Settings(msgspec.Struct, forbid_unknown_fields=True):
    time_zone: str
    weekend: tuple[str, ...] = ("sat", "sun")
    holidays: Annotated[tuple[dt.date, ...], msgspec.Meta(max_length=_MAX_HOLIDAYS)] = ()


def read_calendar(path: Path) -> Calendar:
    """Raises `FileError`."""
    with open_lines(path) as lines:
        text = "".join(lines)
    others = set(Config.__struct_fields__).difference(_Settings.__struct_fields__)
    try:
        given = {name: value for name, value in tomllib.loads(text).items() if name not in others}
        settings = msgspec.convert(given, _Settings)
        return Calendar.of(settings.weekend, settings.holidays, settings.time_zone)
    except (ValueError, msgspec.ValidationError) as error:
        raise FileError(path, None, str(error)) from None
