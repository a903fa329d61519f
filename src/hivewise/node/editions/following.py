"""Keeps a node on the edition that it should hold, and its apps' ids translated into that one's."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from datetime import date
from functools import partial
from pathlib import Path
from typing import Any, Final

import msgspec
from msgspec.structs import replace

from hivewise.api.errors import BadRequest, HivewiseError
from hivewise.files.table import FileError
from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.maps.mapfile import MapFile
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.node.config import Config
from hivewise.node.editions.choice import BOX, PHONE, Held, Signed, choose
from hivewise.node.editions.disputes import differences
from hivewise.node.editions.messages import Fetch, Notice, Part
from hivewise.node.editions.notices import Notices
from hivewise.node.editions.parts import Done, Fetcher, Sender
from hivewise.node.editions.shelf import Shelf, key_of, name_of, signed_edition_in
from hivewise.node.ids import AppIds
from hivewise.node.runtime.kept import KeptFile
from hivewise.node.threads import in_thread
from hivewise.pki.edition import EDITION_FILE, Edition, MapName, verify_edition
from hivewise.pki.identity import CertificateError, Roots

RETRY_S: Final = 2.0
LONGEST_RETRY_S: Final = 600.0
"""The wait doubles with each failure, since a phone pays for every fetch."""

_HELD: Final = "edition-held"

_log = logging.getLogger(__name__)


def _saved(file: KeptFile) -> tuple[Held, Held] | tuple[None, None]:
    """What a node's own files made, and what it held."""
    try:
        return msgspec.msgpack.decode(file.load(), type=tuple[Held, Held])
    except msgspec.DecodeError:
        return None, None


def held_edition(data: Path, authorities: Roots) -> tuple[Edition, MapFile | None] | None:
    """What a hub's data folder holds, if it has ever had an edition."""
    _, held = _saved(KeptFile(data / _HELD))
    if held is None or not held.signed.header:
        return None
    if (edition := verify_edition(authorities, held.signed.header)) is None:
        raise CertificateError(f"the edition in {data} is not signed by this authority")
    city = Shelf(data).find(edition.map) if edition.map else None
    if edition.map and city is None:
        raise CertificateError(f"{data} lacks the map of edition {edition.number}")
    return edition, city


