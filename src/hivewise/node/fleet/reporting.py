"""What a node says of itself in a census, and how that shares the router's links."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

import hivewise
from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.node.editions.following import Following
from hivewise.node.fleet.census import Census
from hivewise.node.fleet.messages import MAX_VERSIONS, Release, Report, Reports, RollCall
from hivewise.routing.interface import Router
from hivewise.routing.peer import Peer
from hivewise.routing.phone.role import Phone

if TYPE_CHECKING:  # a phone loads no hub code
    from hivewise.routing.hub.membership.view import Membership
    from hivewise.routing.hub.role import Hub


class Reporting:
    """Implements the links' `Guest`, for the editions too, since there is only one."""

    def __init__(
        self, agenda: Agenda, router: Router, editions: Following, is_phone: bool,
        expires_at: Callable[[], float],
    ) -> None:  # fmt: skip
        self._agenda, self._router, self._editions = agenda, router, editions
        self._is_phone, self._expires_at = is_phone, expires_at
        self._versions: dict[Link, str] = {}
        self.census = Census(agenda, self._members, self._report)

    @property
    def handlers(self) -> Mapping[type, Callable[[Any, Any], None]]:
        return {
            **self._editions.handlers,
            Release: self._on_release,
            RollCall: self.census.on_roll_call,
            Reports: self.census.on_reports,
        }

    def linked(self, link: Link) -> None:
        self._editions.linked(link)
        if self._is_phone and link.session.dialled:
            link.send(Release(hivewise.__version__))

    def unlinked(self, link: Link) -> None:
        self._editions.unlinked(link)
        self._versions.pop(link, None)

    def _on_release(self, link: Link, release: Release) -> None:
        if link.open:
            self._versions[link] = release.version

    def _hub(self) -> Hub | None:
        role = self._router.role if isinstance(self._router, Peer) else None
        return None if isinstance(role, Phone) else role

    def _members(self) -> Membership | None:
        return hub.members_now() if (hub := self._hub()) else None

    def _vouches(self) -> bool:
        """As `hivewise status` has it."""
        if (hub := self._hub()) is None or hub.tables.unsure or self._editions.rivals():
            return False
        return hub.tables.is_steady()

    def _report(self, members: Membership) -> Report:
        report = Report(
            members.seat,
            hivewise.__version__,
            self._editions.held.signed.edition.number,
            members.load,
            self._vouches(),
            int(self._expires_at()),
            dict(Counter(self._versions.values()).most_common(MAX_VERSIONS)),
        )
        if (hub := self._hub()) is None:
            return report
        tables = hub.tables
        return replace(
            report,
            epoch=tables.past.annals.disk,
            catching_up=len(tables.unsure),
            handing_over=len(tables.leaving),
            stuck=sorted(tables.lost()),
            settled=hub.hearing.lists.settled,
        )
