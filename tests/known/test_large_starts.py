"""A start's work grows with the model. It is counted."""

from unittest.mock import patch

import pytest

from hivewise.model import publishing
from tests.known.issues import known_issue, should
from tests.store.conftest import city, data, start, stop
from tests.store.trips import MORNING, trip

__all__ = ["city", "data", "start", "stop"]


@pytest.mark.source
@known_issue("a start works out every context's answer before the node listens (3407)")
def test_a_start_does_not_judge_every_context(start):
    times = [MORNING.replace(hour=hour) for hour in range(8)]
    rows = [trip(s + t.hour / 99, n, t) for n in range(1, 9) for t in times for s in (58, 60, 62)]
    assert start(is_box=True).add([rows])[0][0].stored == 3 * 64
    with patch.object(publishing, "shown", wraps=publishing.shown) as judged:
        start(is_box=True)
    should(judged.call_count < 64, f"it judges {judged.call_count} contexts")
