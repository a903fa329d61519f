"""What a certificate allows its device to be."""

from typing import Final, Literal, TypeAlias

Role: TypeAlias = Literal["phone", "relay", "fog"]
"""A relay is a phone that may serve as a hub."""
ROLES: Final[tuple[Role, ...]] = ("phone", "relay", "fog")
"""Each allows all that those before it do."""


def sector_name(text: str) -> str:
    """`North` and ` north` are one sector. Raises ValueError."""
    name = " ".join(text.split()).casefold()
    if not name.isprintable() or len(name.encode()) > 64:
        raise ValueError("a sector's name is up to 64 bytes of plain text")
    return name
