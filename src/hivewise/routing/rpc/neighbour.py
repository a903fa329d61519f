"""A link, with what routing has learned of the node at its other end."""

from math import inf
from typing import Final

from hivewise.links.link import Link
from hivewise.links.shared import Shared
from hivewise.links.wire import Session
from hivewise.model.aliases import alias
from hivewise.routing.greetings import Hello, Member

_RETEST_S: Final = 2.0
_JITTER_S: Final = 0.02
_TOO_SLOW_S: Final = 0.4
"""Such a round trip takes all of a question's usual time."""
_FORGIVING: Final = 0.7
_FORGIVEN: Final = 0.005


def public_name(name: str, alias_key: bytes, zone: int) -> str:
    """What riders are told of a device in a zone. A fog box has no key."""
    return alias(alias_key, zone) if alias_key else name


class Neighbour(Link):
    __slots__ = (
        "alias_key", "answered_at", "answers_since", "awaited_at", "beat_at", "burst_at", "calls",
        "compared", "far_seat", "fault", "foreign", "hello", "late", "lessons", "linked", "load",
        "load_at", "member", "on_demand", "phones", "retest_at", "revoked_at", "same_protocol",
        "seat", "settled", "spares", "steady", "unsure_at", "usual_rtt_s",
    )  # fmt: skip

    def __init__(self, endpoint: Shared, session: Session) -> None:
        super().__init__(endpoint, session)
        self.alias_key = b"" if session.role == "fog" else session.alias_key
        # Written by `Links`
        self.hello: Hello | None = None
        self.foreign = False
        """Whether its greeting has shown that its ids may name other roads."""
        self.member: Member | None = None
        """Set if it says that it is a hub, and its certificate allows that."""
        self.revoked_at = -inf
        """When it last brought a revocation that was news."""
        # Written by the node's role
        self.same_protocol = False
        self.compared = -1, -1
        """The checksums of its revocations and of this hub's, when it was last asked for them."""
        self.seat = -1
        """Set on a hub, if the directory bears that out."""
        self.on_demand, self.far_seat = False, -1
        """Whether it is a link between hubs that has no heartbeats, and then that hub's seat."""
        self.linked = b""
        """The hubs to which it says that it has links."""
        self.settled = 0
        """As in its last `CheckIn`."""
        self.phones = 0
        self.late = False
        """Whether other hubs have lately not heard it either."""
        self.steady, self.spares, self.beat_at = False, False, -inf
        self.answered_at = self.answers_since = -inf
        """The latest and the first of the present run of heartbeats which show that it hears."""
        # Learned from its replies
        self.calls = 0
        """Queries sent to it that await their replies."""
        self.awaited_at = -inf
        """When the first request was sent after it was last heard."""
        self.burst_at = -inf
        """When it was last sent many queries at once."""
        self.load = 0
        self.load_at = -inf
        self.fault = 0.0
        """The share of recent calls to it that drew no reply."""
        self.usual_rtt_s, self.retest_at = self.rtt_s, -inf
        self.lessons: dict[int, tuple[float, float]] = {}
        """What its latest reply in each zone was worth, and when that came."""
        self.unsure_at = -inf
        """When it last replied with a label, or could find no keeper."""

    @property
    def usable(self) -> bool:
        return self.open and self.suspect_since is None

    @property
    def unheard_s(self) -> float:
        """How long it has owed a reply and sent nothing at all. That is known long before the link
        is suspect, and every later request can go by it.
        """
        agenda = self._endpoint.agenda
        if self.awaited_at < self.heard_at or not self.calls:
            return 0.0
        return max(agenda.listened_s(self.awaited_at) - agenda.waited_s, 0.0)

    @property
    def delay_s(self) -> float:
        """How much later than usual its next reply will probably be."""
        overdue_s = max(self.unheard_s - 2 * self.rtt_s, 0.0)
        return overdue_s + max(self.rtt_s - 1.5 * self.usual_rtt_s, 0.0)

    @property
    def is_fellow(self) -> bool:
        """Whether both ends are hubs, and can work together."""
        return self.same_protocol and self.member is not None

    def may_reach(self, seat: int) -> bool:
        linked, byte, bit = self.linked, seat // 8, seat % 8
        return not linked or (byte < len(linked) and bool(linked[byte] >> bit & 1))

    def told_load(self, percent: int) -> None:
        self.load, self.load_at = percent, self._endpoint.agenda.now

    def public(self, zone: int) -> str:
        return public_name(self.name, self.alias_key, zone)

    def retest(self) -> bool:
        """A link that did badly is given no calls, so only probes can show that it is well."""
        now = self._endpoint.agenda.now
        poor_s = 2 * self.usual_rtt_s + _JITTER_S
        poor = max(self.rtt_s, self._sample_s) > poor_s
        due = now >= self.retest_at and (poor or self.fault > _FORGIVEN)
        if due:
            # `rtt_s` needs many probes to follow a slowing. Till then only the fault tells of it.
            if not self._sample_s > max(poor_s, _TOO_SLOW_S) > self.rtt_s:
                self.fault *= _FORGIVING
            self.retest_at = now + _RETEST_S
            self.probe()
        return due
