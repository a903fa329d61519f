"""What a certificate allows its device to be."""

from typing import Final, Literal, TypeAlias

Role: TypeAlias = Literal["phone", "relay", "fog"]
"""A relay is a phone that may serve as a hub."""
ROLES: Final[tuple[Role, ...]] = ("phone", "relay", "fog")
"""Each allows all that those before it do."""
