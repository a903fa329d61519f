"""The one rule for a question's next hop. Phones and hubs send it to the neighbour of most value:

    value = reach x room x delivery x promptness

*Reach* is the share of the best confidence that the neighbour is expected to bring in that zone.
The list gives a prior, and replies correct it. journal/value.md has what each term gains.
"""

from math import exp
from random import Random
from typing import Final

from hivewise.routing.messages import Question, Reply
from hivewise.routing.rpc.load import FILLING, FULL, load_of
from hivewise.routing.rpc.neighbour import Neighbour

KEEPS: Final = 1.0
_BOX_RELAYS: Final = 0.7
"""A further hop costs the network as much again."""
_PHONE_RELAYS: Final = 0.1
"""A detour through a phone takes so long that a full keeper is the better choice."""
NO_ROOM: Final = 0.6
"""Below a relay, which may find a keeper that has some."""
LABELS: Final = 0.75
_BELIEF: Final = 0.8
_LESSON_S: Final = 10.0
_UNSURE_S: Final = 3.0
"""Lessons fade in these times, since a neighbour that gets no questions can teach no better."""
_PROMPT_S: Final = 0.3


def relays(link: Neighbour) -> float:
    """The reach of a hub that must pass the question on."""
    return _BOX_RELAYS if link.session.role == "fog" else _PHONE_RELAYS


def promptness(delay_s: float) -> float:
    return exp(-delay_s / _PROMPT_S)


def value(link: Neighbour, zone: int, prior: float, now: float, random: Random) -> float:
    worth, taught_at = link.lessons.get(zone, (prior, now))
    reach = prior + (worth - prior) * _BELIEF * exp((taught_at - now) / _LESSON_S)
    reach *= 1 - (1 - LABELS) * exp((link.unsure_at - now) / _UNSURE_S)
    # By chance, or all askers would leave a filling neighbour together, and come back together.
    is_full = random.random() * (FULL - FILLING) < load_of(link, now) - FILLING
    room, delivery = NO_ROOM if is_full else 1.0, (1 - link.fault) ** 3
    return reach * room * delivery * promptness(link.delay_s)


def learn(link: Neighbour, zone: int, question: Question, reply: Reply, now: float) -> None:
    """From a reply as it came from that neighbour."""
    if is_labelled(question, reply) or not (reply.keeper or reply.best):
        link.unsure_at = now  # that seldom depends on the zone
    else:
        confidence = 0.0 if reply.answer is None else reply.answer.estimate.confidence
        share = 1000 * confidence / reply.best if reply.best else KEEPS
        worth = min(share, KEEPS) if share > 0 else 0.0  # unchecked, it may not be a number
        link.lessons[zone] = worth * (relays(link) if was_relayed(link, zone, reply) else 1), now


def is_labelled(question: Question, reply: Reply) -> bool:
    """With witnesses, that may be for the asker's own past."""
    return reply.reason == "catching_up" and not question.witnesses


def was_relayed(link: Neighbour, zone: int, reply: Reply) -> bool:
    """A keeper's ask of a live expert is no relay, since any other keeper would make it too."""
    return bool(reply.reached) and reply.keeper != link.public(zone)
