"""Which of a phone's homes hold its summary. One will do, but each side needs its own."""

from math import inf

from hivewise.routing.messages import MAX_HOMES
from hivewise.routing.params import VIGIL_S
from hivewise.routing.phone.home import PATIENCE_S, UNSEEN, Home
from hivewise.routing.summary import OwnSummary


def tell(summary: OwnSummary, homes: list[Home], zones: list[int]) -> None:
    if agents := [home for home in homes if home.is_agent]:
        for message in summary.messages(zones):
            for home in agents:
                home.sent = message.version
                home.link.send(message)


def appoint(
    summary: OwnSummary, homes: list[Home], advised: list[str], apart: list[Home], now: float
) -> None:
    """Sees that the phone has the agents that it needs, and that they know its other homes."""
    doubted = now - PATIENCE_S / 2  # a link that is only slow must not start a round of deliveries
    live = [home for home in homes if (home.link.suspect_since or inf) > doubted]
    staying = [home for home in live if home.link.name in advised] or live
    names = sorted({home.link.name for home in [*staying, *apart]})[:MAX_HOMES]
    fit = [home for home in staying if home.view is not UNSEEN]
    wanted = list(apart)
    if fit and now >= summary.rest_until and not any(home.is_agent for home in fit):
        for home in homes:
            home.relieved = bool(home.sent) and home not in apart
        wanted.append(max(fit, key=lambda home: (home.view.calm, -home.link.cost())))
    if new := [home for home in wanted if not home.is_agent]:
        summary.homes = names
        for home in new:
            home.sent, home.relieved = -1, False
        tell(summary, homes, list(summary.offers))
    elif not apart and len(spare := [home for home in live if home.is_agent][1:]) > 0:
        for home in spare:
            home.relieved = True
        tell(summary, homes, [])
    elif names != summary.homes and summary.expert_in != [] and now >= summary.moved_at + VIGIL_S:
        summary.homes, summary.moved_at = names, now
        tell(summary, homes, [])
