"""Whose word a client takes for an HTTPS server's name."""

import ssl
from pathlib import Path


def client_context(certificates: str | Path | None) -> ssl.SSLContext:
    """With no file it trusts the system's authorities and the public ones.

    Python on a phone finds none of the system's.
    """
    context = ssl.create_default_context(cafile=certificates)
    if certificates is None:
        import certifi  # here, since a command that asks a local node would wait for it

        context.load_verify_locations(certifi.where())
    return context
