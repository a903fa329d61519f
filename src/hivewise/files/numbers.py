"""Reads numbers as people write them. One that can be read in two ways is refused."""

import re
from math import isfinite
from typing import Final, Literal, TypeAlias

DecimalMark: TypeAlias = Literal["point", "comma"]

MAX_EXACT: Final = 2**53 - 1
"""Beyond this a float, and so a number in JavaScript, stands for several integers."""

_MINUS: Final = "\N{MINUS SIGN}"
_DECIMAL_COMMA: Final = re.compile(r"[-+]?\d*,\d+(?:[eE][-+]?\d+)?")
_THOUSANDS_OR_DECIMALS: Final = re.compile(rf"[-+{_MINUS}]?[1-9]\d{{0,2}}[.,]\d{{3}}")
_GROUPED: Final = re.compile(
    rf"[-+{_MINUS}]?[1-9]\d{{0,2}}([,.'\u2019 \xa0\u2009\u202f])\d{{3}}(\1\d{{3}})*(?!\1)([.,]\d+)?"
)
_WHOLE: Final = re.compile(r"([-+]?\d+)[.,]0+")


def with_decimal_point(text: str, name: str, decimal: DecimalMark | None) -> str:
    """Settles 1.250 and 1,250 by the mark that the user names, never by the file's other cells."""
    if decimal is None:
        if _THOUSANDS_OR_DECIMALS.fullmatch(text):
            raise _ambiguous(text, name)
        return text
    other = "," if decimal == "point" else "."
    if other in text:
        if not (grouped := _GROUPED.fullmatch(text)) or grouped[1] != other:
            raise ValueError(f"{name} {text[:40]!r} is not a number with a decimal {decimal}")
        text = text.replace(other, "")
    return text.replace(",", ".")


def _ambiguous(text: str, name: str) -> ValueError:
    whole, fraction = re.sub("[.,]", "", text), text.replace(",", ".")
    return ValueError(
        f"{name} {text!r} is ambiguous; write {whole} or {fraction}0, or name the decimal mark"
        " (observe --decimal point|comma, or map_decimal in the config)"
    )


def number(text: str, name: str) -> float:
    """A finite number, with a decimal point or comma. Raises ValueError, naming the column."""
    try:
        value = float(_unjoined(text))
    except ValueError:
        value = _local_number(text, name)
    if not isfinite(value):
        raise ValueError(f"{name} {text[:40]!r} is not a number")
    return value


def _unjoined(text: str) -> str:
    """Python reads 1_5 as 15, where an export means way 1, part 5."""
    if "_" in text:
        raise ValueError(text)
    return text


def _local_number(text: str, name: str) -> float:
    plain = text.replace(_MINUS, "-")
    if "," in plain and _THOUSANDS_OR_DECIMALS.fullmatch(plain):
        raise _ambiguous(text, name)
    if _DECIMAL_COMMA.fullmatch(plain):
        plain = plain.replace(",", ".")
    elif not _THOUSANDS_OR_DECIMALS.fullmatch(plain) and (grouped := _GROUPED.fullmatch(plain)):
        plain = plain.replace(grouped[1], "").replace(",", ".")
    try:
        return float(_unjoined(plain))
    except ValueError:
        cause = f"{name} {text[:40]!r} is not a number"
        raise ValueError(cause if text else f"no {name}") from None


def integer(text: str, name: str) -> int:
    """Never by way of a float, which would change a long id."""
    plain = text.replace(_MINUS, "-")
    try:
        return int(_unjoined(plain))
    except ValueError:
        pass
    whole, grouped = _WHOLE.fullmatch(plain), _GROUPED.fullmatch(plain)
    if whole and not grouped:  # 8.000 may be 8 or 8000
        return int(whole[1])
    if grouped and not grouped[3] and not whole:
        return int(plain.replace(grouped[1], ""))
    cause = f"{name} {text[:40]!r} is not a whole number in plain digits"
    raise ValueError(cause if text else f"no {name}")
