"""A node's list of hubs, which comes from its credentials, its disk and other hubs."""

import time
from collections.abc import Callable

from hivewise.pki.bulletin import verify_hubs
from hivewise.pki.certs import Credentials
from hivewise.pki.hublist import NO_HUBS, HubList, KnownList
from hivewise.pki.identity import REVOKED_FILE


class KnownHubs(KnownList):
    def __init__(
        self, credentials: Credentials, saved: bytes = b"", clock: Callable[[], float] = time.time
    ) -> None:
        """`saved` is the `current.signed` of an earlier run."""
        super().__init__(verify=self._verify)
        self._credentials, self._clock = credentials, clock
        self.accept(saved)
        self.reload(credentials)

    def reload(self, credentials: Credentials) -> None:
        self._credentials = credentials
        own, given = credentials.identity, credentials.hubs
        held, self.given = self.current is not NO_HUBS, given
        if held and self._verify(self.current.signed) is None:
            # Its authority is trusted no longer, so its number counts for nothing.
            self.current = given.aged(self._clock())
            self.on_unsaved()
            self.on_change()
        elif held or own.role == "fog" or own.name in given.seat_of:
            self.accept(given.signed)

    def age(self) -> None:
        """Earlier lists go out of use by time alone, since the authority may sign no other."""
        if (aged := self.current.aged(self._clock())) is not self.current:
            self.current = aged
            self.on_change()

    def warnings(self) -> list[str]:
        own = self._credentials.identity
        if own.role != "fog" or own.name in self.current.seat_of:
            return []
        if self.current is NO_HUBS:
            return [
                "this box has no list of hubs, so it is no hub; run `hivewise ca publish`, and "
                f"copy the authority's {REVOKED_FILE} into the credentials of any one box"
            ]
        return [
            f"this box is not on the list of hubs (number {self.current.number}); unless it was "
            f"retired, enrol its request again and copy the new {REVOKED_FILE} here"
        ]

    def _verify(self, signed: bytes) -> HubList | None:
        found = verify_hubs(self._credentials.authorities, signed) if signed else None
        return None if found is None else found.aged(self._clock())
