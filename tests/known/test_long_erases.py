"""Steps of the store that grow with its size, and hold up observations. The work is counted."""

import tarfile
from pathlib import Path
from unittest.mock import patch

import pytest

from hivewise.api.device import Erasure
from hivewise.model import publishing
from hivewise.node.store.upgrade import conversion
from tests.known.issues import known_issue, should
from tests.store.conftest import city, data, start, stop
from tests.store.trips import MORNING, add_again, trip

__all__ = ["city", "data", "start", "stop"]


@pytest.mark.source
@known_issue("an erase goes over the whole model in one step (911)")
def test_no_step_of_an_erase_grows_with_the_contexts_that_stay(start):
    def longest_step(roads):
        times = [MORNING.replace(hour=hour) for hour in range(24)]
        store.add(
            [[trip(s + t.hour / 99, n, t) for n in roads for t in times for s in (58, 60, 62)]]
        )
        add_again(store, 60, segment=9)
        store.renew_prior()
        with patch.object(publishing, "shown", wraps=publishing.shown) as judged:
            store.begin_erase(Erasure(segments=[9]))
            steps = [judged.call_count]
            while store.is_busy:
                store.work()
                steps.append(judged.call_count - sum(steps))
        return max(steps)

    store = start()
    small, large = longest_step([1, 2]), longest_step(range(3, 9))
    should(large <= 2 * small, f"one step judges {large} contexts, against {small}")


@pytest.mark.source
@known_issue("a store of an earlier format is converted before the node starts (911)")
def test_a_first_start_does_not_copy_every_row(start, data):
    data.mkdir()
    with tarfile.open(Path(__file__).parents[1] / "store/mapped_3.tar.gz") as archive:
        (data / "observations.db").write_bytes(archive.extractfile("ids").read())
    with patch.object(conversion, "put_trips", wraps=conversion.put_trips) as put:
        rows = start().count
    assert rows
    should(sum(len(call.args[1]) for call in put.call_args_list) < rows, f"it copies all {rows}")
