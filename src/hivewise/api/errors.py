"""The errors that an app can catch."""


class HivewiseError(Exception):
    """Its message names the cause, and is fit to show to a person."""


class BadRequest(HivewiseError, ValueError):
    """The request is wrong, and would be wrong again."""


class NotAllowed(HivewiseError):
    """The token is wrong, or does not allow this call from this machine."""


class Unavailable(HivewiseError):
    """The node is down, or cannot do this now. Worth a retry."""
