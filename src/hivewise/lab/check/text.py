"""A report as text, for people."""

from collections.abc import Iterator
from string import Formatter
from typing import Any, Final

from hivewise.lab.check.findings import Findings
from hivewise.lab.check.lookup import Section

_MEASURES: Final = {
    "Good share": "{good_share:.2%} of {answerable:,} answerable; worst 5 s"
    " {good_share_worst_5s:.2%}; contexts weighted equally {good_share_by_context:.2%};"
    " unlabelled {good_share_unlabelled:.2%}",
    "Fleet share": "{fleet_share:.2%} of {fleet_answerable:,} with paused phones; worst 5 s"
    " {fleet_share_worst_5s:.2%}; contexts weighted equally {fleet_share_by_context:.2%};"
    " unlabelled {fleet_share_unlabelled:.2%}",
    "Routes": "{routes[whole_share]:.1%} of {routes[asked]:,} are whole",
    "Answered": "{answered_share:.2%} of {asked:,} asked, and {vouched_share:.2%} vouched for;"
    " {repeated_share:.1%} of answers are repeats",
    "Deposited": "{deposited_share:.2%} of answers; {from_stopped_share:.2%} are from stopped"
    " devices, and {superseded_share:.3%} superseded",
    "Receipts": "{late_receipts:,} late, of {receipts[due]:,} due",
    "Disputed": "{disputed[share]:.2%} of answers; {disputed[misses]:,} of these"
    " {disputed[answers]:,} are misses",
    "Stale": "{stale[share]:.2%} of answers, aged {stale[age_p50_ms]:,.0f} ms at p50 and"
    " {stale[age_p99_ms]:,.0f} ms at p99; {stale[near_best]:,} of these {stale[answers]:,} are near"
    " the best",
    "After waking": "{waking[first_question_good_share]:.1%} of {waking[wakings]:,} first questions"
    " were good; a good answer after {waking[first_good_p50_s]:.2f} s at p50,"
    " {waking[first_good_p99_s]:.2f} s at p99"
    " ({waking[from_first_question_p99_s]:.2f} s from the first question)",
    "Wait": "p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, longest {max_ms:.0f} ms",
    "Late": "{late[replies]:,} replies, by up to {late[latest_by_ms]:.0f} ms;"
    " {late[not_stalled]:,} not explained by the apps' {late[stalls]:,} stalls,"
    " the longest of {late[longest_stall_ms]:.0f} ms",
    "Hops": "mean {hops[mean]:.2f}, p99 {hops[p99]:.0f}",
    "Labels": "{labels[missing]:,} missing ({labels[missing_without_grace]:,} with no grace,"
    " {labels[missing_with_idle_askers]:,} if idle askers counted,"
    " {labels[missing_by_full_rule]:,} by the full rule,"
    " {labels[missing_without_exception]:,} without the 100-box exception);"
    " {labels[needless_share]:.2%} of good answers have a needless one",
    "When stable": "{stable[near_best_share]:.2%} of {stable[answers]:,} answers near the best",
    "Error": "mean {accuracy[mean_error]:.1%}; 80% intervals cover {accuracy[coverage_80]:.1%};"
    " {unlabelled_far_off_share:.2%} of answers are unlabelled and over 50% off",
    "Consensus": "beside {accuracy[pooled_share]:.0%} of answers; error"
    " {accuracy[pooled_error]:.1%} against the expert's {accuracy[pooled_single_error]:.1%}",
    "Against random": "{accuracy[sample_routed_error]:.1%} error, and"
    " {accuracy[sample_random_device_error]:.1%} from a random knowing device",
    "Hardness": "the best is a phone for {hardness[best_is_phone]:.0%}; good from the best fog box"
    " {hardness[ask_best_fog]:.0%}, any device knowing the segment"
    " {hardness[ask_any_knowing_segment]:.0%}, or the context"
    " {hardness[ask_any_knowing_context]:.0%}",
    "New experts": "found in {discovery[p50_s]:.2f} s at p50, {discovery[p99_s]:.2f} s at p99"
    " ({discovery[questions]:,} questions)",
    "Fullest node": "{load[fullest][device]} at {max_load_ratio:.2f} of its capacity",
    "Load": "busiest {load[busiest][device]} at {load[busiest][served]:,} q/s; top 1% serve"
    " {load[top1_share]:.0%}; {load[busy]:,} busy refusals",
    "Links": "top 1% hold {top1_link_share:.1%} of link ends; at the end a phone's median is"
    " {overlay[phone_median_degree_at_end]:.0f}, and a box has up to"
    " {sizing[fog_boxes][links][max]:,.0f}, {sizing[most_links_over_median]:.1f} times the median",
    "Experts": "{sizing[phones][expert][mean]:.1%} of phones are treated as one",
    "Clustering": "a phone shares {overlay[neighbours_shared_with_similar]:.1%} of neighbours with"
    " the most similar phone, {overlay[neighbours_shared_with_random]:.1%} with a random one",
    "Routing": "{routing[direct_ask_share]:.1%} of asks go straight to the expert;"
    " {routing[corrected_forward_share]:.1%} of forwards use an estimate that replies corrected",
    "Shared roads": "{overlay[shared_by_linked]:.1%} between linked nodes,"
    " {overlay[shared_by_linked_peers]:.1%} between linked phones,"
    " {overlay[shared_by_random]:.1%} between random nodes;"
    " {overlay[peer_link_query_share]:.1%} of queries use a link between phones",
    "Largest table": "{tables[largest_share]:.1%} of the known contexts",
    "Most held": "others' offers for {max_held_share:.1%} of the known contexts",
    "Radio": "on for {radio[on_share]:.1%} of the time; wakes {radio[wakings_per_hour]:.0f} times"
    " an hour",
    "Bytes sent": "{traffic[phone_bytes_per_s]:,.0f} a second by a phone,"
    " {traffic[hub_bytes_per_s]:,.0f} by a hub",
    "Phone memory": "median {memory[phone_median_mib]:.1f} MiB,"
    " highest {memory[phone_max_mib]:.1f} MiB",
    "Clocks": "up to {clocks[apart_ms]:.0f} ms apart, give or take {clocks[error_ms]:.0f} ms",
}
_EVENT: Final = (
    "  {at_s:7.1f} s  {action:<9} {devices:>5,} devices ({fog} fog): recovered in {recovery_s} s;"
    " next 10 s {good_share_next_10s:.1%} good, p99 {p99_ms_next_10s:.0f} ms"
)
_SHOWN_EVENTS: Final = 12
_PERIOD: Final = (
    "  {from_s:5.0f} to {to_s:4.0f} s: {good_share:.2%} good, worst 5 s {good_share_worst_5s:.2%},"
    " at 98% after {recovery_s} s; p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms; {late[replies]:,}"
    " late; {labels[needless_share]:.1%} needless labels; {cores[all]:.1f} cores"
)