class Following:
    """Implements the links' `Guest`."""

    def __init__(self, config: Config, authorities: Roots) -> None:
        """Starts from the newest edition on the disk. It blocks, and raises `FileError`."""
        self.authorities: Callable[[], Roots] = lambda: authorities
        self.turn: AbstractContextManager[object] = nullcontext()
        self.on_doubt: Callable[[frozenset[int]], None] = lambda days: None
        self.on_long_fetch: Callable[[], None] = lambda: None
        """Called for each part but a parcel's last."""
        self.fetched_bytes = 0
        self._config = config
        self._shelf = Shelf(config.data)
        self._file = KeptFile(config.data / _HELD, stale_is_useful=True)
        self._changed, self._adopting = asyncio.Event(), asyncio.Lock()
        self._woken = asyncio.Event()
        self._failures: dict[str, str] = {}
        self._task: asyncio.Task[None] | None = None
        self._last_given: int | None = None
        self._kept_over_older = 0
        """The edition that was in force when an older one was given."""

        last_own, held = _saved(self._file)
        held = held and self._checked(held)
        own_map, own = self._read_own(config, last_own)
        if held is None or (city := self._find(held, own_map)) is None:  # it will fetch it again
            held, city = own, own_map
        with suppress(FileError):  # it is among the warnings
            own = own.under(self._given(held))
        held = choose(own, held, [])
        city = self._find(held, city, own_map) or own_map
        self.ids = AppIds(own_map, city, self._shelf.table)

        self._notices = Notices(own, held, self._verify, self._today)
        self._fetcher, self._sender = Fetcher(self._holders), Sender(self._read_part)
        self._notices.on_change = self._on_change

    @property
    def held(self) -> Held:
        return self._notices.held

    @property
    def map_file(self) -> Path:
        return self._shelf.path_of(name_of(self.ids.city))

    @property
    def is_behind(self) -> bool:
        """Whether it has yet to take a newer edition, or to hear whether there is one."""
        notices = self._notices
        return notices.chosen != notices.held or notices.is_awaited or self._adopting.locked()

    def try_now(self) -> None:
        """Ends the wait after a failure, since the app may run for only seconds."""
        self._woken.set()

    def may_misfile(self) -> bool:
        """Whether its trips may lie under the wrong hours, so that its answers need a label."""
        return self._notices.has_other_rules

    def _today(self) -> date:
        return self._config.today_by(self._config.calendar)

    def _verify(self, header: bytes) -> Edition | None:
        return verify_edition(self.authorities(), header)

    def _checked(self, held: Held) -> Held:
        lapsed = bool(held.signed.header) and self._verify(held.signed.header) is None
        return replace(held, signed=replace(held.signed, lapsed=lapsed))

    # The node's own files

    def _read_own(self, config: Config, last: Held | None) -> tuple[CityMap, Held]:
        shipped = signed_edition_in(config.map, self.authorities())
        if shipped is None:
            own_map = self._shelf.own_map(config)
        elif shipped.edition.map:
            own_map = self._shelf.shipped_map(config.map, shipped.edition.map)
        else:
            raise FileError(config.map, None, "this edition has only a calendar, and no map")
        standing = BOX if config.kind == "fog" else PHONE if last is None else last.standing
        own = Held(name_of(own_map), config.calendar, Signed(), standing, first_hand=True)
        since = int(1000 * time.time())
        if last is not None:
            is_same = own.under(last.signed).name == last.name
            since = last.since if is_same else max(since, last.since + 1)
        return own_map, replace(own, since=since).under(
            shipped if shipped and not shipped.lapsed else Signed()
        )

    def _unpack(self, path: Path, signed: Signed) -> None:
        try:
            if signed.edition.map:
                self._shelf.unpack(path, signed.edition.map)
        except OSError as error:
            raise FileError(path, None, f"cannot unpack it: {error.strerror}") from None

    def _given(self, held: Held) -> Signed:
        """The edition in the credentials' folder, if it is newer. Raises `FileError`."""
        path = self._config.credentials / EDITION_FILE
        self._failures.pop("given", None)
        try:
            given = signed_edition_in(path, self.authorities()) if path.exists() else Signed()
            if given is None:
                raise FileError(path, None, "it is not a file that `hivewise ca publish` wrote")
            # An old file that just lies there is usual, since any box may be given the next.
            if self._last_given not in (None, number := given.edition.number):
                self._kept_over_older = held.number if 0 < number < held.number else 0
            self._last_given = number
            if given.number <= held.number:
                return Signed()
            if given.lapsed:
                raise FileError(path, None, "the edition is not signed by a trusted authority")
            self._unpack(path, given)
        except FileError as error:
            self._failures["given"] = f"the edition is not loaded: {error}"
            raise
        return given

    async def reload(self, config: Config) -> None:
        """Takes its map and calendar. If it raises, the apps' ids are as they were."""
        async with self._adopting:
            await self._take_own(*await in_thread(self._read_own, config, self._notices.own))
            self._config = config

    async def take_given(self) -> None:
        """Looks for a newer edition in the credentials' folder."""
        async with self._adopting:
            self._hold(self._checked(self._notices.own), self._checked(self.held))
            try:
                given = await in_thread(self._given, self.held)
            except FileError as error:
                raise BadRequest(f"keeping the old edition: {error}") from None
            if given.edition.number:
                await self._take_own(self.ids.map, self._notices.own.under(given))

    async def _take_own(self, own_map: CityMap, own: Held) -> None:
        before = self._notices.own
        try:
            self._hold(own, self.held)
            await self._settle(own_map)
        except BaseException:
            self._hold(before, self.held)
            raise

    def set_standing(self, standing: int, has_boxes: bool) -> None:
        own, held = self._notices.own, self.held
        if own.first_hand and (own.standing, self._notices.has_boxes) != (standing, has_boxes):
            own, self._notices.has_boxes = replace(own, standing=standing), has_boxes
            self._hold(own, own if held.first_hand and held.name == own.name else held)

    # Adopting

    def start(self, adopt: Callable[[AppIds, Calendar], Awaitable[None]]) -> None:
        """If `adopt` raises, it is tried again."""
        self._adopt, self._task = adopt, asyncio.create_task(self._follow())
        self._hold(self._notices.own, self.held)

    async def stop(self) -> None:
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])
        await self._file.close()

    async def _follow(self) -> None:
        retry_s = RETRY_S
        while True:
            while self._notices.chosen == self._notices.held:
                self._failures.pop("chosen", None)
                self._changed.clear()
                await self._changed.wait()
            try:
                async with self._adopting:
                    lacking = await self._settle(self.ids.map)
                if lacking is not None:
                    await self._fetch(lacking, whole="chosen" in self._failures)
                retry_s = RETRY_S
            except Exception as error:
                self._failures["chosen"] = f"cannot take the network's edition: {error}"
                is_expected = isinstance(error, HivewiseError | FileError | OSError)
                _log.error("%s", self._failures["chosen"], exc_info=not is_expected)
                self._woken.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(retry_s):
                        await self._woken.wait()
                retry_s = min(2 * retry_s, LONGEST_RETRY_S)

    async def _settle(self, own_map: CityMap) -> MapName | None:
        """Adopts the chosen edition, or else returns its map, which has to be fetched first."""
        chosen, ids, lacking = self._notices.chosen, self.ids, None
        is_same = (name_of(own_map), own_map.is_csv) == (name_of(ids.map), ids.map.is_csv)
        own_map = ids.map if is_same else own_map
        city: CityMap | None = ids.city
        if (chosen.map, chosen.number) != (self.held.map, self.held.number):
            city = await in_thread(self._find, chosen, ids.city, own_map)
        if city is None:
            lacking, chosen, city = chosen.map, self._notices.held, ids.city
        if own_map is not ids.map or city is not ids.city:
            ids = await in_thread(AppIds, own_map, city, self._shelf.table)
        if ids is not self.ids or chosen.calendar != self.held.calendar:
            await self._adopt(ids, chosen.calendar)
            self.ids = ids
        self._hold(self._notices.own, chosen)
        await self._file.flush()  # first, so that the file never names a map that is gone
        in_use = name_of(own_map), name_of(city), self._notices.chosen.map
        await in_thread(self._shelf.keep_only, in_use)
        return lacking

    def _find(self, held: Held, *at_hand: CityMap) -> CityMap | None:
        """A box's own map is known by its digest, so a node with the same fetches nothing."""
        name, edition = held.map, held.signed.edition

        def is_it(city: CityMap) -> bool:
            return name_of(city) == name if edition.map else city.digest == name.digest

        city = next(filter(is_it, at_hand), None) or self._shelf.find(name)
        if city is None or city.edition == edition.number:
            return city
        return city.as_edition(edition.number)

    def _hold(self, own: Held, held: Held) -> None:
        with self.turn:
            self._notices.hold(own, held)
        self._file.save(partial(msgspec.msgpack.encode, (own, held), order="deterministic"))

    def _on_change(self) -> None:
        self.on_doubt(self._notices.doubted)
        self._fetcher.resume()
        self._changed.set()

    # Fetching and sending

    async def _fetch(self, name: MapName, whole: bool) -> None:
        """Until it is on the shelf, or is wanted no longer."""
        base, came = self.ids.city, list[Part]()

        def done(part: Part) -> None:
            came.append(part)
            self._changed.set()

        try:
            while True:
                since = "" if whole or not name_of(base).checksum else base.digest
                fetch = await in_thread(self._shelf.next_fetch, name, since)
                with self.turn:
                    self._fetcher.fetch(fetch, done)
                while not came:
                    if self._notices.chosen.map != name:
                        return
                    self._changed.clear()
                    await self._changed.wait()
                self.fetched_bytes += len(came[0].data)
                if await in_thread(self._shelf.add_part, came.pop(), name, base):
                    return
                self.on_long_fetch()
        finally:
            self._fetcher.give_up()

    def _holders(self, key: str) -> list[Link]:
        """A phone is asked only if no hub has it."""
        links = [link for link, held in self._notices.heard() if key_of(held.map) == key]
        return [link for link in links if link.session.role != "phone"] or links

    def _read_part(self, fetch: Fetch, done: Done) -> None:
        def send(reading: asyncio.Future[Part]) -> None:
            if error := reading.exception():
                _log.error("cannot send the map to a neighbour: %s", error)
            with self.turn:
                done(Part(fetch.map) if error else reading.result())

        in_thread(self._shelf.read_part, self.ids.city, fetch).add_done_callback(send)

    # On the node's links

    def restart(self, agenda: Agenda) -> None:
        """The node has joined or left the network."""
        for part in (self._fetcher, self._sender, self._notices):
            part.restart(agenda)

    @property
    def handlers(self) -> Mapping[type, Callable[[Any, Any], None]]:
        return {
            Notice: self._notices.on_notice,
            Fetch: self._sender.on_fetch,
            Part: self._fetcher.on_part,
        }

    def linked(self, link: Link) -> None:
        self._notices.linked(link)

    def unlinked(self, link: Link) -> None:
        self._sender.unlinked(link)
        self._notices.unlinked(link)

    # For the operator

    def rivals(self) -> list[str]:
        return sorted(link.name for link, _ in self._notices.rivals())

    def overruled(self) -> dict[str, str]:
        """The config's settings that differ from the edition's, each with how."""
        if not self._config.time_zone:  # it leaves the calendar to the edition
            return {}
        held = self.held
        where = "in the edition" if held.signed.edition.calendar else "on the hubs"
        return differences(self._config.calendar, held.calendar, where, self._today())

    def warnings(self) -> list[str]:
        held, notices = self.held, self._notices
        found = [f"{text}; this node goes by the latter" for text in self.overruled().values()]
        for name, other in {h.name: (link.name, h) for link, h in notices.rivals()}.values():
            odd = [
                *differences(held.calendar, other.calendar, f"on {name}", self._today()).values()
            ]
            if other.map.digest != held.map.digest:
                odd.append(
                    f"the map is {held.map.digest} here and {other.map.digest:.12} on {name}"
                )
            remedy = "publish an edition, or give both the same"
            found += [f"{text}, so the two refuse each other; {remedy}" for text in odd]
        if notices.has_other_rules or notices.with_other_rules():
            found.append(
                "this node and a neighbour have other rules for the time zone, so some answers are"
                " labelled; update the older machine's time-zone files, or publish a calendar"
            )
        if strangers := notices.strangers():
            found.append(f"{strangers[0]} has an edition that no trusted authority signed")
        if held.signed.lapsed:
            found.append(
                "the authority that signed the edition is no longer trusted, so new"
                " nodes cannot take it; copy the new authority's edition to a box"
            )
        if self._kept_over_older == held.number > 0:
            found.append(
                f"edition {self._last_given} is passed over, since it is older than the one in"
                " force; to go back, build the earlier CSV after the last edition, and publish that"
            )
        return found + self._map_warnings() + list(self._failures.values())

    def _map_warnings(self) -> list[str]:
        ids, held, wanted = self.ids, self.held, self._notices.chosen.map
        if wanted.register != held.map.register and wanted.digest != held.map.digest:
            return [
                "this node can neither ask nor answer until it has fetched the network's map,"
                " which was not built after the one that it has"
            ]
        is_published = any(ids.map.digest in (r.digest, r.source) for r in ids.city.revisions)
        if self._config.kind == "fog" and held.signed.edition.map and not is_published:
            return [
                "this box's map is not in force, since no edition was built from it; publish it"
                " with `hivewise map build --after` and `ca publish`, or give the box the network's"
            ]
        return ids.warnings()
