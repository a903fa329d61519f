"""What the machines of one run agree on beforehand: an authority, and who runs which device."""

import ipaddress
import socket
from collections.abc import Sequence
from hashlib import file_digest, sha256
from pathlib import Path
from typing import Final, Literal

import msgspec

from hivewise.lab.citylinks import Links
from hivewise.lab.run.options import ClusterError
from hivewise.lab.world import read_world
from hivewise.links.wire import Address
from hivewise.pki.authority import Authority

FIRST_PORT: Final = 20_000


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    world: str
    """A digest of the world's files. Machines that played different worlds cannot be merged."""
    hosts: list[str]
    machine_of: dict[str, int]
    """For each device, in the world's order, an index into `hosts`."""
    first_port: int
    links: Links
    lease_ms: int
    hold_back: bool = False

    def addresses(self) -> list[Address]:
        machines = enumerate(self.machine_of.values(), start=self.first_port)
        return [(self.hosts[machine], port) for port, machine in machines]

    def devices_of(self, machine: int) -> list[str]:
        if machine not in range(len(self.hosts)):
            raise ClusterError(f"the plan has machines 0 to {len(self.hosts) - 1}, not {machine}")
        return [name for name, its in self.machine_of.items() if its == machine]


def write_plan(
    world_dir: Path,
    out: Path,
    hosts: Sequence[str],
    *,
    first_port: int = FIRST_PORT,
    links: Links = "city",
    lease_ms: int = 1000,
    hold_back: bool = False,
) -> Plan:
    """Deals the devices out in turn, fog boxes first, so that each machine has some of each."""
    devices = read_world(world_dir).devices
    if not 1 <= len(hosts) <= len(devices):
        raise ClusterError(f"give from 1 to {len(devices)} hosts, as each needs a device")
    if not 1024 <= first_port <= 65_536 - len(devices):
        raise ClusterError(f"the first port must be from 1024 to {65_536 - len(devices)}")
    addresses = resolve_hosts(hosts)
    dealt = sorted(devices, key=lambda device: device.kind != "fog")
    machine_of = {device.name: turn % len(hosts) for turn, device in enumerate(dealt)}
    plan = Plan(
        world=digest(world_dir),
        hosts=addresses,
        machine_of={device.name: machine_of[device.name] for device in devices},
        first_port=first_port,
        links=links,
        lease_ms=lease_ms,
        hold_back=hold_back,
    )
    Authority.create(out / "authority")
    (out / "plan.json").write_bytes(msgspec.json.format(msgspec.json.encode(plan)))
    return plan


def read_plan(folder: Path, world_dir: Path) -> Plan:
    try:
        plan = msgspec.json.decode((folder / "plan.json").read_bytes(), type=Plan)
    except (OSError, msgspec.DecodeError) as error:
        raise ClusterError(f"{folder} is not a plan: {error}") from None
    if plan.world != digest(world_dir):
        raise ClusterError(f"{world_dir} is not the world that {folder} was planned for")
    return plan


def resolve_hosts(hosts: Sequence[str]) -> list[str]:
    addresses = [_resolve(host) for host in hosts]
    if len({ipaddress.ip_address(address).is_loopback for address in addresses}) > 1:
        raise ClusterError(f"other machines cannot reach a loopback address: {' '.join(addresses)}")
    return addresses


def _resolve(host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except OSError as error:
        raise ClusterError(f"cannot find an IPv4 address for {host!r}: {error}") from None


def digest(world_dir: Path) -> str:
    whole = sha256()
    tables = ("segments", "devices", "observations", "questions", "events")
    for name in (*(f"{table}.csv" for table in tables), "recipe.json", "census.npz"):
        if (path := world_dir / name).exists():
            with path.open("rb") as file:
                whole.update(file_digest(file, sha256).digest())
    return whole.hexdigest()
