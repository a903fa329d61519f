"""What a thief learns from a keeper's file."""

import pytest

from bench.privacy import keepers, linking
from bench.privacy.reader import Town


@pytest.mark.long
def test_when_records_came_links_no_more_riders_than_their_figures_do():
    cities = [keepers.clues_in(Town(1, seed)) for seed in (51, 52)]

    def linked(clue):
        known, unknown = (linking.pairs_of(p, linking.every_field, *c[clue]) for p, c in cities)
        return linking.most_linked([known], [unknown])[0]

    plain = linked("the map and the figures")
    timed = linked("the file's order, if it runs twice a day")
    assert timed <= 1.2 * plain
