"""How a known issue is shown. Each test here asserts what should hold, and does not yet."""

import pytest


class StillBrokenError(Exception):
    pass


def known_issue(reason):
    """Only `should` may fail. A story whose set-up no longer works fails like any other test."""
    return pytest.mark.xfail(strict=True, raises=StillBrokenError, reason=f"known issue: {reason}")


def should(holds, otherwise):
    if not holds:
        raise StillBrokenError(otherwise)


def unless_spared(reason):
    """Also tells the story with its trigger left out, and then it must pass."""
    struck = pytest.param(True, marks=known_issue(reason), id="struck")
    return pytest.mark.parametrize("struck", [struck, pytest.param(False, id="spared")])
