"""Hands a world's questions and observations to its devices, a second at a time."""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import count

import numpy as np

from hivewise.lab.disk import fresh_legs
from hivewise.lab.records import ReplyLog
from hivewise.lab.sim.app import Question, ask
from hivewise.lab.sim.city import City
from hivewise.lab.world import Floats, Ints
from hivewise.model.context import context_of
from hivewise.model.observation import Sample
from hivewise.routing.interface import Outcome


class Feed:
    """It is made before the shards are forked, so that they share its columns."""

    def __init__(self, city: City, hold_back: bool) -> None:
        self._city, self._hold_back = city, hold_back
        questions = city.world.questions
        self._live = np.flatnonzero(~city.world.observations.is_history)
        self._slots = city.world.question_slots()
        # The low bits make each id unique, and tell which question a reply belongs to.
        self._row_bits = len(questions).bit_length()
        random = np.random.default_rng(abs(city.network.seed))
        self._noise = random.integers(1 << 63 - self._row_bits, size=len(questions))

    def observations(self) -> Iterator[None]:
        """As in the cluster, what is due together on one device goes in one call."""
        city, table = self._city, self._city.world.observations
        for rows in _by_second(self._live[city.rows_here(table.device[self._live])], table.at_s):
            due = table[rows]
            calls: defaultdict[tuple[float, int], dict[int, Sample]] = defaultdict(dict)
            columns = rows.tolist(), due.at_s.tolist(), due.device.tolist(), due.samples()
            for row, at_s, device, sample in zip(*columns, strict=True):
                calls[at_s, device][row] = sample
            fresh = fresh_legs(city.world, rows) if self._hold_back else {}
            for (at_s, device), samples in calls.items():
                city.at(at_s, partial(city.observe, city.network.devices[device], samples, fresh))
            yield

    def questions(self, replies: ReplyLog) -> Iterator[None]:
        """Rows that follow each other, with the same device and time, are asked as one route."""
        city, table, network = self._city, self._city.world.questions, self._city.network

        def on_reply(question: Question, outcome: Outcome) -> None:
            row = question.id & (1 << self._row_bits) - 1
            replies.outcome(row, network.now - city.zero_s, question.id, outcome)

        for rows in _by_second(city.rows_here(table.device), table.at_s):
            ids, due = self._noise[rows] << self._row_bits | rows, table[rows]
            columns = ids, due.at_s, due.device, due.segment, self._slots[rows]
            routes: list[tuple[tuple[float, int], list[Question]]] = []
            for id_, at_s, device, *where in zip(*(c.tolist() for c in columns), strict=True):
                question = Question(id_, network.devices[device], context_of(*where), on_reply)
                last = routes[-1][1][-1] if routes and routes[-1][0] == (at_s, device) else None
                if last is not None and (id_ - last.id) % (1 << self._row_bits) == 1:
                    question.id = last.id + 1
                    routes[-1][1].append(question)
                else:
                    routes.append(((at_s, device), [question]))
            for (at_s, _), legs in routes:
                city.at(at_s, partial(ask, network, *legs))
            yield


def _by_second(rows: Ints, at_s: Floats) -> Iterator[Ints]:
    """The rows that fall due in each second, so that the event queue stays short."""
    rows = rows[np.argsort(at_s[rows], kind="stable")]
    times, first = at_s[rows], 0
    for second in count(1):
        end = int(np.searchsorted(times, second))
        yield rows[first:end]
        first = end
