"""A cluster from `hivewise lab up`, handled as an operator would: by signal, file and API."""

import asyncio
import csv
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import date, datetime, timedelta
from functools import cache
from math import exp, inf
from pathlib import Path
from uuid import uuid4

from bench.audit.record import NEWS_S, Context, Record, Spell, Survey
from hivewise import Client, Observation, Reply, Unavailable

HIVEWISE = [sys.executable, "-m", "hivewise"]
READY_WITHIN_S = 5.0
OFFERED_WITHIN_S = 2.0


def hivewise(*arguments: object, check: bool = True) -> str:
    command = [*HIVEWISE, *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout


def rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="", encoding="utf-8") as file:
        yield from csv.DictReader(file)


@cache
def _free_flow_s(roads: Path) -> dict[int, float]:
    return {int(road["segment"]): float(road["free_flow_s"]) for road in rows(roads)}


def waited_s(pid: int) -> float:
    """How long the process has waited for a processor in all. Only Linux tells."""
    try:
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    except OSError:
        return 0.0


def must_show(trips: int, before: Reply | None) -> bool:
    """Figures are rounded, so a few more trips may leave them as they were."""
    return before is None or trips >= 4 * before.count


@contextmanager
def lab_up(world: Path, run: Path) -> Iterator[list[dict[str, str]]]:
    command = [*HIVEWISE, "lab", "up", world, "--out", run]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        try:
            if not any(line.startswith("ready") for line in lab.stdout):
                raise SystemExit("lab up ended before it was ready")
            yield list(rows(run / "nodes.csv"))
        finally:
            lab.terminate()


