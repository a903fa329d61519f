"""The store as the event loop sees it: every call runs on one worker thread, in order."""

import asyncio
import datetime as dt
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import islice
from typing import Final, Self, TypeAlias, TypeVar

from msgspec.structs import replace

from hivewise.api.errors import BadObservations, Unavailable
from hivewise.model.calendar import Calendar
from hivewise.model.context import Context, zone_for
from hivewise.model.estimate import Estimate
from hivewise.model.observation import Observation
from hivewise.model.publishing import Publication
from hivewise.node.config import Config
from hivewise.node.hooks import Hooks
from hivewise.node.ids import AppIds
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.store import Receipt, Store
from hivewise.node.threads import Worker, in_thread

GROUP: Final = 5000
"""A commit takes in further batches until it has this many observations."""
MAX_WAITING: Final = 10_000
CONTEXTS_A_TURN: Final = 4000
"""Routing hears of changes to a larger model in parts, and serves questions between them."""
IMPORT_PUBLISHES_S: Final = 1.0
"""While further batches wait, routing hears of steps only this often: it is a third of the work."""
NIGHTS_AHEAD: Final = 3
"""As many as a deposit can last."""

_IN_DOUBT: Final = (
    "it is from the time of an earlier map, on which its segment's id may have named another road;"
    " say which map's ids the file has, with `hivewise observe --map FILE`"
)
_MAY_BE_ERASED: Final = (
    "it may have been erased, by an erase that had no room on the disk to note its rows; if it is"
    ' to be stored, give --with-erased, or set its if_erased to "store"'
)

Result = TypeVar("Result")
_ByZone: TypeAlias = dict[int | None, dict[Context, Estimate | None]]
_Waiting: TypeAlias = tuple[Sequence[Observation], AppIds, asyncio.Future[Receipt]]


