"""The systems that can be compared, each with the best settings found (journal/rivals.md).

Outside packages are imported only when their design runs, so that the others work without them.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from importlib.util import find_spec
from typing import Any, Final, NamedTuple, TypeAlias

from bench.rivals.base import Machines as Machines
from bench.rivals.textbook.router import Textbook, Tuning
from hivewise.lab.cluster.processes import processors
from hivewise.routing.interface import Host

CPUS_A_SHARD: Final = 4


class Setup(NamedTuple):
    options: dict[str, Any]
    """For the lab's cluster."""
    pids: tuple[int, ...] = ()
    """Processes that run beside the devices."""


Start: TypeAlias = Callable[[Machines], AbstractContextManager[Setup]]


def _plain(**options: Any) -> Start:
    return lambda _: nullcontext(Setup(options))


def _rival(router: Callable[[Host], Any]) -> dict[str, Any]:
    """It gives no receipts, so the checker is to expect none."""
    return {"router": router, "deposit_s": 0}


def _kademlia(machines: Machines, replicas: int = 20) -> AbstractContextManager[Setup]:
    from bench.rivals.dht.gateway import with_gateways

    return _plain(**_rival(partial(with_gateways, replicas)))(machines)


@contextmanager
def _nats(machines: Machines, bare: bool = True, clustered: bool = True) -> Iterator[Setup]:
    from bench.rivals.central.centre import centre
    from bench.rivals.central.connection import BareConnection, Connection

    shards = len(machines.hosts) * max(2, processors() // CPUS_A_SHARD)
    connect, servers = BareConnection if bare else Connection, len(machines.hosts)
    with centre(connect, machines, servers if clustered else 1, shards) as (router, pids):
        yield Setup(_rival(router), tuple(pids))


SIMULABLE: Final[dict[str, Start]] = {
    "hivewise": _plain(),
    "hivewise-no-lease": _plain(lease_ms=0),
    "textbook": _plain(**_rival(Textbook)),
    "textbook-unbounded": _plain(**_rival(partial(Textbook, tuning=Tuning(bounded=False)))),
}
DESIGNS: Final[dict[str, Start]] = SIMULABLE | {
    "kademlia": _kademlia,
    "kademlia-k3": partial(_kademlia, replicas=3),
    "kademlia-k6": partial(_kademlia, replicas=6),
    "nats": _nats,
    "nats-one": partial(_nats, clustered=False),
    "nats-py": partial(_nats, bare=False),
}


def missing(design: str) -> str | None:
    """What must be installed before the design can run."""
    family = design.partition("-")[0]
    package = {"kademlia": "kademlia", "nats": "nats-py"}.get(family)
    if package and find_spec(family) is None:
        return f"the Python package {package}"
    if family == "nats":
        from bench.rivals.central.centre import find_server

        return None if find_server() else "the program nats-server"
    return None
