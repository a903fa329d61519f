"""When the hubs count as one network."""

from collections.abc import Mapping


def hub_lacks(settled: bool, gauges: Mapping[str, float], away: int) -> str | None:
    """What a hub's status says is still wrong, if anything. `away` listed hubs never started.

    A quorum is not asked for, since `init` comes later. A router of another design has no gauges,
    and need only have settled.
    """
    if gauges.get("hubs_missing", 0) > away:
        return "miss hubs"
    return None if settled else "are unsettled"
