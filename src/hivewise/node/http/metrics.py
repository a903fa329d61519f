"""Prometheus metrics. They are gathered when scraped, so a query pays only for plain counters."""

import re
import time
from collections.abc import Iterator
from itertools import accumulate
from typing import Final

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    InfoMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector, CollectorRegistry

from hivewise.node.device import Device
from hivewise.node.runtime.desk import WAIT_BUCKETS_S, Desk

_QUALITIES: Final = ("vouched", "degraded", "unknown", "failed")
_JUDGED: Final = (
    "Questions that this hub ended as their keeper or last relay: answered and vouched for,"
    " answered but degraded, known to nobody, or failed."
)
_STARTED_AT: Final = time.time()


class _Metrics(Collector):
    def __init__(self, device: Device, for_owner: bool) -> None:
        self._device = device
        self._for_owner = for_owner

    def collect(self) -> Iterator[Metric]:
        device = self._device
        status = device.status()
        counters, gauges = dict(status.counters), dict(status.gauges)
        yield from _replies(device.desk)
        judged = {quality: counters.pop(f"judged_{quality}", 0) for quality in _QUALITIES}
        yield _events("hivewise_judged", _JUDGED, judged, "quality")
        yield InfoMetricFamily(
            "hivewise_map",
            "This node's map. Equal maps have equal digests.",
            {"digest": device.city.digest, "segments": str(len(device.city.segments))},
        )
        yield InfoMetricFamily("hivewise_build", "The release.", {"version": status.version})
        for name, meaning, value in (
            ("ready", "1 once joined, with this device's offers delivered.", status.ready),
            ("edition", "The number of the edition in force, or 0.", status.edition),
            ("neighbours", "Linked peers.", len(status.neighbours)),
            ("other_maps", "Neighbours whose map differs.", gauges.pop("other_maps", 0)),
            (
                "differing_boxes",
                "Boxes whose other map or calendar makes this node label answers.",
                len(status.differs_from),
            ),
            ("start_timestamp_seconds", "When this process started.", _STARTED_AT),
            ("lag_seconds", "Input's wait for the processor.", device.driver.agenda.lag_s),
            ("contexts", "Contexts that this device publishes.", status.contexts),
            (
                "certificate_expiry_timestamp_seconds",
                "When this device's certificate, or its authority's, lapses.",
                device.peering.credentials.expires_at,
            ),
        ):
            yield GaugeMetricFamily(f"hivewise_{name}", meaning, value)
        # A phone's count goes up as each leg ends, which would show its trip and time its legs.
        if self._for_owner or status.kind != "phone":
            yield GaugeMetricFamily(
                "hivewise_observations", "Observations on the disk.", status.observations
            )
        doubts = GaugeMetricFamily("hivewise_not_vouching", "Why not.", labels=["cause", "why"])
        for cause, why in status.doubts.items():
            doubts.add_metric([cause, why], 1)
        yield doubts
        for name, value in gauges.items():
            yield GaugeMetricFamily(
                f"hivewise_routing_{re.sub(r'[^a-z0-9]', '_', name)}", f"Routing's {name}.", value
            )
        yield _events("hivewise_events", "What routing and the socket count.", counters)
        if device.peering.wire is not None:
            yield _events(
                "hivewise_wire_events", "Handshakes and bad packets.", device.peering.wire.counters
            )


def _replies(desk: Desk) -> Iterator[Metric]:
    replies = CounterMetricFamily(
        "hivewise_replies",
        "Replies to this node's own apps: vouched for, degraded or refused.",
        labels=["quality", "reason"],
    )
    # Shares can be computed from the start only if each quality has a series from the start.
    counts = {(True, None): 0, (True, "expert_lost"): 0, (False, "unknown"): 0, **desk.replies}
    for (answered, reason), count in counts.items():
        quality = "refused" if not answered else "degraded" if reason else "vouched"
        replies.add_metric([quality, reason or ""], count)
    yield replies
    bounds = [*map(str, WAIT_BUCKETS_S), "+Inf"]
    yield HistogramMetricFamily(
        "hivewise_wait_seconds",
        "From an app's question to its reply.",
        list(zip(bounds, accumulate(desk.waits), strict=True)),
        desk.waited_s,
    )


def _events(name: str, meaning: str, counts: dict[str, int], label: str = "event") -> Metric:
    family = CounterMetricFamily(name, meaning, labels=[label])
    for event, count in counts.items():
        family.add_metric([event], count)
    return family


def render(device: Device, for_owner: bool) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Metrics(device, for_owner))
    return generate_latest(registry)
