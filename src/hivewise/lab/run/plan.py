"""What the machines of one run agree on beforehand: an authority, and who runs which device."""

import ipaddress
import socket
from collections.abc import Sequence
from functools import cached_property
from hashlib import file_digest, sha256
from pathlib import Path
from typing import Any, Final, Literal

import msgspec

from hivewise.lab.citylinks import Links
from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.records import Outage, RunInfo, world_digest
from hivewise.lab.world import Device, Event, read_roll
from hivewise.lab.world.cast import Cast
from hivewise.lab.world.parts import read_recipe
from hivewise.links.authority import Authority
from hivewise.links.wire import Address
from hivewise.pki.keys import make_request, new_key

_FILE: Final = "plan.json"


class Packing(msgspec.Struct, frozen=True):
    """Many devices to a process."""

    processes: int
    """On each machine."""
    hub_processes: int | None = None
    """How many of those are for the hubs alone. The default is half."""
    phones_over_s: float = 0.0
    """Spreads the phones' starts evenly over this long, however the network fares.

    Thousands of phones in one process cannot all shake hands at once, as real ones could, so use
    it where the phones' processes fall behind before the hubs' do. It is off because it spares the
    hubs a crowd that they should withstand. See journal/packed.md."""

    def __post_init__(self) -> None:
        if not 0 <= self.phones_over_s <= 3600:
            raise ClusterError(f"phones start over 0 to 3,600 s, not {self.phones_over_s}")
        if self.hub_processes is not None and not 0 < self.hub_processes < self.processes:
            raise ClusterError(
                f"hubs cannot have {self.hub_processes} of {self.processes} processes: "
                "they need at least one, and so do the phones"
            )


