"""What the processes of a packed run agree on beforehand."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final, Literal

import msgspec
import numpy as np

from hivewise.lab.citylinks import Links
from hivewise.lab.run.cluster.plan import digest, resolve_hosts
from hivewise.lab.run.options import ClusterError, Options
from hivewise.lab.world import Ints
from hivewise.lab.world.parts import BLOCK, Part, read_recipe
from hivewise.links.wire import Address
from hivewise.pki.authority import Authority

PLAN_FILE: Final = "packed.json"


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    world: str
    """A digest of the world's files."""
    machines: int
    sockets: list[Address]
    """One for each process, machine by machine."""
    director: Address
    """On machine 0."""
    links: Links
    lease_ms: int
    hold_back: bool

    def processes_of(self, machine: int) -> range:
        if machine not in range(self.machines):
            raise ClusterError(f"the plan has machines 0 to {self.machines - 1}, not {machine}")
        each = len(self.sockets) // self.machines
        return range(machine * each, (machine + 1) * each)

    def deal(self, part: Part) -> Ints:
        """Each device's process. Dealt in turn, fog boxes first, so that all have some of each."""
        turn = np.empty(len(part.is_fog), np.int64)
        turn[np.argsort(~part.is_fog, kind="stable")] = np.arange(len(turn))
        place, each = turn // self.machines, len(self.sockets) // self.machines
        if part.recipe is not None:  # phones whose history is drawn together stay together
            place[~part.is_fog] //= BLOCK
        return turn % self.machines * each + place % each


def addresses(hosts: Sequence[str], processes: int, first_port: int) -> list[Address]:
    """The processes' and then the director's. No two share a port, so a host may be named twice."""
    count = len(hosts) * processes
    if not count:
        raise ClusterError("give at least one host")
    if not 1024 <= first_port < 65_536 - count:
        raise ClusterError(f"the first port must be from 1024 to {65_535 - count}")
    found = resolve_hosts(hosts)
    return [(found[n % count // processes], first_port + n) for n in range(count + 1)]


def write_plan(
    world_dir: Path, out: Path, machines: int, sockets: Sequence[Address], options: Options
) -> Plan:
    """The last of the sockets is the director's."""
    if (recipe := read_recipe(world_dir)) and recipe.parts != machines:
        raise ClusterError(
            f"{world_dir} has {recipe.parts} parts, so it needs as many machines, not {machines}"
        )
    plan = Plan(
        world=digest(world_dir),
        machines=machines,
        sockets=list(sockets[:-1]),
        director=sockets[-1],
        links=options.links,
        lease_ms=options.lease_ms,
        hold_back=options.hold_back,
    )
    Authority.create(out / "authority")
    (out / PLAN_FILE).write_bytes(msgspec.json.encode(plan))
    return plan


def is_packed(folder: Path) -> bool:
    return (folder / PLAN_FILE).exists()


def read_plan(folder: Path, world_dir: Path) -> Plan:
    try:
        plan = msgspec.json.decode((folder / PLAN_FILE).read_bytes(), type=Plan)
    except (OSError, msgspec.DecodeError) as error:
        raise ClusterError(f"{folder} is not a plan: {error}") from None
    if plan.world != digest(world_dir):
        raise ClusterError(f"{world_dir} is not the world that {folder} was planned for")
    return plan
