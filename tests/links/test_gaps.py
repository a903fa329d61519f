"""A session can say how many of the peer's latest packets have not come."""

from random import Random
from types import SimpleNamespace

import pytest

from hivewise.links.session import _Keys


@pytest.mark.source
def test_the_count_of_missing_packets_follows_gaps_and_late_arrivals():
    secrets = SimpleNamespace(dialler_id=1, answerer_id=2, key=bytes(32))
    keys, random, come = _Keys(secrets, True), Random(1), {0}
    numbers = [n for n in range(1, 2000) if random.random() > 0.6 * (n // 100 % 2)]
    for number in sorted(numbers, key=lambda n: n + 5 * random.random()):
        assert keys.admit(number)
        come.add(number)
        latest = range(max(max(come) - 15, 0), max(come) + 1)
        assert keys.missed(16) == sum(n not in come for n in latest)
