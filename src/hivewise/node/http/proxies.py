"""A proxy on this machine makes any caller look local. One that adds nothing cannot be seen."""

import re
from ipaddress import ip_address
from typing import Final

from aiohttp import web

_SIGNS: Final = re.compile(
    r"via|max-forwards|cdn-loop|front-end-https|x-scheme|x-url-scheme"
    r"|.*(forwarded|proxy|proxied).*"
    r"|(.*-)?(real|client|connecting|remote|originating|user|source)-?(ip|addr|address)(v6)?"
    r"|(cf|cloudfront|fly|ngrok|tailscale|x-(original|envoy|varnish|azure|arr|amzn))(-.*)?"
)
_TRACING: Final = re.compile(r"trac(e|ing)|span|baggage|uberctx|correlation|request-?id")
"""These label a request, and an app's own libraries add them too, under any vendor's prefix."""


def is_proxied(request: web.BaseRequest) -> bool:
    names = (name.lower().replace("_", "-") for name in request.headers)
    if any(_SIGNS.fullmatch(name) and not _TRACING.search(name) for name in names):
        return True
    return _is_elsewhere(request.headers.get("Host", ""))


def _is_elsewhere(host: str) -> bool:
    """Whether the caller meant another machine. A name with no dot may be this one's own."""
    name = re.sub(r":\d*$", "", host.lower()).strip("[]").rstrip(".")
    try:
        address = ip_address(name)
    except ValueError:
        return "." in name and not name.endswith((".localhost", "localhost.localdomain"))
    address = getattr(address, "ipv4_mapped", None) or address
    return not (address.is_loopback or address.is_unspecified)
