"""The riders' apps in one process. Like the real client, an app owns a question's last timer."""

from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from math import inf
from pathlib import Path
from typing import Final

import numpy as np

from hivewise.api.asker import RETURN_S
from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT, inside
from hivewise.lab.disk import fresh_legs
from hivewise.lab.records import ReplyLog, StallLog
from hivewise.lab.run.packed.devices import Devices, Packed
from hivewise.lab.run.packed.switch import Switch, clock
from hivewise.lab.run.slices import query_id, question_numbers
from hivewise.lab.world import Ints
from hivewise.lab.world.parts import Part
from hivewise.model.context import Context, context_of
from hivewise.routing.interface import Leg, Outcome, Router

_GIVE_UP_S: Final = inside(DEADLINE_MS)
_CHUNK: Final = 500
"""Rows that are made ready at once. More would hold up the process."""


@dataclass(slots=True)
class _Question:
    number: int
    id: int
    due_s: float
    asker: Packed
    context: Context
    ended: bool = False
    """Whether the app has its reply, from the node or from its own timer."""
    node_replied: bool = False


class Apps:
    """A question's clock starts when it was due."""

    def __init__(
        self, part: Part, devices: Devices, switch: Switch, out: Path, process: int, hold_back: bool
    ) -> None:
        self._hold_back = hold_back
        self.tally: Counter[str] = Counter()
        """Replies so far, by reason."""
        self._part, self._devices, self._switch = part, devices, switch
        questions, observations = part.world.questions, part.world.observations
        here = np.fromiter(devices.by_row, np.int64)
        rows = np.flatnonzero(np.isin(questions.device, here))
        rows = rows[np.argsort(questions.at_s[rows], kind="stable")]
        askers = (part.world.devices[row].name for row in np.unique(questions.device[rows]))
        self.replies, self.stalls = ReplyLog(out, process), StallLog(out, process, askers)
        self._tended_s = inf
        slots = part.world.question_slots()[rows].astype(np.int64)
        self._to_ask = self._routes(rows, question_numbers(part, rows), slots)
        self._next = next(self._to_ask, None)
        self._waiting: deque[_Question] = deque()
        live = np.flatnonzero(~observations.is_history & np.isin(observations.device, here))
        self._live = live[np.lexsort((observations.device[live], observations.at_s[live]))]

    def begin(self) -> None:
        self._switch.urgent = self._tend
        self._feed(0)

    def flush(self) -> float:
        """Returns the time up to which all replies are written out, even just after a stall."""
        now = clock()
        self._tend(now)
        self._tend(now)  # ends those that the first look found overdue
        self._switch.end_turn()
        self.replies.flush()
        return now

    def _tend(self, now: float) -> None:
        zero, waiting = self._devices.zero, self._waiting
        if waiting or self._next is not None:
            self.stalls.woke(self._tended_s, now - zero)
        self._tended_s = now - zero
        while waiting and (waiting[0].ended or zero + waiting[0].due_s + _GIVE_UP_S <= now):
            if not (question := waiting.popleft()).ended:
                self._end(question, Outcome([question.asker.listed.name], reason="unavailable"))
        while (legs := self._next) is not None and zero + legs[0].due_s <= now:
            self._next, asker = next(self._to_ask, None), legs[0].asker
            waiting.extend(legs)
            if asker.router is None or asker.leaving:
                for leg in legs:
                    self._end(leg, Outcome([asker.listed.name], reason="unavailable"))
            else:
                self._switch.call(asker, partial(self._hand_over, legs))

    def _hand_over(self, legs: list[_Question], router: Router) -> None:
        def done(place: int, outcome: Outcome) -> None:
            self._done(legs[place], outcome)

        first = legs[0]
        left_s = self._devices.zero + first.due_s + _GIVE_UP_S - RETURN_S - clock()
        if left_s > 0 and len(legs) > 1:
            route: list[Leg] = [(leg.context, None, 0) for leg in legs]
            router.ask_many(first.id, route, left_s, HOP_LIMIT, done)
        elif left_s > 0:
            router.ask(first.id, first.context, left_s, HOP_LIMIT, partial(self._done, first))

    def _done(self, question: _Question, outcome: Outcome) -> None:
        if question.node_replied or not question.ended:  # the checker must see a second reply
            self._end(question, outcome)
        question.node_replied = True

    def _end(self, question: _Question, outcome: Outcome) -> None:
        question.ended = True
        self.tally[outcome.reason or "vouched"] += 1
        self.replies.outcome(question.number, clock() - self._devices.zero, question.id, outcome)

    def _routes(self, rows: Ints, numbers: Ints, slots: Ints) -> Iterator[list[_Question]]:
        """Rows that follow each other, with the same device and time, are asked as one route."""
        legs: list[_Question] = []
        for first in range(0, len(rows), _CHUNK):
            some = slice(first, first + _CHUNK)
            due = self._part.world.questions[rows[some]]
            columns = numbers[some], due.at_s, due.device, due.segment, slots[some]
            for number, at_s, row, *where in zip(*(c.tolist() for c in columns), strict=True):
                asker, last = self._devices.by_row[row], legs[-1] if legs else None
                if last and (last.number + 1, last.due_s, last.asker) != (number, at_s, asker):
                    yield legs
                    legs = []
                id_ = legs[-1].id + 1 if legs else query_id(number)
                legs.append(_Question(number, id_, at_s, asker, context_of(*where)))
        if legs:
            yield legs

    def _feed(self, first: int) -> None:
        """Schedules some observations. What is due together on one device goes in one call."""
        table, devices, live = self._part.world.observations, self._devices, self._live
        if first == len(live):
            return
        end = min(first + _CHUNK, len(live))
        while end < len(live) and table.at_s[live[end]] == table.at_s[live[end - 1]]:
            end += 1
        due = table[rows := live[first:end]]
        fresh = fresh_legs(self._part.world, rows) if self._hold_back else {}
        calls = zip(due.at_s.tolist(), due.device.tolist(), strict=True)
        listed = zip(calls, rows.tolist(), due.samples(), strict=True)
        for (at_s, device), group in groupby(listed, lambda each: each[0]):
            samples = {row: sample for _, row, sample in group}
            observe = partial(devices.observe, devices.by_row[device], samples, fresh)
            self._switch.at(devices.zero + at_s, observe)
        self._switch.at(devices.zero + due.at_s[-1].item(), partial(self._feed, end))
