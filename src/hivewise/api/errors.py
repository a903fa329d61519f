"""The errors that an app can catch."""

from collections.abc import Sequence


class HivewiseError(Exception):
    """Its message names the cause, and is fit to show to a person."""


class BadRequest(HivewiseError, ValueError):
    """The request is wrong, and would be wrong again."""


class TooLarge(BadRequest):
    """The request is past a limit on its size."""


class BadObservations(BadRequest):
    """The store refuses some of a call's observations. Nothing of the call was stored."""

    def __init__(self, message: str, positions: Sequence[int] = ()) -> None:
        super().__init__(message)
        self.positions = list(positions)
        """Of each such observation in the call, from 0."""


class Conflict(BadObservations):
    """Observations have ids that name different ones."""


class NotAllowed(HivewiseError):
    """The token is wrong, or does not allow this call from this machine."""


class Unavailable(HivewiseError):
    """The node is down, or cannot do this now. Worth a retry."""