class Archive:
    def __init__(self, worker: Worker, store: Store) -> None:
        self.store = store
        """Only its properties may be used from the loop."""
        self.model = store.publish_to(self._queue)
        self.on_published: Callable[[Publication], None] = lambda _: None
        self.on_stepped: Callable[[Iterable[Context]], None] = lambda _: None
        """Hears first, and also of steps that left a context's rounded figures as they were."""
        self.on_dated: Callable[[], None] = lambda: None
        self.dated_by = store.dated_by
        """As the store's, but of `model`, which lags behind that. `on_dated` hears of a change."""
        self._store_dated_by = self._latest_dated_by = self.dated_by
        """After the store's last call, and of what is being published."""
        self._worker = worker
        self._arriving: deque[tuple[Publication, _ByZone]] = deque()
        self._unpublished: _ByZone = {}
        self._latest: Publication | None = None
        self._published_at = 0.0
        self._looked_ahead: tuple[int, dt.date, Calendar] | None = None
        self._waiting: deque[_Waiting] = deque()
        self._committing: asyncio.Task[None] | None = None
        self._may_be_busy = asyncio.Event()
        self._one_slice = asyncio.Lock()
        self._closed = False
        self.calls_ended = 0
        self._working = asyncio.create_task(self._work())

    @classmethod
    async def load(cls, config: Config, ids: AppIds, calendar: Calendar, hooks: Hooks) -> Self:
        zone, freshness = calendar.clock, None
        if config.kind == "phone" and not (config.made_up_trips or config.vehicle):
            freshness = Freshness(
                zone, config.today, time_lapse=hooks.time_lapse, hide_ends=config.hide_ends
            )
        worker = Worker("store")
        stamp = config.credentials / "controls-stamp"
        opening = partial(
            Store, calendar=calendar, freshness=freshness, stamp=stamp, ids=ids, mode=config.mode,
            is_box=config.kind == "fog",
        )  # fmt: skip
        try:
            opened = worker.submit(opening, config.data, ids.city, config.today_by(calendar))
            return cls(worker, await asyncio.wrap_future(opened))
        except BaseException:
            worker.shutdown()
            raise

    @property
    def ids(self) -> AppIds:
        return self.store.ids

    async def close(self) -> None:
        """Even if it is cancelled, the store is closed by the time it ends."""
        self._working.cancel()
        try:
            if self._committing is not None:
                await self._committing
            self._closed = True
            await asyncio.wrap_future(self._worker.submit(self.store.close))
        finally:
            self._closed = True
            self._worker.submit(self.store.close)
            self._worker.shutdown()

    async def call(self, work: Callable[[], Result]) -> Result:
        """For work that publishes nothing."""
        if self._closed:
            raise Unavailable("the node stopped during this call; make it again once it is back")
        try:
            return await asyncio.wrap_future(self._worker.submit(self._do, work))
        finally:
            self.calls_ended += 1

    def _do(self, work: Callable[[], Result]) -> Result:
        """On the worker's thread."""
        try:
            return work()
        finally:
            self._store_dated_by = self.store.dated_by

    async def change(self, work: Callable[[], Result]) -> Result:
        """What it publishes reaches routing in order, even if it fails or the caller has gone."""
        return await asyncio.shield(self._work_and_publish(work))

    async def _work_and_publish(self, work: Callable[[], Result]) -> Result:
        try:
            return await self.call(work)
        finally:
            await self._publish()

    async def _work(self) -> None:
        """Long work goes in slices, and other calls take their turns between them."""
        while True:
            self._may_be_busy.clear()
            await self._work_while(lambda: True)
            await self._may_be_busy.wait()

    async def finish_erasing(self) -> None:
        """Returns once the erasures that have begun are over, or the disk holds them up."""
        await self._work_while(lambda: self.store.is_erasing)

    async def _work_while(self, is_wanted: Callable[[], bool]) -> None:
        while self.store.is_busy and is_wanted():
            async with self._one_slice:
                await self.change(self.store.work)

    def _queue(self, publication: Publication) -> None:
        """On the worker's thread."""
        zone_of = self.store.city.zone_of
        by_zone: _ByZone = {}
        for context, estimate in publication.estimates.items():
            by_zone.setdefault(zone_for(zone_of, context), {})[context] = estimate
        self._arriving.append((replace(publication, estimates={}, cells={}), by_zone))

    async def _publish(self) -> None:
        """Routing goes over the whole of each zone that changes, so parts are cut by zone."""
        if self.store.is_busy:
            self._may_be_busy.set()
        zones, self._latest_dated_by = self._unpublished, self._store_dated_by
        while self._arriving:
            self._latest, by_zone = self._arriving.popleft()
            for zone, changes in by_zone.items():
                zones[zone] = zones[zone] | changes if zone in zones else changes
        contexts = len(self.model.estimates) + sum(map(len, zones.values()))
        size = max(1, len(zones) * CONTEXTS_A_TURN // (contexts or 1))
        while zones and self._latest:
            part = {c: e for zone in list(islice(zones, size)) for c, e in zones.pop(zone).items()}
            changed = {c: e for c, e in part.items() if e != self.model.estimates.get(c)}
            self.model.apply(publication := replace(self._latest, estimates=changed))
            self.on_stepped(part)
            if changed:
                self.on_published(publication)
            if zones:
                await asyncio.sleep(0)
        self._published_at = time.monotonic()
        if self.dated_by is not self._latest_dated_by:
            self.dated_by = self._latest_dated_by
            self.on_dated()

    async def look_ahead(self, calendar: Calendar) -> set[Context] | None:
        """Works out what the model will say after the next midnights, should the phone sleep on.

        Returns the contexts of which that may have changed, or None if it must be tried again.
        """
        model, state = self.model, (self.model.version, self.store.today, calendar)
        if state == self._looked_ahead:
            return set()
        if self.store.is_busy or self._waiting:
            return None
        apart = await self.call(self.store.model_apart)
        days = await in_thread(apart.at_midnights, NIGHTS_AHEAD)
        if model.version != state[0] or self._arriving or self._unpublished:
            return None  # it has moved on meanwhile
        before, self._looked_ahead = model.coming, state
        model.coming = [(calendar.unix_s(dt.datetime.combine(d, dt.time())), m) for d, m in days]
        return {context for _, later in [*before, *model.coming] for context in later.estimates}

    async def follow(self, ids: AppIds, calendar: Calendar) -> None:
        """Observations that came before it are stored first, as their ids are the last map's."""
        await self.catch_up()
        await self.change(partial(self._follow, ids, calendar))

    def _follow(self, ids: AppIds, calendar: Calendar) -> None:
        self.store.set_map(ids.city, ids)
        self.store.set_calendar(calendar)

    async def add(self, observations: Sequence[Observation], ids: AppIds) -> Receipt:
        """Batches that arrive during one commit share the next. They are in the apps' ids."""
        if len(self._waiting) >= MAX_WAITING:
            raise Unavailable("too many observations are waiting for the disk")
        receipt: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        self._waiting.append((observations, ids, receipt))
        if self._committing is None:
            self._committing = asyncio.create_task(self._commit_all())
        return await asyncio.shield(receipt)

    @property
    def is_storing(self) -> bool:
        return self._committing is not None

    async def catch_up(self) -> None:
        """Returns once the batches that wait now are stored or refused."""
        if self._waiting:
            await asyncio.wait([self._waiting[-1][-1]])

    async def _commit_all(self) -> None:
        while self._waiting:
            group, size = [], 0
            ids = self._waiting[0][1]
            while self._waiting and size < GROUP and self._waiting[0][1] is ids:
                group.append(self._waiting.popleft())
                size += len(group[-1][0])
            await self._commit(group)
        self._committing = None

    async def _commit(self, group: list[_Waiting]) -> None:
        try:
            try:
                receipts = await self.call(partial(self._store_group, group))
            finally:
                importing = self._waiting and GROUP <= len(self._waiting[0][0]) < 2 * GROUP
                if not importing or time.monotonic() > self._published_at + IMPORT_PUBLISHES_S:
                    await self._publish()
        except Exception as error:
            receipts = [error] * len(group)
        for (_, _, future), receipt in zip(group, receipts, strict=True):
            if isinstance(receipt, Exception):
                future.set_exception(receipt)
            else:
                future.set_result(receipt)

    def _store_group(self, group: list[_Waiting]) -> list[Receipt | Exception]:
        """On the worker's thread."""
        receipts, _ = self.store.add([some for some, _, _ in group], group[0][1])
        return [_refusal(receipt) or receipt for receipt in receipts]


def _refusal(receipt: Receipt) -> BadObservations | None:
    reasons = (_IN_DOUBT, receipt.ambiguous), (_MAY_BE_ERASED, receipt.unsure)
    return next((BadObservations(why, places) for why, places in reasons if places), None)