class _Lenient(Formatter):
    """Shows a figure that could not be measured as a dash."""

    def get_field(self, field_name: str, args: Any, kwargs: Any) -> Any:
        try:
            return super().get_field(field_name, args, kwargs)
        except (KeyError, TypeError):
            return None, field_name

    def format_field(self, value: Any, format_spec: str) -> str:
        return "-" if value is None else format(value, format_spec)

    def measured(self, template: str, report: Section) -> bool:
        fields = (field for _, field, _, _ in self.parse(template) if field)
        return any(self.get_field(field, (), report)[0] for field in fields)


def broken(report: Section) -> list[str]:
    """The promises that the run broke."""
    return [promise for promise, count in report["violations"].items() if count]


def render(report: Section) -> str:
    return "\n".join(_lines(report))


def _lines(report: Section) -> Iterator[str]:
    form = _Lenient()
    for promise, findings in report["promises"].items():
        count = report["violations"][promise]
        verdict = f"BROKEN {count:,} times" if count else "kept"
        if not findings or (promise in ("one_reply", "quality") and not report["asked"]):
            verdict = verdict if count else "not checked"
        yield f"{promise.replace('_', ' ').capitalize():<16}{verdict}"
        yield from _findings(findings)
    yield ""
    for title, template in _MEASURES.items():
        if form.measured(template, report):
            yield f"{title:<16}{form.vformat(template, (), report)}"
    if report["misses"]:
        yield "\nMisses"
        yield from (f"  {count:>9,}  {cause}" for cause, count in report["misses"].items())
    if events := report["events"]:
        yield "\nEvents"
        yield from (form.format(_EVENT, **event) for event in events[:_SHOWN_EVENTS])
        if len(events) > _SHOWN_EVENTS:
            yield f"  and {len(events) - _SHOWN_EVENTS} more in report.json"
    if len(periods := report["periods"]) > 1:
        yield from ("\nPeriods", *(form.format(_PERIOD, **period) for period in periods))
    if warnings := list(_findings(report["warnings"])):
        yield from ("\nWarnings", *warnings)
    yield "\nNot checked"
    yield from (f"  {what}" for what in report["unchecked"] + report["never_checked"])


def _findings(findings: Findings) -> Iterator[str]:
    for name, finding in findings.items():
        if finding["count"]:
            yield f"  {name.replace('_', ' ')}: {finding['count']:,}"
            yield from (f"    {example}" for example in finding["examples"])
