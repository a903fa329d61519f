"""The names that the operator's guide shows, under the path by which it shows them."""

from importlib import import_module
from typing import TYPE_CHECKING

from hivewise.pki.keys import make_request, new_key

if TYPE_CHECKING:
    from hivewise.pki.authority import Authority

__all__ = ["Authority", "make_request", "new_key"]


def __getattr__(name: str) -> object:
    """An app installs the node without the authority, and must still be able to make its key."""
    if name != "Authority":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return import_module("hivewise.pki.authority").Authority
