"""Calls the enrolment service. It blocks, since an embedded node has only `http.client`."""

import random
import ssl
from contextlib import closing, suppress
from functools import lru_cache
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Final
from urllib.parse import urlsplit

import msgspec

from hivewise.api.enrolment import Failure
from hivewise.api.errors import NotAllowed, Unavailable
from hivewise.api.trust import client_context
from hivewise.node.config import ConfigError
from hivewise.pki.stamps import stamp_of

_SILENCE_S: Final = 10.0


def trusting(certificates: Path | None, setting: str) -> ssl.SSLContext:
    """As the file is now."""
    try:
        return _context(certificates, stamp_of(certificates) if certificates else "")
    except OSError as error:
        raise ConfigError(f"{setting}: cannot use {certificates}: {error}") from None


@lru_cache(maxsize=2)
def _context(certificates: Path | None, stamp: str) -> ssl.SSLContext:
    return client_context(certificates)


class Copies:
    def __init__(self, urls: list[str], trust: Path | None) -> None:
        self.urls = random.sample(urls, len(urls))
        """The one that answered last is first."""
        # The usual certificates are slow to load, and most starts call nobody.
        self._trust, self._tls = trust, trusting(trust, "enrolment_trust") if trust else None

    def call(self, path: str, body: msgspec.Struct | None = None) -> bytes:
        """It is refused only if every copy refuses, since one may have a wrong clock."""
        refusals, failures = [], []
        for _ in self.urls:
            url = f"{self.urls[0]}/v1/{path}"
            try:
                return self._fetch(url, body)
            except NotAllowed as error:
                refusals.append(str(error))
            except (OSError, HTTPException, UnicodeError, msgspec.DecodeError) as error:
                failures.append(f"cannot use {url}: {error}")
            self.pass_over()
        raise (Unavailable if failures else NotAllowed)("; ".join(sorted(refusals + failures)))

    def pass_over(self) -> None:
        """The next call starts with another copy."""
        self.urls.append(self.urls.pop(0))

    def _fetch(self, url: str, body: msgspec.Struct | None) -> bytes:
        scheme, host, path, *_ = urlsplit(url)
        with closing(self._connect(scheme, host)) as connection:
            if body is None:
                connection.request("GET", path)
            else:
                headers = {"Content-Type": "application/json"}
                connection.request("POST", path, msgspec.json.encode(body), headers)
            content = (reply := connection.getresponse()).read()
        if reply.status == 403:
            why = msgspec.json.decode(content, type=Failure).error
            raise NotAllowed(f"{url} refuses: {why}")
        if reply.status != 200:
            raise HTTPException(f"{reply.status} {reply.reason}")
        return content

    def _connect(self, scheme: str, host: str) -> HTTPConnection:
        if scheme == "http":
            return HTTPConnection(host, timeout=_SILENCE_S)
        with suppress(ConfigError):  # an unusable file leaves the old one in force
            self._tls = trusting(self._trust, "enrolment_trust")
        return HTTPSConnection(host, timeout=_SILENCE_S, context=self._tls)
