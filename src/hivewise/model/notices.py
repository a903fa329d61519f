"""An operator's word that a road is closed or slow, until some time."""

from typing import Annotated, Final

import msgspec

LONGEST_NOTICE_S: Final = 30 * 86_400.0
MOST_FACTOR: Final = 100
MOST_ROADS: Final = 100_000
"""That notices and clearings have named within the longest notice's time."""
PATIENCE_S: Final = 20.0
"""For a receipt."""
_LAST_UNIX_S: Final = 1 << 37


class RoadNotice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    segment: int
    factor: Annotated[float, msgspec.Meta(ge=0, le=MOST_FACTOR)]
    """What the road's usual time is multiplied by, or 0 if it is closed."""
    modes: Annotated[int, msgspec.Meta(ge=0)]
    """A bit for each mode that it bears on, by its place in `MODES`."""
    until: Annotated[int, msgspec.Meta(ge=0, le=_LAST_UNIX_S)]
    """The Unix time that the operator named, for apps. Keepers end it by a duration instead."""
    node: str
    """The box at which it was given."""
