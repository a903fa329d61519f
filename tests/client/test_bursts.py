"""However many calls come at once, a round of the event loop has only a small part of them."""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from random import Random

import polyline
import pytest
from msgspec.structs import replace

from hivewise.api.errors import Unavailable
from hivewise.api.many import Questions, ShortQuestion
from hivewise.matching import routes
from hivewise.matching.course import finished
from hivewise.node.runtime import many, workload
from tests.client.test_desk import GOOD, frame, open_stream, replies

THOUSAND = [ShortQuestion(1 + n % 100, f"{n // 100:02}:00", "rain") for n in range(1000)]


class Rounds(Counter):
    """How much work each round of the loop had."""

    now = 0

    def add(self, work=1):
        self[self.now] += work

    async def during(self, calls):
        every = asyncio.gather(*calls, return_exceptions=True)
        while not every.done():
            self.now += 1
            await asyncio.sleep(0)
        return await every


@pytest.mark.parametrize("seed", range(5))
async def test_calls_take_turns_whether_they_end_at_once_fail_or_go_on(monkeypatch, seed):
    rounds, random, work = Rounds(), Random(seed), workload.Workload()
    clock = type("Clock", (), {"monotonic": lambda: rounds.total() * 1.01 * workload.SLICE_S})
    monkeypatch.setattr(workload, "time", clock)

    def steps(count, fails):
        for _ in range(count):
            rounds.add()
            yield
        rounds.add()
        if fails:
            raise ValueError

    async def small_trip():
        async with work.admit(workload.SMALL_LEGS, 1, 1000):
            rounds.add()

    lines = [work.spread(steps(random.randrange(3), random.random() < 0.5)) for _ in range(25)]
    await rounds.during(random.sample(lines + [small_trip() for _ in range(25)], 50))
    assert rounds.total() >= 50 and max(rounds.values()) == 1


async def test_a_call_whose_turn_cannot_come_in_time_is_refused():
    work = workload.Workload()
    ends = [time.monotonic() + 1000, time.monotonic() - 1]
    first, second = await Rounds().during(map(work.turn, ends))
    assert first is None and isinstance(second, Unavailable)


def test_a_long_polyline_is_read_in_steps_and_gives_the_same_points():
    random = Random(1)
    line = polyline.encode([(random.random(), random.random()) for _ in range(9001)], 6)
    pieces = list(routes._decoded(line))
    assert max(map(len, pieces)) <= 1000
    assert [point for piece in pieces for point in piece] == polyline.decode(line, 6, geojson=True)


def test_a_long_line_is_refused_only_after_many_steps():
    roads = type("Flat", (), {"x_of": float, "y_of": float})
    steps = 0
    with suppress(ValueError):
        for _ in routes.match_line(roads, "??" * 65_000):
            steps += 1
    assert steps >= 65
    with pytest.raises(ValueError, match="two different points"):
        finished(routes.match_line(roads, "??" * 65_000))


async def test_many_calls_of_many_questions_are_asked_a_slice_at_a_time(box, monkeypatch):
    desk, rounds, ask = box[0].device.desk, Rounds(), many.Batch.ask

    def counted(batch, contexts, *more):
        rounds.add(len(contexts))
        ask(batch, contexts, *more)

    monkeypatch.setattr(many.Batch, "ask", counted)
    monkeypatch.setattr(workload, "SLICE_S", 0.0)
    asked = Questions(THOUSAND, deadline_ms=5000)
    calls = [many.answer_all(desk, asked, time.monotonic(), True) for _ in range(5)]
    assert [len(each) for each in await rounds.during(calls)] == [1000] * 5
    assert 0 < max(rounds.values()) <= 128


async def test_questions_whose_turn_does_not_come_are_refused_as_busy(box):
    desk = box[0].device.desk
    async with desk.workload.alone(time.monotonic() + 1000):
        got = await many.answer_all(desk, Questions(THOUSAND), time.monotonic(), True)
    assert Counter(reply.reason for reply in got) == {"busy": 1000}


async def test_a_long_frame_is_asked_a_slice_at_a_time_and_the_stream_then_goes_on(box):
    desk, (reader, writer) = box[0].device.desk, await open_stream(box[0])
    writer.write(frame(*[replace(GOOD, id=n, hop_limit=0) for n in range(10_000)]))
    got, ended = asyncio.create_task(replies(reader, 10_000)), [sum(desk.waits)]
    while not got.done():
        await asyncio.sleep(0)
        ended.append(sum(desk.waits))
    assert sorted(reply.id for reply in got.result()) == list(range(10_000))
    assert 0 < max(after - before for before, after in pairwise(ended)) <= 2048
    writer.write(frame(GOOD))
    assert len(await replies(reader, 1)) == 1
    writer.close()
