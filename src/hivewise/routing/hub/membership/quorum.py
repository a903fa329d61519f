"""Tells the rule whom a hub hears, and whether changes may be failing to reach it."""

from math import inf
from typing import Final

from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.membership.presence import Presence, marks_of, unfolded
from hivewise.routing.params import GRACE_S, PRESENT_S, ROSTER_HUBS
from hivewise.routing.rule import Hearing, is_a_quorum

_ARRIVED_S: Final = 4.0
"""After the last word of a backlog, its end has arrived, or the entry has said that it is owed."""


class Listening:
    def __init__(self, directory: Directory, presence: Presence, now: float) -> None:
        self._directory, self._presence = directory, presence
        self._marks = marks_of(1 << directory.own.seat)
        self.hearing, self.shut = Hearing(now), False
        self._shut_since = self._shut_at = self._behind_at = -inf
        self.most_at = now
        """When it last heard two thirds, whatever their lists. Without that it searches for the
        missing hubs, so a new hub is given a moment."""

    def hear(self, now: float, present: int, door_shut: bool) -> None:
        seating, presence = self._directory.seating, self._presence
        folded = 0
        for epoch in presence.since(now - PRESENT_S):
            folded |= epoch.forgetful
        forgetful, lists = unfolded(folded), self.hearing.lists.held(seating)
        third_at = presence.heard_at(lambda hubs: is_a_quorum(hubs, forgetful, lists))
        most_at = presence.heard_at(lambda hubs: self.hearing.lists.has_most(hubs, seating))
        self.most_at, self.shut = max(self.most_at, most_at), door_shut
        if door_shut:
            self._keep_out(now)
        for epoch in presence.since(now - PRESENT_S):
            self.shut |= epoch.other_maps or epoch.owed & self._marks == self._marks
            if epoch.passed_over & self._marks == self._marks:
                self.hearing.was_passed_over(now)
            if epoch.newest_list > seating.number:
                third_at = most_at = -inf
        if any(epoch.oldest_list < seating.number for epoch in presence.since(most_at)):
            most_at = -inf
        if most_at > -inf and self.hearing.lists.settled < seating.number:
            self.hearing.lists.hear((seating.number, {}))
        self._follow_backlogs(now, present)
        self.hearing.see(now, present, third_at, most_at, self.shut)

    def _follow_backlogs(self, now: float, present: int) -> None:
        """One that has come hides nothing. But its entry must stay, to say so if it has not."""
        epochs, hearing = self._presence.since(now - PRESENT_S), self.hearing
        if any(epoch.behind & self._marks == self._marks for epoch in epochs):
            self._behind_at = now
        hearing.is_behind = now < self._behind_at + _ARRIVED_S
        if hearing.is_behind:
            self.shut |= bool(hearing.present & ~present) or any(e.has_start for e in epochs)

    def _keep_out(self, now: float) -> None:
        """A caller may reach no other hub, and its offers may be for any keeper. On a long list
        some hub is always busy, and every answer would be labelled.
        """
        if now > self._shut_at + GRACE_S / 2:
            self._shut_since = now
        self._shut_at, seating = now, self._directory.seating
        if now > self._shut_since + PRESENT_S and seating.count <= ROSTER_HUBS:
            self._presence.epochs[0].owed |= marks_of(seating.listed)
