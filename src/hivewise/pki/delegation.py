"""The file `delegation`: all that the authority tells its enrolment service. It holds no secret.

It is one file so that a service never has new warrants with old revocations.
"""

from typing import Final

import msgspec

from hivewise.pki.warrants import Warrant

DELEGATION_FILE: Final = "delegation"
SERVICE_KEY_FILE: Final = "service.key"
TOKEN_SECRET_FILE: Final = "token.secret"


class Delegation(msgspec.Struct, frozen=True):
    number: int
    """The higher wins."""
    authority: bytes
    revoked: bytes
    revoked_for_phones: bytes
    phones: Warrant
    hubs: dict[str, Warrant | None]
    """Each box and relay. No phone may take its name. One with no warrant is not renewed."""
