"""The store as the event loop sees it: every call runs on one worker thread, in order."""

import asyncio
import datetime as dt
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, Self, TypeAlias, TypeVar

from hivewise.api.errors import Unavailable
from hivewise.model.citymap import CityMap
from hivewise.model.observation import Observation
from hivewise.model.publishing import Publication, Snapshot
from hivewise.node.store import Receipt, Store

GROUP: Final = 5000
"""A commit takes in further batches until it has this many observations."""
MAX_WAITING: Final = 10_000

Result = TypeVar("Result")
_Waiting: TypeAlias = tuple[Sequence[Observation], asyncio.Future[Receipt]]


class Archive:
    def __init__(self, worker: ThreadPoolExecutor, store: Store, model: Snapshot) -> None:
        self.store = store
        """Only its properties may be used from the loop."""
        self.model = model
        self.on_published: Callable[[Publication], None] = lambda _: None
        self._worker = worker
        self._waiting: deque[_Waiting] = deque()
        self._committing: asyncio.Task[None] | None = None

    @classmethod
    async def open(cls, folder: Path, city: CityMap, today: dt.date) -> Self:
        worker = ThreadPoolExecutor(1, "store")
        try:
            store = await asyncio.wrap_future(worker.submit(Store, folder, city, today))
        except BaseException:
            worker.shutdown()
            raise
        return cls(worker, store, store.snapshot())

    async def close(self) -> None:
        if self._committing is not None:
            await self._committing
        await self.call(self.store.close)
        self._worker.shutdown()

    async def call(self, work: Callable[[], Result]) -> Result:
        return await asyncio.wrap_future(self._worker.submit(work))

    async def change(self, work: Callable[[], tuple[Result, Publication]]) -> Result:
        """What the store has published reaches routing in order, even if the caller has gone."""
        loop = asyncio.get_running_loop()

        def work_and_publish() -> Result:
            result, publication = work()
            loop.call_soon_threadsafe(self._publish, publication)
            return result

        return await self.call(work_and_publish)

    async def review(self, work: Callable[[], Publication]) -> None:
        await self.change(lambda: (None, work()))

    async def add(self, observations: Sequence[Observation]) -> Receipt:
        """Batches that arrive during one commit share the next."""
        if len(self._waiting) >= MAX_WAITING:
            raise Unavailable("too many observations are waiting for the disk")
        receipt: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        self._waiting.append((observations, receipt))
        if self._committing is None:
            self._committing = asyncio.create_task(self._commit_all())
        return await asyncio.shield(receipt)

    async def _commit_all(self) -> None:
        while self._waiting:
            group, size = [], 0
            while self._waiting and size < GROUP:
                group.append(self._waiting.popleft())
                size += len(group[-1][0])
            await self._commit(group)
        self._committing = None

    async def _commit(self, group: list[_Waiting]) -> None:
        try:
            receipts = await self.change(lambda: self.store.add([batch for batch, _ in group]))
        except Exception as error:
            for _, future in group:
                future.set_exception(error)
        else:
            for (_, future), receipt in zip(group, receipts, strict=True):
                future.set_result(receipt)

    def _publish(self, publication: Publication) -> None:
        self.model.apply(publication)
        if publication.estimates:
            self.on_published(publication)