@dataclass(eq=False)
class Device:
    """One node. Whatever is done to it or learnt from it goes into the record."""

    row: dict[str, str]
    record: Record
    stored: int
    contexts: set[Context]
    """Those that anyone will ask about, and of which it has ever held an observation."""
    roads: Path
    """The map's CSV."""
    process: subprocess.Popen | None = None
    acknowledged: list[Observation] = field(default_factory=list)
    spread: float = 0.02
    """Of the log times of the trips that it makes next."""
    environment: dict[str, str] = field(default_factory=dict)
    asleep: signal.Signals | None = None
    """What put it to sleep."""
    python: str = sys.executable
    """Any other has an earlier release."""

    def __post_init__(self) -> None:
        self.name, self.pid = self.row["device"], int(self.row["pid"])
        self.client = Client(self.row["api"], self.row["token"])
        self.config = Path(self.row["config"])
        self.settings = tomllib.loads(self.config.read_text())
        self.data = self.config.parent / self.settings["data"]
        self.today = date.fromisoformat(self.settings["today"])
        self.free_flow_s = _free_flow_s(self.roads)
        self.record.spells[self.name] = [Spell(-inf)]
        self.record.surveys[self.name] = []
        if self.row["kind"] == "phone":
            self.record.phones.add(self.name)

    async def ask(self, context: Context, **options: object) -> Reply:
        return await self.client.ask(
            context.segment, f"{context.hour:02}:30", context.weather, **options
        )

    async def offer(self, context: Context) -> Reply | None:
        for _ in range(100):
            reply = await self.ask(context, hop_limit=0, deadline_ms=5000)
            if reply.outcome == "answer":
                return reply
            if reply.reason not in ("busy", "timeout", "unavailable"):
                return None
            await asyncio.sleep(0.1)
        raise Unavailable(f"{self.name} will not say what it offers: {reply}")

    async def survey(self, from_s: float, sure_s: float) -> None:
        listed = await self.client.shared()
        # A restarted phone shifts its trips, which takes some to another hour.
        self.contexts |= {Context(one.segment, one.hour, one.weather) for one in listed}
        contexts = [] if (await self.client.status()).controls.suspended else list(self.contexts)
        replies = await asyncio.gather(*map(self.offer, contexts))
        offers = {c: reply for c, reply in zip(contexts, replies, strict=True) if reply}
        self.record.surveys[self.name].append(Survey(from_s, sure_s, offers))
        for shared in listed:
            if (owner := self.record.aliases.setdefault(shared.alias, self.name)) != self.name:
                self.record.expect("aliases: one names one device", False, (owner, self.name))

    async def receipt(self, within_s: float = NEWS_S) -> bool:
        """Waits for the status to show one, and notes that beside the last survey."""
        due_s, survey = time.monotonic() + within_s, self.record.surveys[self.name][-1]
        while True:
            asked_s, status = time.monotonic(), await self.client.status()
            if not (status.shared_until or status.gauges.get("zones_without_receipt")):
                survey.receipt_s = min(survey.receipt_s, time.monotonic())
                return True
            if asked_s > due_s:
                return False
            await asyncio.sleep(0.2)

    def sleep(self, number: signal.Signals) -> None:
        """With no notice. A depositing phone's stops and returns end no stable period."""
        self.record.count(f"sleeps by {number.name}")
        self.asleep, self.record.spells[self.name][-1].to_s = number, time.monotonic()
        os.kill(self.pid, number)

    async def wake(self) -> None:
        if self.asleep == signal.SIGSTOP:
            self.resume()
        elif self.asleep:
            await self.start()
        self.asleep = None

    def trips(self, context: Context, count: int, seconds: float) -> list[Observation]:
        """Over the last ten weekdays. Trips of one day count less, and today's are held back.

        `seconds` is for a road of 40 s, and is scaled so that no trip passes for a walk.
        """
        today = datetime.fromisoformat(f"{self.today}T{context.hour:02}:30")
        days = [day for n in range(1, 15) if (day := today - timedelta(n)).weekday() < 5]
        segment, weather = context.segment, context.weather
        scale = self.free_flow_s[segment] / 40
        return [
            Observation(
                segment,
                days[n % 10],
                weather,
                seconds * scale * exp(self.spread * (n % 3 - 1)),
                id=uuid4().hex,
            )
            for n in range(count)
        ]

    async def observe(self, context: Context, count: int, seconds: float) -> None:
        self.contexts.add(context)
        await self.send(self.trips(context, count, seconds))

    async def send(self, trips: list[Observation]) -> None:
        await self.client.observe(trips)
        self.acknowledged += trips
        self.stored += len(trips)
        self.record.count("acknowledged trips", len(trips))

    async def learn(self, context: Context, count: int, seconds: float) -> None:
        """Observes enough to publish, and expects it to be on offer in time."""
        before, from_s = await self.offer(context), time.monotonic()
        await self.observe(context, count, seconds)
        due_s = time.monotonic() + OFFERED_WITHIN_S
        while True:
            asked_s, offer = time.monotonic(), await self.offer(context)
            fresh = bool(offer) and (not before or offer.model_version != before.model_version)
            if fresh or asked_s > due_s:
                break
            await asyncio.sleep(0.05)
        if must_show(count, before):
            self.record.expect("offers: enough observations are on offer in 2 s", fresh, self.name)
        await self.survey(from_s, time.monotonic())

    async def check_disk(self) -> None:
        """Sending an id again is the only way to ask whether it is there."""
        check, stored = "durability: ", (await self.client.status()).observations
        detail = f"{self.name} holds {stored}, not {self.stored}"
        self.record.expect(
            check + "a disk holds its own trips, and no others", stored == self.stored, detail
        )
        if self.acknowledged:
            lost = (await self.client.observe(self.acknowledged)).stored
            detail = f"{self.name} lost {lost}"
            self.record.expect(check + "each acknowledged id is still there", not lost, detail)

    def strike(self, number: signal.Signals) -> None:
        self.record.events_s.append(time.monotonic())
        self.record.count(number.name)
        self.record.spells[self.name][-1].to_s = time.monotonic()
        os.kill(self.pid, number)

    def resume(self) -> None:
        os.kill(self.pid, signal.SIGCONT)
        self._runs_from_now()

    async def start(self, unanswered: list[Observation] | None = None, busy_s: float = 0) -> None:
        """For `busy_s` it runs a quarter of the time. It may take that much longer to start."""
        started_s = time.monotonic()
        self.record.events_s += [] if self.asleep else [started_s]
        self.record.starts_s.setdefault(self.name, []).append(started_s)
        await asyncio.to_thread(self.launch)  # many at once would hold up replies
        while time.monotonic() < started_s + busy_s:
            for number, wait_s in (signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.1):
                os.kill(self.pid, number)
                await asyncio.sleep(wait_s)
        await self._wait_until_up()
        self._runs_from_now()
        took_s, starved_s = time.monotonic() - started_s, waited_s(self.pid)
        self.record.expect(
            "ready: a restarted node is ready in 5 s",
            took_s <= busy_s + READY_WITHIN_S
            or any(cut.to_s > started_s for cut in self.record.cuts),
            f"{self.name} took {took_s:.2f} s, and waited {starved_s:.2f} s for a processor",
        )
        await self.survey(started_s, started_s)
        if unanswered:
            await self.send(unanswered)
        await self.check_disk()

    def wipe(self) -> None:
        """All but the token goes, so that the apps need not be told a new one."""
        for path in self.data.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "token":
                path.unlink()
        self.stored, self.acknowledged = 0, []
        self.record.count("empty disks")

    def back_up(self) -> tuple[Path, int, list[Observation]]:
        copy = shutil.copytree(self.data, self.config.parent / f"backup-{uuid4().hex}")
        return copy, self.stored, list(self.acknowledged)

    async def back_up_frozen(self) -> tuple[Path, int, list[Observation]]:
        self.strike(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        backup = self.back_up()
        self.resume()
        return backup

    def restore(self, backup: tuple[Path, int, list[Observation]]) -> None:
        copy, self.stored, self.acknowledged = backup[0], backup[1], list(backup[2])
        self.record.count("old disks")
        shutil.rmtree(self.data)
        shutil.copytree(copy, self.data)

    async def close(self) -> None:
        await self.client.close()
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def launch(self) -> None:
        if self.process is not None:
            self.process.wait()
        with (self.config.parent / "restarts.log").open("a") as log:
            command = [self.python, "-m", "hivewise", "node", "--config", self.config]
            self.process = subprocess.Popen(
                command, stderr=log, start_new_session=True, env=os.environ | self.environment
            )
        self.pid = self.process.pid

    async def _wait_until_up(self) -> None:
        """A suspended node is never ready."""
        async with asyncio.timeout(90):
            while True:
                with suppress(Unavailable):
                    status = await self.client.status()
                    if status.ready or status.controls.suspended:
                        return
                await asyncio.sleep(0.1)

    def _runs_from_now(self) -> None:
        self.record.spells[self.name].append(Spell(time.monotonic()))
        self.record.events_s += [] if self.asleep else [time.monotonic()]
