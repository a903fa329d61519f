"""The names that the operator's guide shows, under the path by which it shows them."""

from hivewise.pki.authority import Authority, make_request, new_key

__all__ = ["Authority", "make_request", "new_key"]
