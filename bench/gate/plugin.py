"""The pytest plugin through which the queue lists tests, picks some and learns how they went."""

import json
from collections import Counter
from pathlib import Path

import pytest


def pytest_addoption(parser):
    parser.addoption("--only", type=Path, help="a JSON list of the tests to run")
    parser.addoption("--outcomes", type=Path, help="where to write what was found and run")


def pytest_configure(config):
    config.pluginmanager.register(_Recorder(config))


def _shares_a_fixture(item):
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    return any(each[-1].scope in ("module", "class") for each in fixtures)


class _Recorder:
    def __init__(self, config):
        self.options = config.option
        self.found, self.seconds, self.failed = [], Counter(), {}

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        if self.options.only:
            wanted = set(json.loads(self.options.only.read_text()))
            items[:] = [item for item in items if item.nodeid in wanted]
        self.found = [
            (item.nodeid, [mark.name for mark in item.iter_markers()], _shares_a_fixture(item))
            for item in items
        ]

    def pytest_collectreport(self, report):
        if report.failed:
            self.failed[report.nodeid] = None

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration
        self.pytest_collectreport(report)

    def pytest_sessionfinish(self):
        said = {"found": self.found, "seconds": self.seconds, "failed": list(self.failed)}
        self.options.outcomes.write_text(json.dumps(said))
