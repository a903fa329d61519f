"""Which of `deploy/alerts.yml` fire on each fault, by `promtool`. A sample stands for 10 s."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

ALERTS = Path(__file__).parents[2] / "deploy/alerts.yml"
SAMPLES = 120


def sound(at):
    return {
        "ready": 1, "neighbours": 2, "routing_hubs": 3, "routing_hubs_missing": 0,
        "routing_steady": 1, "start_timestamp_seconds": 0, "differing_boxes": 0,
        "judged_total vouched": at, "judged_total degraded": 0,
    }  # fmt: skip


def every_box_down(box, at):
    return sound(at) if at < SAMPLES - 12 else {}


def crash_loop(box, at):
    """One box runs for a minute at a time."""
    runs, is_down = at // 7, at % 7 == 6
    if box:
        return sound(at) | {"routing_hubs_missing": int(is_down)}
    return {} if is_down else sound(0) | {"routing_steady": 0, "start_timestamp_seconds": runs}


def crash_loop_between_scrapes(box, at):
    return sound(at) | {"routing_hubs_missing": int(at % 6 > 0)} if box else {}


def some_of_twenty_out(count):
    return lambda box, at: sound(at) | {"routing_hubs": 20, "routing_hubs_missing": count}


def labelled_by_hubs(box, at):
    return sound(at) | {"judged_total vouched": 0, "judged_total degraded": at}


def labelled_for_calendars(box, at):
    return sound(at) | {"differing_boxes": 1}


@pytest.mark.sweep(quick_every=7)
@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
@pytest.mark.parametrize(
    ("fault", "firing"),
    [
        (lambda box, at: sound(at), []),
        (every_box_down, ["NoBoxUp"]),
        (crash_loop, ["RestartsOften"]),
        (crash_loop_between_scrapes, ["BoxesOftenDown"]),
        (some_of_twenty_out(2), []),
        (some_of_twenty_out(4), ["BoxesDown", "BoxesOftenDown"]),
        (labelled_by_hubs, ["FewAnswersVouchedFor"]),
        (labelled_for_calendars, ["BoxesDiffer"]),
    ],
)
def test_each_fault_fires_its_alert_and_no_other(tmp_path, fault, firing):
    series = []
    for box in range(3):
        for metric in sound(0):
            name, _, quality = metric.partition(" ")
            values = " ".join(str(fault(box, at).get(metric, "stale")) for at in range(SAMPLES))
            labels = f'instance="{box}"' + f',quality="{quality}"' * bool(quality)
            series.append({"series": f"hivewise_{name}{{{labels}}}", "values": values})
    expected = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{10 * (SAMPLES - 1)}s",
        "exp_samples": [{"labels": f'{{alertname="Hivewise{n}"}}', "value": 1} for n in firing],
    }
    test = {"interval": "10s", "input_series": series, "promql_expr_test": [expected]}
    tests = {"rule_files": [str(ALERTS)], "evaluation_interval": "10s", "tests": [test]}
    (path := tmp_path / "tests.yml").write_text(json.dumps(tests))
    done = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert not done.returncode, done.stdout + done.stderr
