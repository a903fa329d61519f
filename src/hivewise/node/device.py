"""One running device: its store, its router, and the rider's controls over both."""

import asyncio
import datetime as dt
import logging
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from math import inf
from typing import Final, TypeVar

import msgspec
from msgspec.structs import replace

import hivewise
from hivewise.api.device import (
    AreaChanges,
    Controls,
    Erased,
    Erasure,
    Shared,
    SharedCoarse,
    Status,
    Switches,
    Withheld,
)
from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest, Conflict, HivewiseError, Unavailable
from hivewise.files.table import FileError
from hivewise.model.aliases import alias
from hivewise.model.areas import Area
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.coarse import PER
from hivewise.model.context import (
    ANY_HOUR,
    BY_CLASS,
    CLASSES,
    MODES,
    Context,
    describe_slot,
    mode_of,
    slot_distance,
    split,
    zone_for,
)
from hivewise.model.observation import Observation
from hivewise.model.publishing import Publication
from hivewise.node.config import RELOADED, Config, ConfigError, join_address, path_text, reread
from hivewise.node.editions.following import Following
from hivewise.node.hooks import Hooks
from hivewise.node.ids import AppIds
from hivewise.node.muting import Muting
from hivewise.node.runtime.desk import Desk
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.peering import Peering
from hivewise.node.store.archive import Archive
from hivewise.node.store.store import Receipt, StoreError, StoreUnwritable
from hivewise.node.threads import in_thread
from hivewise.pki.certs import CertificateError, Credentials, date_text
from hivewise.routing import interface as routing

UPKEEP_S: Final = 60.0
"""The longest wait between two rounds of upkeep. They come faster while the node is joining."""
RETRY_S: Final = 2.0
"""Between two tries at what the disk refused, or ten times as long as the last one took."""
FIRST_LOOK_S: Final = 2.0
"""A start waits so long for the answers of the coming midnights."""
CLOCK_CHECK_S: Final = 5.0
"""While trips are held back. A timer does not notice that the device slept."""

_Result = TypeVar("_Result")
_log = logging.getLogger(__name__)


