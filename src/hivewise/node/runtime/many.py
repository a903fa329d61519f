"""An HTTP caller's many questions, asked together within their one deadline."""

import time
from collections.abc import Sequence
from contextlib import nullcontext, suppress
from typing import Final

from hivewise.api.encoding import check_not_rounded, sent_segment
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.many import Questions, check_many
from hivewise.api.questions import time_of_day
from hivewise.api.replies import Reply
from hivewise.model.context import Context
from hivewise.node.http.deadline import Deadline, question_margin_s
from hivewise.node.runtime.desk import Batch, Desk, invalid

_CONTEXTS_A_TURN: Final = 128


async def answer_all(desk: Desk, asked: Questions, arrived: float, by_rider: bool) -> list[Reply]:
    """Questions about one context share a query, and so have the same reply.

    A call that other calls keep waiting for half of its time is refused as `busy`.
    """
    count, workload = len(asked.questions), desk.workload
    check_many(count, asked.deadline_ms, asked.hop_limit)
    margin_s = question_margin_s(asked.deadline_ms)
    deadline = Deadline(desk.driver, arrived, asked.deadline_ms, margin_s)
    batch = Batch(desk, deadline, asked.hop_limit, by_rider, asked.explain)
    ends = time.monotonic() + deadline.left_s()
    found: Sequence[Context | Reply | None] = [None] * count
    with suppress(Unavailable):
        is_large = count > _CONTEXTS_A_TURN
        async with workload.alone((arrived + ends) / 2) if is_large else nullcontext():
            await workload.turn(ends)
            basis, found = _basis(desk), _contexts(desk, asked)
            contexts = [*dict.fromkeys(one for one in found if isinstance(one, int))]
            while contexts and _basis(desk) == basis:
                some, contexts = contexts[:_CONTEXTS_A_TURN], contexts[_CONTEXTS_A_TURN:]
                batch.ask(some, lambda _: asked.date, {})
                if contexts:
                    await workload.turn(ends)
    replies = await batch.replies()
    return [
        (replies.get(one) if isinstance(one, int) else one)
        or Reply(desk.new_id(), "refusal", [desk.name], "busy")
        for one in found
    ]


def _basis(desk: Desk) -> object:
    """What gives a context its meaning. Questions that a change overtakes are worth a retry."""
    return desk.ids, desk.calendar, desk.today


def _contexts(desk: Desk, asked: Questions) -> list[Context | Reply]:
    """Or the refusal of a question about a road that is not open."""
    questions = asked.questions
    try:
        check_not_rounded([q.segment for q in questions if type(q.segment) is int], desk.ids.map)
        parts = [(sent_segment(q.segment), time_of_day(q.time).hour, q.weather) for q in questions]
    except ValueError as error:
        raise BadRequest(str(error)) from None
    found: list[Context | Reply] = []
    for segment, hour, weather in parts:
        try:
            found.append(desk.context(segment, hour, weather, asked.date, asked.mode))
        except BadRequest as error:
            found.append(invalid(desk.new_id(), error))
    return found
