"""How to run a cluster."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from hivewise.routing.interface import LONGEST_LEASE_S, Router, RouterFactory

if TYPE_CHECKING:  # every command loads this module, and most have no use for the links' table
    from hivewise.lab.citylinks import Links


class ClusterError(Exception):
    """The cluster cannot start or go on. The message says why."""


def refuse_if_used(out: Path) -> None:
    if (out / "events.csv").exists() or any(out.glob("score-*.json")):
        raise ClusterError(f"{out} holds a run or a world already: choose another folder")


def _quiet(message: str) -> None:
    """Shows no progress."""


@dataclass(frozen=True, slots=True)
class Options:
    """`router` and `probe` travel to the nodes by name: define them in an importable module."""

    links: "Links" = "city"
    lease_ms: int = 1000
    hold_back: bool = False
    """Whether phones wait 5 to 20 minutes before they publish a trip, as deployed ones do."""
    deposit_s: int = int(LONGEST_LEASE_S)
    """The lease on deposits. With 0, every phone is asked live."""
    router: RouterFactory | None = None
    """Runs in place of the shipped router."""
    node_cpus: frozenset[int] | None = None
    """Confines the nodes from the start of play. They settle on every processor."""
    client_cpus: frozenset[int] | None = None
    """Confines the load generators."""
    probe: Callable[[Router], object] | None = None
    """Runs inside every node during play. `samples.read_samples` returns its results."""
    probe_every_s: float = 5.0
    settle_s: float = 50.0
    """The longest wait for every node to settle. The run then goes on, and names the others."""
    progress: Callable[[str], None] = _quiet
    """Is told what a long step is doing."""
