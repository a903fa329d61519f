"""The node that a client talks to: where it is now, and how far away."""

from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final
from urllib.parse import urlsplit

from hivewise.api.errors import BadRequest
from hivewise.api.trust import client_context

NEAR_S: Final = 0.008
"""A round trip this short fits in the margins that every deadline has."""
_SAMPLES: Final = 8


class Target:
    def __init__(self, url: str, token: str, trust: str | Path | None) -> None:
        parts = urlsplit(url)
        plain = not (parts.query or parts.fragment)
        if not (parts.scheme in ("http", "https") and parts.hostname and plain):
            raise BadRequest(f"{url!r} is not a URL like http://127.0.0.1:7401")
        if not (token.isascii() and token.isprintable()):
            raise BadRequest("the token must be one line of ASCII")
        self.url = url.rstrip("/")
        self.token = token
        try:
            self.tls = client_context(trust) if parts.scheme == "https" else None
        except OSError as error:
            raise BadRequest(f"cannot trust {trust}: it must be a PEM file ({error})") from None
        self.look_up: Callable[[], dict[str, str]] | None = None
        """For a node on this machine: updates `url` and `token`, and returns further headers."""
        self.seems_local = self.tls is None and parts.hostname in ("127.0.0.1", "::1", "localhost")
        """Then one slow round trip is taken for a stall. It may yet be a tunnel's mouth."""
        self._round_trips_s: deque[float] = deque(maxlen=_SAMPLES)

    def locate(self) -> tuple[str, dict[str, str]]:
        """The URL and headers for a new request. A restart may have changed both."""
        headers = {} if self.look_up is None else self.look_up()
        return self.url, headers | {"Authorization": f"Bearer {self.token}"}

    @property
    def may_be_far(self) -> bool:
        """Whether nothing shows yet how far away it is."""
        return self.look_up is None and not (self.seems_local or self._round_trips_s)

    def saw_round_trip(self, seconds: float) -> None:
        """The time that the node took to reply is no part of it."""
        if self.look_up is None:
            self._round_trips_s.append(seconds)

    def round_trip_s(self) -> float:
        """What to allow for the next one: the longest lately, unless that was a stall."""
        lately_s = list(self._round_trips_s)
        if len(lately_s) < 1 + self.seems_local or min(lately_s) < NEAR_S:
            return 0.0
        return min(max(lately_s), 2 * min(lately_s))