class Plan(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    format: Literal[2] = 2
    world: str
    """A digest of the world's files. Machines that played different worlds cannot be merged."""
    hosts: list[str]
    ports: list[int]
    """One for each process. No two are the same, so a host may be named twice."""
    links: Links
    lease_ms: int
    hold_back: bool
    deposit_s: int = 0
    packing: Packing | None = None
    machine_of: dict[str, int] = {}
    """Unless they are packed: for each device, in the world's order, an index into `hosts`."""

    @property
    def machines(self) -> int:
        return len(self.hosts)

    @property
    def processes(self) -> int:
        """On each machine, if they are packed. Else 0."""
        return self.packing.processes if self.packing else 0

    @cached_property
    def sockets(self) -> list[Address]:
        """Of each device in the world's order, or of each packed process, machine by machine."""
        machines = list(self.machine_of.values()) or [
            machine for machine in range(self.machines) for _ in self.processes_of(machine)
        ]
        return [(self.hosts[machine], self.ports[n]) for n, machine in enumerate(machines)]

    @property
    def director(self) -> Address:
        """Of a packed run."""
        return self.hosts[0], self.ports[-1]

    def devices_of(self, machine: int) -> list[str]:
        self._check(machine)
        return [name for name, its in self.machine_of.items() if its == machine]

    def processes_of(self, machine: int) -> range:
        self._check(machine)
        return range(machine * self.processes, (machine + 1) * self.processes)

    def info(
        self,
        world_dir: Path,
        end_s: float | None,
        outages: list[Outage],
        extra: dict[str, Any],
        start_s: float = 0.0,
    ) -> RunInfo:
        return RunInfo(
            world=str(world_dir.absolute()),
            world_digest=world_digest(world_dir),
            links=self.links,
            lease_ms=self.lease_ms,
            hold_back=self.hold_back,
            start_s=start_s,
            end_s=end_s,
            outages=outages,
            extra=extra,
        )

    def _check(self, machine: int) -> None:
        if machine not in range(self.machines):
            raise ClusterError(f"the plan has machines 0 to {self.machines - 1}, not {machine}")


def write_plan(
    world_dir: Path,
    out: Path,
    hosts: Sequence[str],
    ports: Sequence[int],
    options: Options,
    packing: Packing | None = None,
) -> Plan:
    """Takes as many of the ports as it needs, from the first."""
    if not hosts:
        raise ClusterError("give at least one host")
    if recipe := read_recipe(world_dir):
        if packing is None:
            raise ClusterError(f"{world_dir} is a world in parts, so it needs --processes")
        if recipe.parts != len(hosts):
            raise ClusterError(
                f"{world_dir} has {recipe.parts} parts, so it needs as many machines, "
                f"not {len(hosts)}"
            )
    devices, events = (recipe.boxes(), []) if recipe else read_roll(world_dir)
    _refuse_unplayable(devices, events, packing is not None, len(hosts))
    try:
        cast = Cast(devices, events, len(hosts))
    except ValueError as error:
        raise ClusterError(str(error)) from None
    machine_of = {} if packing else _deal(devices, len(hosts))
    count = len(hosts) * packing.processes + 1 if packing else len(machine_of)
    if len(ports) < count or ports[0] < 1024:
        raise ClusterError(f"the first port must be from 1024 to {65_536 - count}")
    plan = Plan(
        world=_digest(world_dir),
        hosts=_resolve_hosts(hosts),
        ports=list(ports[:count]),
        links=options.links,
        lease_ms=options.lease_ms,
        hold_back=options.hold_back,
        deposit_s=options.deposit_s,
        packing=packing,
        machine_of=machine_of,
    )
    authority = Authority.create(out / "authority")
    sectors = {devices[row].name: devices[row].sector for row in cast.hubs}
    authority.list_hubs(sectors, sectors)
    if packing and cast.late:
        # Packed devices leave no row in the ledger. To change the list as it would in a real
        # network, the authority must know of the phones on it, and that there are phones at all.
        listed = [devices[row] for row in cast.hubs if devices[row].kind == "phone"]
        for phone in listed or [device for device in devices if device.kind == "phone"][:1]:
            authority.enrol(make_request(new_key(), phone.name), role=phone.role)
    (out / _FILE).write_bytes(msgspec.json.format(msgspec.json.encode(plan)))
    return plan


def _refuse_unplayable(
    devices: Sequence[Device], events: Sequence[Event], packed: bool, machines: int
) -> None:
    actions = {event.action for event in events}
    if not packed and ("set_clock" in actions or any(device.clock_s for device in devices)):
        raise ClusterError(
            "real nodes read their machine's clock: `lab simulate` and --processes play wrong ones"
        )
    some = actions & ({"revoke", "save", "restore"} | (set() if packed else {"erase"}))
    if some and (packed or machines > 1):
        raise ClusterError(f"{min(some)} needs a process for each device, all on one machine")


def read_plan(folder: Path, world_dir: Path) -> Plan:
    try:
        plan = msgspec.json.decode((folder / _FILE).read_bytes(), type=Plan)
    except (OSError, msgspec.DecodeError) as error:
        raise ClusterError(f"{folder} is not a plan: {error}") from None
    if plan.world != _digest(world_dir):
        raise ClusterError(f"{world_dir} is not the world that {folder} was planned for")
    return plan


def _deal(devices: Sequence[Device], machines: int) -> dict[str, int]:
    """In turn, fog boxes first, so that each machine has some of each."""
    if machines > len(devices):
        raise ClusterError(f"give from 1 to {len(devices)} hosts, as each needs a device")
    dealt = sorted(devices, key=lambda device: device.kind != "fog")
    machine_of = {device.name: turn % machines for turn, device in enumerate(dealt)}
    return {device.name: machine_of[device.name] for device in devices}


def _resolve_hosts(hosts: Sequence[str]) -> list[str]:
    addresses = [_resolve(host) for host in hosts]
    if len({ipaddress.ip_address(address).is_loopback for address in addresses}) > 1:
        raise ClusterError(f"other machines cannot reach a loopback address: {' '.join(addresses)}")
    return addresses


def _resolve(host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except OSError as error:
        raise ClusterError(f"cannot find an IPv4 address for {host!r}: {error}") from None


def _digest(world_dir: Path) -> str:
    whole = sha256()
    tables = ("segments", "devices", "observations", "questions", "events")
    for name in (*(f"{table}.csv" for table in tables), "recipe.json", "census.npz"):
        if (path := world_dir / name).exists():
            with path.open("rb") as file:
                whole.update(file_digest(file, sha256).digest())
    return whole.hexdigest()
