"""Tests run on the source, unless HIVEWISE_BUILD=compiled, which leaves out the `source` ones."""

import inspect
import os
import socket
from collections import Counter

import hypothesis
import pytest
from hypothesis.internal.conjecture import providers

# The nodes that tests start inherit these.
os.environ.setdefault("HIVEWISE_BUILD", "source")
# The tests' tables are tiny, and a thread for each core would spend more time waiting than working.
os.environ.setdefault("POLARS_MAX_THREADS", "2")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from hivewise import _build
from tests.witness import watching

# Even when derandomized, Hypothesis would draw the constants of whichever modules are loaded, and
# a failure could not be repeated. One draw finds little, so HIVEWISE_DRAW=N gives others.
providers._get_local_constants = providers.Constants


def pytest_report_header():
    native = "native" if _build.native else "portable"
    return f"hivewise: {'compiled' if _build.compiled else 'source'} build, {native} packet path"


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    cases = Counter()
    for item in items:
        # Compiled code calls and reads its own names directly, so a patch would go unnoticed.
        if "monkeypatch" in inspect.signature(item.function).parameters:
            item.add_marker("source")
        if _has_an_event_loop(item) or "witness" in item.fixturenames:
            item.add_marker("real_clock")
        if hypothesis.is_hypothesis_test(item.function) and "HIVEWISE_DRAW" in os.environ:
            hypothesis.seed(int(os.environ["HIVEWISE_DRAW"]))(item.function)
        if sweep := item.get_closest_marker("sweep"):
            if cases[item.function] % sweep.kwargs["quick_every"]:
                item.add_marker("long")
            cases[item.function] += 1
    if _build.compiled:
        config.hook.pytest_deselected(items=[i for i in items if i.get_closest_marker("source")])
        items[:] = [item for item in items if not item.get_closest_marker("source")]


@pytest.fixture
def witness(tmp_path_factory):
    with watching(tmp_path_factory.mktemp("witness")) as witness:
        yield witness


def _has_an_event_loop(item):
    fixtures = [each[-1].func for each in item._fixtureinfo.name2fixturedefs.values()]
    return any(
        inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function)
        for function in map(inspect.unwrap, [item.function, *fixtures])
    )


_addresses = []


def _noting(call):
    """An audit hook would do too, but it has `marshal.loads` copy a shard's whole mailbox."""

    def noted(sock, address):
        _addresses.append(address)
        return call(sock, address)

    return noted


socket.socket.bind = _noting(socket.socket.bind)
socket.socket.connect = _noting(socket.socket.connect)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup():
    _addresses.clear()
    return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """A test without the marker runs on a full machine, where real nodes would fail by chance."""
    result = yield
    if _addresses and not item.get_closest_marker("real_clock"):
        pytest.fail("it uses a real socket, so mark it `@pytest.mark.real_clock`", pytrace=False)
    return result
