"""A new phone finds any past of its own, however often it restarts."""

import pytest

from spec.checks import check
from spec.probes import Probes
from spec.shipped import Without


def test_no_order_of_restarts_hides_a_past():
    assert check(Probes, {}).counterexample is None


@pytest.mark.parametrize("step", ["probe whole", "probe number", "probe map"])
def test_some_order_does_without_any_one_step(step):
    assert check(Probes, {}, Without(step=step)).counterexample
