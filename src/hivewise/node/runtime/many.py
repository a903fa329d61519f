"""An HTTP caller's many questions, asked together within their one deadline."""

from hivewise.api.encoding import check_not_rounded, sent_segment
from hivewise.api.errors import BadRequest
from hivewise.api.many import Questions, check_many
from hivewise.api.questions import time_of_day
from hivewise.api.replies import Reply
from hivewise.model.context import Context
from hivewise.node.http.deadline import Deadline, question_margin_s
from hivewise.node.runtime.desk import Batch, Desk, invalid


async def answer_all(desk: Desk, asked: Questions, arrived: float, by_rider: bool) -> list[Reply]:
    """Questions about one context share a query, and so have the same reply."""
    questions = asked.questions
    check_many(len(questions), asked.deadline_ms, asked.hop_limit)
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
    margin_s = question_margin_s(asked.deadline_ms)
    deadline = Deadline(desk.driver, arrived, asked.deadline_ms, margin_s)
    batch = Batch(desk, deadline, asked.hop_limit, by_rider)
    contexts = dict.fromkeys(one for one in found if not isinstance(one, Reply))
    batch.ask(list(contexts), lambda _: asked.date, {})
    replies = await batch.replies()
    return [one if isinstance(one, Reply) else replies[one] for one in found]
