"""Prometheus metrics. They are gathered when scraped, so a query pays only for plain counters.

The text format is written here, since its library would add 0.6 MB to every app that embeds a node.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate
from typing import Final, TypeAlias

from hivewise.node.device import Device
from hivewise.node.runtime.desk import WAIT_BUCKETS_S, Desk

_QUALITIES: Final = ("vouched", "degraded", "unknown", "failed")
_Sample: TypeAlias = tuple[str, Mapping[str, str], float]
"""The end of its name, its labels and its value."""


def render(device: Device, for_owner: bool) -> bytes:
    return "".join(_families(device, for_owner)).encode()


def _families(device: Device, for_owner: bool) -> Iterator[str]:
    status, city = device.status(), device.city
    counters, gauges = dict(status.counters), dict(status.gauges)
    yield from _replies(device.desk)
    yield _counter(
        "judged",
        "Questions that this hub ended as their keeper or last relay: answered and vouched for,"
        " answered but degraded, known to nobody, or failed.",
        "quality",
        {quality: counters.pop(f"judged_{quality}", 0) for quality in _QUALITIES},
    )
    about_map = {"digest": city.digest, "segments": str(len(city.segments))}
    yield _gauge("map_info", "This node's map. Equal maps have equal digests.", 1, **about_map)
    for name, meaning, value in (
        ("ready", "1 once joined, with this device's offers delivered.", status.ready),
        ("edition", "The number of the edition in force, or 0.", status.edition),
        ("neighbours", "Linked peers.", len(status.neighbours)),
        ("other_maps", "Neighbours whose map differs.", gauges.pop("other_maps", 0)),
        ("lag_seconds", "Input's wait for the processor.", device.driver.agenda.lag_s),
        ("contexts", "Contexts that this device publishes.", status.contexts),
        (
            "certificate_expiry_timestamp_seconds",
            "When this device's certificate, or its authority's, lapses.",
            device.peering.credentials.expires_at,
        ),
    ):
        yield _gauge(name, meaning, value)
    # A phone's count goes up as each leg ends, which would show its trip and time its legs.
    if for_owner or status.kind != "phone":
        yield _gauge("observations", "Observations on the disk.", status.observations)
    for name, value in gauges.items():
        yield _gauge(f"routing_{re.sub(r'[^a-z0-9]', '_', name)}", f"Routing's {name}.", value)
    yield _counter("events", "What routing and the socket count.", "event", counters)
    if (wire := device.peering.wire) is not None:
        yield _counter("wire_events", "Handshakes and bad packets.", "event", wire.counters)


def _replies(desk: Desk) -> Iterator[str]:
    # Shares can be computed from the start only if each quality has a series from the start.
    counts = {(True, None): 0, (True, "expert_lost"): 0, (False, "unknown"): 0, **desk.replies}
    replies: list[_Sample] = []
    for (answered, reason), count in counts.items():
        quality = "refused" if not answered else "degraded" if reason else "vouched"
        replies.append(("", {"quality": quality, "reason": reason or ""}, count))
    meaning = "Replies to this node's own apps: vouched for, degraded or refused."
    yield _family("replies_total", "counter", meaning, replies)
    buckets = zip([*map(str, WAIT_BUCKETS_S), "+Inf"], accumulate(desk.waits), strict=True)
    waits: list[_Sample] = [("_bucket", {"le": bound}, count) for bound, count in buckets]
    waits += [("_count", {}, sum(desk.waits)), ("_sum", {}, desk.waited_s)]
    yield _family("wait_seconds", "histogram", "From an app's question to its reply.", waits)


def _gauge(name: str, meaning: str, value: float, **labels: str) -> str:
    return _family(name, "gauge", meaning, [("", labels, value)])


def _counter(name: str, meaning: str, label: str, counts: Mapping[str, int]) -> str:
    samples = [("", {label: value}, count) for value, count in counts.items()]
    return _family(f"{name}_total", "counter", meaning, samples)


def _family(name: str, kind: str, meaning: str, samples: Iterable[_Sample]) -> str:
    lines = [f"# HELP hivewise_{name} {meaning}", f"# TYPE hivewise_{name} {kind}"]
    for end, labels, value in samples:
        pairs = ",".join(f"{label}={json.dumps(text)}" for label, text in labels.items())
        lines.append(f"hivewise_{name}{end}{pairs and '{' + pairs + '}'} {float(value)}")
    return "".join(f"{line}\n" for line in lines)
