"""Runs inside every node of any design, so it imports none of them."""

from hivewise.model.context import Context
from hivewise.routing.interface import Router


def hub_entries(router: Router) -> dict[Context, str]:
    return router.entries() if router.status().role != "leaf" else {}
