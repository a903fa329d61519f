"""Where a world's devices live, and how each gets its credentials, config and history."""

import asyncio
import shutil
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from datetime import date
from functools import cached_property, partial
from pathlib import Path
from typing import Final
from urllib.parse import quote

from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.cluster.processes import Forker, processors
from hivewise.lab.cluster.shim import Station
from hivewise.lab.run.plan import Plan
from hivewise.lab.run.ports import LOOPBACK
from hivewise.lab.world import Device, Observations, World
from hivewise.lab.world.cast import SEEDS, Cast
from hivewise.links.authority import Authority
from hivewise.links.wire import Address
from hivewise.maps.mapfile import MapFile, write_map
from hivewise.model.citymap import CityMap
from hivewise.model.observation import Observation
from hivewise.node.config import Config, join_address, write_config
from hivewise.node.folder import Folder
from hivewise.node.store.store import Store, StoreError
from hivewise.pki.certs import CERTIFICATE_FILE, read_identities
from hivewise.pki.disk import write_over
from hivewise.pki.identity import REVOKED_FILE
from hivewise.routing.interface import BOX_RATING, Kind

_TOKENS: Final = ("token", "ask-token")


@dataclass(frozen=True)
class Node:
    """A device of this machine. Its API has the same port number as its UDP socket."""

    number: int
    """Its row in devices.csv."""
    device: Device
    address: Address
    folder: Path

    @property
    def name(self) -> str:
        return self.device.name

    @property
    def kind(self) -> Kind:
        return self.device.kind

    @property
    def peer(self) -> str:
        return join_address(*self.address)

    @property
    def api(self) -> str:
        return f"http://{LOOPBACK}:{self.address[1]}"

    @cached_property
    def token(self) -> str:
        return Folder(self.data).token()

    @cached_property
    def ask_token(self) -> str:
        """With it, a phone tells its app only what it would tell others."""
        return Folder(self.data).token("ask-token")

    @property
    def is_enrolled(self) -> bool:
        return self.credentials.exists()

    @property
    def alias_key(self) -> bytes:
        return read_identities((self.credentials / CERTIFICATE_FILE).read_bytes())[0].alias_key

    @property
    def config(self) -> Path:
        return self.folder / "config.toml"

    @property
    def credentials(self) -> Path:
        return self.folder / "credentials"

    @property
    def data(self) -> Path:
        return self.folder / "data"

    @property
    def log(self) -> Path:
        return self.folder / "log"