class Device:
    def __init__(
        self,
        config: Config,
        editions: Following,
        credentials: Credentials,
        archive: Archive,
        sock: socket.socket,
        make_router: routing.RouterFactory,
        hooks: Hooks,
    ) -> None:
        self.config = config
        self.editions = editions
        self.archive = archive
        self.driver = Driver(sock, hooks)
        if config.kind == "fog":
            self.driver.open_short_buffer()
        ids, calendar = editions.ids, editions.held.calendar
        self.desk = Desk(credentials.name, ids, calendar, config, self.driver, hooks.observer)
        self.peering = Peering(
            config, editions, credentials, archive, self.desk, sock, make_router, hooks
        )
        self._store = archive.store
        self.desk.withheld = self._withheld_answer
        self.desk.own_nearby = self._own_nearby
        editions.turn, editions.on_doubt = self.driver, self._doubt
        editions.authorities = lambda: self.peering.credentials.authorities
        self.enrolment_due_in_s: Callable[[], float] = lambda: inf
        self.try_enrolment_now: Callable[[], None] = lambda: None
        self.before_sleep: Callable[[], None] = lambda: None
        self._needs_restart: list[str] = []
        self._reloaded: list[str] = []
        """The settings that the last reload changed."""
        self._hooks = hooks
        self._dating = self.desk.doubted, calendar, False
        self._muting = Muting(archive, self.peering.mute)
        self.peering.on_rolled_back = lambda: self._run(self._stop_sharing())
        self._changing = asyncio.Lock()
        self._moving = asyncio.Lock()
        """Held to join, and by a suspension to leave: that cannot wait for `_changing`."""
        self._suspensions = 0
        """How many have yet to reach the store, and any change of the network's ids."""
        self._trips_turn = asyncio.Lock()
        """Keeps observations, rides and erasures in the order in which they came."""
        self._store_changed, self._model_changed = asyncio.Event(), asyncio.Event()
        self._tasks: set[asyncio.Task[object]] = set()

    async def start(self) -> None:
        await self.peering.load()
        if self._hooks.observer is not None:
            self._store.erased_ids = []
        for warning in self._store.warnings:
            _log.warning("%s", warning)
        self._hooks.published(self.archive.model, self.archive.model.estimates)
        self.archive.on_published = self._published
        self.archive.on_dated = partial(self._tell_router, ())
        self.archive.on_stepped = lambda steps: self._hooks.published(self.archive.model, steps)
        # Or its first deposits would replace those that have the coming midnights.
        self._tasks.add(first_look := asyncio.create_task(self._look_ahead()))
        await asyncio.wait([first_look], timeout=FIRST_LOOK_S)
        await self._join()
        self._tasks.add(asyncio.create_task(self._keep_ahead(first_look)))
        self._tasks |= {asyncio.create_task(self._keep_up()), asyncio.create_task(self._tend())}
        self.editions.start(self._adopt)

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        await self.editions.stop()
        async with self._changing:
            await self.peering.leave()

    @property
    def ids(self) -> AppIds:
        return self.desk.ids

    @property
    def city(self) -> CityMap:
        """The network's map, in permanent ids."""
        return self.desk.ids.city

    @property
    def zone(self) -> dt.tzinfo:
        return self.desk.calendar.clock

    @property
    def controls(self) -> Controls:
        wishes = self._store.wishes
        relay = self.config.relay if wishes.relay is None else wishes.relay
        # A restore may have undone the rider's refusal to relay.
        relay = (relay and self.peering.may_relay and not wishes.lost) or self.config.kind == "fog"
        live = self.config.live if wishes.live is None else wishes.live
        live = (live or not self.config.deposit_s) and self.config.kind == "phone"
        return Controls(wishes.share, relay, wishes.suspended, self._store.hides_ends, live)

    async def control(self, changes: Switches) -> Controls:
        if changes.relay is False and self.config.kind == "fog":
            raise BadRequest("a fog box always relays; suspend it instead")
        if changes.relay and self.config.advertised() is None:
            raise BadRequest("a node that only dials out cannot relay; set advertise in its config")
        if changes.relay and self._store.wishes.lost and not (changes.share or self.controls.relay):
            raise BadRequest("after a restore, a phone relays only once sharing is turned on again")
        if changes.relay:
            self.peering.check_may_relay()
        if changes.live is False and self.config.kind == "fog":
            raise BadRequest("a fog box is always asked live")
        if changes.live is False and not self.config.deposit_s:
            raise BadRequest("this phone cannot deposit, since its config has deposit_s = 0")
        takes_back = changes.share is False or changes.live
        async with (
            self._muting.if_held_up() if takes_back else nullcontext(),
            self._away() if changes.suspended else nullcontext(),
            self._changing,
        ):
            before = self.controls
            await self._change(partial(self._store.switch, changes))
            if self.desk.router is not None and self.controls.live != before.live:
                async with self._moving:  # the next router's offers replace the deposits
                    await self.peering.leave()
            if self.desk.router is None:
                await self._join()
            elif self.controls.relay != before.relay:
                self.peering.allow_relay(not before.relay)
            self._check_saved()
            controls = self.controls
        if takes_back:
            await self.peering.await_receipts()
        return controls

    @asynccontextmanager
    async def _away(self) -> AsyncIterator[None]:
        """Withdraws at once, since the store may be busy with a long erase.

        The block does not wait for that to begin, or a later control could overtake it.
        """

        async def leave() -> None:
            async with self._moving:
                await self.peering.withdraw()

        self._suspensions += 1
        leaving = asyncio.create_task(leave())
        try:
            yield
        finally:
            self._suspensions -= 1
            await leaving
            await self._join()  # it may have had no router to withdraw with

    async def _stop_sharing(self) -> None:
        """As after a restore. No record goes out before this begins, since each waits for a row."""
        _log.warning("the keepers have later answers than this disk knows of, so sharing is off")
        with self._muting.at_once():
            await self._change(self._store.assume_restore)
        self.peering.allow_relay(self.controls.relay)

    def _check_saved(self) -> None:
        if error := self._store.unsaved:
            raise StoreUnwritable(
                f"{error}. The change is in force, and will be saved once the disk allows;"
                " if the node restarts before that, make it again"
            )

    async def notify(self, event: routing.Event) -> None:
        if event == "will_sleep" and self.config.kind == "phone":
            self.before_sleep()
        await self.peering.notify(event)

    async def bring_model_up_to_date(self) -> bool:
        """At once, as timers stand still in a sleep. Returns whether routing has heard of all."""
        if self.desk.today != self._store.today or self._store.next_release_in_s <= 0:
            await self._change(partial(self._store.tend, self.desk.today))
        await self.archive.catch_up()
        return await self._look_ahead() and not (self._store.is_busy or self._store.unsaved)

    def init(self) -> None:
        """Tells a hub that its network is new, so that it need not label its first answers."""
        if self.config.kind != "fog" and self.status().role in ("leaf", "offline", "suspended"):
            raise BadRequest("this node is not a hub; run init on the network's first hub")
        if self.desk.router is None:
            raise Unavailable("this hub is suspended or has not started to join; try again")
        if (status := self.status()).role == "leaf":  # the router would have nothing to tell
            raise Unavailable("; ".join(["this box is not a hub yet", *status.warnings]))
        try:
            with self.driver:
                self.desk.router.init()
        except routing.AlreadyInitialised:
            raise Conflict("this network was initialised before; init is for once only") from None

    async def observe(self, observations: Sequence[Observation], ids: AppIds) -> Receipt:
        """`ids` are those that the apps had when the call began."""
        await self.after_erasures()
        return await self.add(observations, ids)

    async def after_erasures(self) -> None:
        """The caller must then join a queue that later erasures wait for, with no other wait."""
        async with self._trips_turn:
            if (today := self.desk.today) != self._store.today:
                await self._change(partial(self._store.tend, today))

    async def add(self, observations: Sequence[Observation], ids: AppIds) -> Receipt:
        receipt = await self.archive.add(observations, ids)
        if receipt.conflict is None:
            self._hooks.acknowledged(observations)
        if self._store.held_back:
            self._store_changed.set()
        return receipt

    @property
    def private_areas(self) -> list[Area]:
        return list(self._store.wishes.areas)

    async def set_private_areas(self, areas: Sequence[Area]) -> None:
        async with self._muting.if_held_up():
            await self._change(partial(self._store.set_private_areas, areas))
        self._check_saved()
        await self.peering.await_receipts()

    async def change_private_areas(self, changes: AreaChanges) -> list[Area]:
        async with self._muting.if_held_up():
            areas = await self._change(partial(self._store.change_private_areas, changes))
        self._check_saved()
        await self.peering.await_receipts()
        return areas

    async def erase_trips(self, erasure: Erasure) -> Erased:
        began_with = self.ids

        def erase() -> Callable[[], Erased]:
            self.archive.ids.check_unchanged(began_with, erasure.segments or ())
            return self._store.begin_erase(erasure)

        async with (
            self._muting.before_erasing(erasure) as withholding,
            self._trips_turn,
            self.desk.workload.ride_turn,
        ):
            await withholding
            await self.archive.catch_up()
            reply = await self._change(erase)
        if erasure.everything:  # its disk image may have been rolled back past other trips
            self.peering.sweep()
            if self.controls.suspended:
                await self._join()
        await self.archive.finish_erasing()
        erased = await self._change(reply)
        return replace(erased, shared_until=await self.peering.await_receipts())

    async def withheld(self) -> list[Withheld]:
        return await self.archive.call(self._withheld)

    def _withheld(self) -> list[Withheld]:
        named = ((road, self._own_id(road.segment)) for road in self._store.withheld())
        return [replace(road, segment=id, off_map=off_map) for road, (id, off_map) in named]

    def _own_id(self, segment: int) -> tuple[int, bool]:
        """On the store's thread. A road that the apps have no id for is listed all the same."""
        id = self.archive.ids.own(segment)
        return (segment, True) if id is None else (id, False)

    def _withheld_answer(self, context: Context) -> routing.Outcome | None:
        """Under the device's own name, since no other device sees it."""
        own = self._store.withheld_model(context)
        if own is None:
            return None
        ((known, estimate),) = own.estimates.items()
        answer = routing.Answer(self.peering.credentials.name, own.version_of(known), estimate)
        if known == context:
            return routing.Outcome([], answer)
        return routing.Outcome([], nearby=(split(known)[1], answer))

    def _own_nearby(self, context: Context) -> tuple[int, routing.Answer] | None:
        """No keeper sends a query back to its asker, though that may be the road's only expert."""
        segment, slot = split(context)
        own, mode = self._store.published_model(segment), mode_of(slot)
        others = [c for c in own.estimates if c != context and mode_of(split(c)[1]) == mode]
        if not others:
            return None
        near = min(others, key=lambda other: slot_distance(slot, split(other)[1]))
        name = self.peering.credentials.name
        return split(near)[1], routing.Answer(name, own.version_of(near), own.estimates[near])

    async def shared_json(self) -> msgspec.Raw:
        """A list of `Shared`. A fog box's is so long that it is written off the event loop."""
        if self._store.wishes.suspended:
            return msgspec.Raw(b"[]")
        return await self.archive.call(self._shared_json)

    async def shared_coarse(self) -> list[SharedCoarse]:
        return [] if self._store.wishes.suspended else await self.archive.call(self._shared_coarse)

    def _shared_coarse(self) -> list[SharedCoarse]:
        model, credentials, rows = self._store.snapshot(), self.peering.credentials, []
        for context in sorted(model.coarse):
            zone, said = zone_for(self._store.city.zone_of, context) or 0, model.estimates[context]
            (segment, slot), name = split(context), credentials.name
            if self.config.kind == "phone":
                name = alias(credentials.identity.alias_key, zone)
            figures = round(said.seconds / PER, 3), said.count, name
            if slot >= BY_CLASS:
                mode, kind = divmod(slot - BY_CLASS, CLASSES)
                rows.append(SharedCoarse(zone, None, kind, MODES[mode], *figures))
            else:
                id = self._own_id(segment)[0]
                rows.append(SharedCoarse(zone, id, None, MODES[slot - ANY_HOUR], *figures))
        return rows

    def _shared_json(self) -> msgspec.Raw:
        model, credentials = self._store.snapshot(), self.peering.credentials
        by_segment: defaultdict[int, list[Context]] = defaultdict(list)
        for context in model.estimates.keys() - model.coarse:
            by_segment[split(context)[0]].append(context)
        text, zone_of = bytearray(), self._store.city.zone_of
        for segment in sorted(by_segment):
            name, (id, off_map) = credentials.name, self._own_id(segment)
            if self.config.kind == "phone":
                name = alias(credentials.identity.alias_key, zone_of.get(segment, 0))
            for context in sorted(by_segment[segment]):
                e = model.estimates[context]
                days, hour, weather = describe_slot(slot := split(context)[1])
                figures = e.seconds, e.low_s, e.high_s, e.confidence, e.count
                version = model.version_of(context)
                row = Shared(
                    id, days, hour, weather, *figures, name, version, mode_of(slot), off_map
                )
                text += b"," + encode(row)
        return msgspec.Raw(b"".join((b"[", memoryview(text)[1:], b"]")))

    async def reload(self) -> None:
        """Reads the credentials, the config and the map again. What is unusable stays as it was."""
        try:
            await self.peering.reload_credentials()
        finally:
            await self._reload_config()

    def try_reload(self) -> None:
        self._run(self._try_reload())

    def _run(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    async def _try_reload(self) -> None:
        for part in (self.peering.reload_credentials, self._reload_config):
            try:
                await part()
            except (HivewiseError, CertificateError) as error:
                _log.error("not reloaded: %s", error)

    async def _reload_config(self) -> None:
        try:
            config, self._needs_restart = await in_thread(reread, self.config)
            await self.editions.reload(config)
        except (ConfigError, FileError) as error:
            raise BadRequest(f"keeping the old map and settings: {error}") from None
        async with self._changing:
            relayed = self.controls.relay
            self._reloaded = [n for n in RELOADED if getattr(config, n) != getattr(self.config, n)]
            self.config = self.desk.config = config
            await self.peering.reconfigure(config)
            if self.controls.relay != relayed:
                self.peering.allow_relay(not relayed)
        for warning in self._config_warnings():
            _log.warning("%s", warning)
        await self.editions.take_given()

    def _config_warnings(self) -> list[str]:
        changed = [
            f"{name} has changed in the config; restart to apply it" for name in self._needs_restart
        ]
        return changed + self.editions.warnings()

    async def _adopt(self, ids: AppIds, calendar: Calendar) -> None:
        """With a map that was built after the last, the node goes on serving. With any other the
        ids mean other roads, so it leaves the network and joins again."""
        before = self.ids, self.desk.calendar
        goes_on = self.city.digest in ids.city.lineage
        try:
            async with nullcontext() if goes_on else self._outside():
                self._go_by(ids, calendar)
                try:
                    await self.archive.follow(ids, calendar)
                except StoreError as error:
                    async with self._outside():
                        self._go_by(*before)
                    raise Unavailable(f"keeping the old map and calendar: {error}") from None
        finally:
            self._store_changed.set()
        _log.info(
            "edition %d: map %s, calendar %s", ids.city.edition, ids.city.digest, calendar.digest
        )
        for warning in self._store.warnings:
            _log.warning("%s", warning)

    def _go_by(self, ids: AppIds, calendar: Calendar) -> None:
        is_new = ids.city is not self.city
        self.desk.follow(ids, calendar)
        if is_new and self.driver.router is not None:  # a suspended node may still be withdrawing
            with self.driver:
                self.driver.router.set_city(ids.city)
        self._tell_router(())  # its figures may be outdated until the store has followed

    @asynccontextmanager
    async def _outside(self) -> AsyncIterator[None]:
        """Leaves the network for the block, and then joins again."""
        self._suspensions += 1
        try:
            async with self._moving:
                await self.peering.leave()
            yield
        finally:
            self._suspensions -= 1
            await self._join()

    def status(self) -> Status:
        role = "suspended" if self._store.wishes.suspended else "offline"
        routed = routing.Status(ready=False, settled=False, role=role, neighbours=[])
        if self.desk.router is not None:
            with self.driver:
                routed = self.desk.router.status()
        admitted = self.peering.admitted
        warnings = self.peering.warnings() + self._config_warnings() + self._muting.warnings
        return Status(
            node=self.peering.credentials.name,
            kind=self.config.kind,
            role=routed.role,
            ready=self.peering.is_ready(routed) and admitted,
            settled=routed.settled and admitted,
            observations=self._store.count,
            model_version=self.archive.model.version,
            contexts=len(self.archive.model.estimates) - len(self.archive.model.coarse),
            neighbours=routed.neighbours,
            advertised=self.peering.address and join_address(*self.peering.address),
            map=path_text(self.config.map),
            time_zone=self.desk.calendar.zone,
            today=self.desk.today.isoformat(),
            controls=self.controls,
            certificate_expires=date_text(self.peering.credentials.expires_at),
            version=hivewise.__version__,
            gauges=routed.gauges,
            counters={**routed.counters, **self.driver.counters, **self.peering.counters},
            map_digest=self.ids.map.digest,
            map_decimal=self.config.map_decimal,
            held_back=self._store.held_back,
            erase_pending=self._store.is_erasing,
            warnings=warnings + routed.warnings + self._store.warnings,
            map_ragged=self.config.map_ragged,
            edition=self.editions.held.signed.edition.number,
            network_map=self.editions.ids.city.digest,  # changes with its file and its warnings
            network_map_file=path_text(self.editions.map_file),
            calendar_digest=self.desk.calendar.digest,
            differs_from=self.editions.rivals(),
            needs_restart=self._needs_restart,
            overruled=[name for name in self.editions.overruled() if name in self._reloaded],
            shared_until=self.peering.shared_until(),
            epoch=routed.epoch,
            doubts=routed.doubts,
        )

    async def _join(self) -> None:
        async with self._moving:
            has_business = not self._store.wishes.suspended or self.peering.must_withdraw
            if has_business and not (self.desk.router or self._suspensions):
                await self.peering.join(self.controls)

    async def _change(self, work: Callable[[], _Result]) -> _Result:
        try:
            return await self.archive.change(work)
        except ValueError as error:
            raise BadRequest(str(error)) from None
        finally:
            self._store_changed.set()
            if ids := self._store.erased_ids:
                self._hooks.erased(told := ids[:])
                del ids[: len(told)]

    def _published(self, publication: Publication) -> None:
        self._tell_router(publication.estimates)
        self._model_changed.set()

    def _doubt(self, days: frozenset[int]) -> None:
        """Also called once a calendar is adopted. Records say by which one they were dated."""
        self.desk.doubted = days
        if (dating := (days, self.desk.calendar, self.editions.may_misfile())) != self._dating:
            self._dating = dating
            asyncio.get_running_loop().call_soon(self._tell_router, ())
        asyncio.get_running_loop().call_soon(self._refuse_rivals)

    def _refuse_rivals(self) -> None:
        if self.desk.router is not None:
            with self.driver:
                self.desk.router.refuse(self.editions.rivals())

    def _tell_router(self, contexts: Iterable[Context]) -> None:
        if self.desk.router is not None:
            with self.driver:
                self.desk.router.published(contexts)

    async def _keep_up(self) -> None:
        wait_s, was_ready = 2.0, False
        while True:
            await asyncio.sleep(wait_s)
            try:
                async with self._changing:
                    await self.peering.keep_up()
                    if self.desk.router is None:
                        await self._join()
                with suppress(HivewiseError):  # it is among the warnings
                    await self.editions.take_given()
            except Exception:
                _log.exception("upkeep failed")
            status = self.status()
            if status.ready and not was_ready:
                _log.info("ready; role: %s, neighbours: %d", status.role, len(status.neighbours))
            elif not status.ready and not status.controls.suspended and wait_s > 2:
                _log.warning("not joined; trying the seeds: %s", ", ".join(self.peering.seeds))
            wait_s, was_ready = min(2 * wait_s, UPKEEP_S), status.ready

    async def _tend(self) -> None:
        """Has the store follow the date, publish what is due and finish what the disk put off."""
        retry_s, tended_at = RETRY_S, time.monotonic()
        while True:
            self._store_changed.clear()
            wait_s = tended_at + self._tend_again_s(retry_s) - time.monotonic()
            with suppress(TimeoutError):
                async with asyncio.timeout(min(wait_s, self._due_in_s())):
                    await self._store_changed.wait()
                continue
            began = time.monotonic()
            try:
                await self._change(partial(self._store.tend, self.desk.today))
                self._model_changed.set()
            except Exception:
                _log.exception("the store's upkeep failed")
            tended_at = time.monotonic()
            retry_s = max(RETRY_S, 10 * (tended_at - began))

    async def _keep_ahead(self, first_look: asyncio.Task[bool]) -> None:
        """Soon after each change, since the app may run for only seconds. Ever less soon while
        changes keep coming, since each look may have every zone deposited again."""
        await first_look
        rest_s = 1.0
        while await self._model_changed.wait():
            self._model_changed.clear()
            began = time.monotonic()
            await self._look_ahead()
            await asyncio.sleep(max(rest_s, 10 * (time.monotonic() - began)))
            rest_s = min(2 * rest_s, UPKEEP_S) if self._model_changed.is_set() else 1.0

    async def _look_ahead(self) -> bool:
        """A phone may be asleep at midnight, so its deposits say what will change then.

        Returns False if that must be tried again.
        """
        if self.config.kind == "phone" and self.config.today is None:
            try:
                contexts = await self.archive.look_ahead(self.desk.calendar)
            except Exception:
                _log.exception("cannot work out the coming midnights")
                return True
            if contexts is None:
                self._model_changed.set()
                return False
            if contexts:
                self._tell_router(contexts)
        return True

    def _tend_again_s(self, retry_s: float) -> float:
        if self._store.delay or self._store.unsaved:
            return retry_s
        return CLOCK_CHECK_S if self._store.held_back else UPKEEP_S

    def _due_in_s(self) -> float:
        """Until midnight or the next held trip. One that is overdue is waiting for the disk."""
        now = dt.datetime.now(self.zone)
        midnight = dt.datetime.combine(now.date() + dt.timedelta(1), dt.time(), self.zone)
        wait_s = min(midnight.timestamp() - now.timestamp(), self._store.next_release_in_s)
        return wait_s + 0.01 if wait_s > 0 else RETRY_S
