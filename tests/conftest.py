"""Tests run on the source, unless HIVEWISE_BUILD=compiled, which leaves out the `source` ones."""

import inspect
import os
from collections import Counter

import pytest
from hypothesis.internal.conjecture import providers

# The nodes that tests start inherit these.
os.environ.setdefault("HIVEWISE_BUILD", "source")
# The tests' tables are tiny, and a thread for each core would spend more time waiting than working.
os.environ.setdefault("POLARS_MAX_THREADS", "2")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from hivewise import _build

# Even when derandomized, Hypothesis would draw the constants of whichever modules are loaded.
providers._get_local_constants = providers.Constants

_SIMULATED = {"check", "deposits", "known", "maps", "model", "routing", "sim", "spec", "world"}
_BUT_REAL = {
    "check/test_planted_bugs",
    "deposits/test_hung_stores",
    "deposits/test_ledger_machine",
    "deposits/test_real_midnights",
    "deposits/test_real_nodes",
    "deposits/test_rolled_back_images",
    "deposits/test_suspended_ledgers",
    "known/test_sockets",
    "known/test_stalls",
}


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
        folder = item.path.parent.name
        if folder in _SIMULATED and f"{folder}/{item.path.stem}" not in _BUT_REAL:
            item.add_marker("simulated")
        if sweep := item.get_closest_marker("sweep"):
            if cases[item.function] % sweep.kwargs["quick_every"]:
                item.add_marker("long")
            cases[item.function] += 1
    if _build.compiled:
        config.hook.pytest_deselected(items=[i for i in items if i.get_closest_marker("source")])
        items[:] = [item for item in items if not item.get_closest_marker("source")]


@pytest.hookimpl(wrapper=True)
def pytest_xdist_auto_num_workers():
    """Tests on real processes spend about a third of the suite's time waiting."""
    return (yield) + 1