class Site:
    """The devices that a plan gives to one machine."""

    def __init__(self, world: World, plan: Plan, machine: int, disks: Path) -> None:
        self._world, self._addresses, self.plan = world, plan.sockets, plan
        self.map, self.disks, self.authority = disks / "city.map", disks, disks / "authority"
        disks.mkdir(parents=True, exist_ok=True)
        write_map(world.city, self.map)  # or each node would build its own from the CSV
        self.nodes: dict[str, Node] = {}
        for name in plan.devices_of(machine):
            number = world.index_of[name]
            folder = disks / f"{number}-{quote(name, safe='')}"
            self.nodes[name] = Node(number, world.devices[number], plan.sockets[number], folder)
        self.cast = Cast(world.devices, world.events, plan.machines)
        self.seeds = self.cast.may_seed[:SEEDS]
        """Rows of the devices that all others join through. The first founds the network."""

    def stations(self) -> dict[Address, Station]:
        devices = self._world.devices
        by_rank = sorted(range(len(devices)), key=lambda number: _strength(devices[number]))
        return {
            self._addresses[n]: Station(
                n, devices[n].kind, devices[n].dialable, rank, devices[n].name
            )
            for rank, n in enumerate(by_rank)
        }

    def configure(self, node: Node, *, founding: bool = False) -> None:
        device = node.device
        seeds = [] if founding else [seed for seed in self.seeds if seed != node.number]
        config = Config(
            map=self.map,
            time_zone="UTC",
            seeds=tuple(join_address(*self._addresses[seed]) for seed in seeds),
            credentials=node.credentials,
            data=node.data,
            kind=device.kind,
            bind=node.peer,
            advertise=node.peer if device.dialable else None,
            api=node.api.removeprefix("http://"),
            capacity=device.capacity or None,
            relay=device.kind == "phone" and device.dialable,
            lease_ms=self.plan.lease_ms,
            made_up_trips=not self.plan.hold_back,
            today=self._world.today,
            deposit_s=self.plan.deposit_s,
            live=device.live and bool(self.plan.deposit_s),
        )
        node.folder.mkdir(parents=True, exist_ok=True)
        write_config(config, node.config)

    async def provision(self, forker: Forker) -> None:
        """Enrols the devices and puts their history on their disks, on all processors."""
        world = self._world
        history = world.observations[world.observations.is_history]
        rows = history.by_device(len(world.devices))
        nodes = sorted(self.nodes.values(), key=lambda node: -len(rows[node.number]))
        workers = min(processors(), len(nodes))
        shares = [[(n, history[rows[n.number]]) for n in nodes[w::workers]] for w in range(workers)]
        prepare = partial(_provision, self.authority, self.cast.late, self.map, world.today)
        jobs = [partial(prepare, share) for share in shares]
        children = await asyncio.gather(*map(forker.spawn, jobs))
        if any(await asyncio.gather(*(child.wait() for child in children))):
            raise ClusterError("the devices' disks could not be prepared; the cause is above")

    def wipe(self, node: Node) -> None:
        """The tokens stay, so that nodes.csv and the device's apps go on working."""
        for path in node.data.iterdir():
            if path.name not in _TOKENS:
                path.unlink()
        if node.is_enrolled:
            shutil.rmtree(node.credentials)
            Authority(self.authority).revoke(node.name, keep_seat=True)
        self.enrol(node)

    def save(self, node: Node) -> None:
        shutil.rmtree(node.folder / "saved", ignore_errors=True)
        shutil.copytree(node.data, node.folder / "saved")

    def restore(self, node: Node) -> None:
        if (node.folder / "saved").exists():
            shutil.rmtree(node.data)
            shutil.copytree(node.folder / "saved", node.data)

    def revoke(self, nodes: Sequence[Node]) -> list[Node]:
        """Returns the hubs that are handed the new list."""
        Authority(self.authority).revoke(*(node.name for node in nodes if node.is_enrolled))
        return self.hand_revocations(nodes)

    def hand_revocations(self, but: Sequence[Node]) -> list[Node]:
        """To a few of this machine's hubs, the seeds first. Returns them."""
        hubs = [n for n in self.nodes.values() if n.device.dialable and n.is_enrolled]
        hubs.sort(key=lambda node: (node.number not in self.seeds, node.device.kind != "fog"))
        hubs = [node for node in hubs if node not in but][: len(self.seeds)]
        revocations = Authority(self.authority).revocations()
        for hub in hubs:
            with suppress(FileNotFoundError):  # it is being wiped, and is enrolled with them
                write_over(hub.credentials / REVOKED_FILE, revocations)
        return hubs

    def enrol(self, node: Node) -> None:
        """A new hub is on a new list, which at first it alone holds."""
        role, sector = node.device.role, node.device.sector if node.device.kind == "fog" else None
        Authority(self.authority).provision(node.name, node.credentials, role=role, sector=sector)


def _strength(device: Device) -> tuple[bool, int]:
    return device.kind == "fog", device.capacity or BOX_RATING


def _provision(
    authority_folder: Path,
    late: set[int],
    map: Path,
    today: date,
    share: list[tuple[Node, Observations]],
) -> None:
    authority, city = Authority(authority_folder), MapFile(map)
    for node, history in share:
        if node.number not in late:
            authority.provision(node.name, node.credentials, role=node.device.role)
        for name in _TOKENS:
            Folder(node.data).token(name)
        write_history(node.data, city, today, history.records())


def write_history(
    folder: Path, city: CityMap, today: date, observations: Sequence[Observation]
) -> None:
    """Puts observations on the disk of a device that is not running, in one step."""
    with closing(Store(folder, city, today)) as store:
        (receipt,), _ = store.add([observations])
        store.renew_prior()
    if receipt.conflict:
        raise StoreError(f"id {receipt.conflict} names two different observations")
