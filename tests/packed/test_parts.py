"""The parts of a world add up to one city."""

import numpy as np
import pytest

from hivewise.lab.world.generate import generate
from hivewise.lab.world.generate.demand import Census
from hivewise.lab.world.generate.roads import Roads
from hivewise.lab.world.parts import CENSUS_FILE, load_part, write_parts

CITY = {"fog": 4, "segments": 400}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("world")
    write_parts(folder, 2, 1, "storm-after-calm", 404, 200, 60, **CITY)
    return folder


def test_the_census_counts_the_history_that_the_parts_draw_in_any_grouping(folder):
    parts = [load_part(folder, index) for index in (0, 1)]
    roads = Roads(parts[0].world.segments)
    census = Census.blank(roads)
    for part in parts:
        for some in (np.arange(0, 202, 2), np.arange(1, 202, 2)):
            for device, history in part.history(some):
                assert (history.device == device).all()
                census.add(roads, history)
    with np.load(folder / CENSUS_FILE) as stored:
        assert census.knowers.sum() > 10_000
        assert (stored["knowers"] == census.knowers).all()
        assert (stored["most"] == census.most).all()


def test_the_parts_together_have_a_whole_worlds_devices_and_work(folder):
    worlds = [load_part(folder, index).world for index in (0, 1)]
    whole = generate("storm-after-calm", 404, 200, 60, **CITY)
    names = [device.name for world in worlds for device in world.devices]
    assert sorted(names) == sorted(whole.index_of)
    assert sum(len(world.questions) for world in worlds) == len(whole.questions)
    live = (~whole.observations.is_history).sum()
    assert 0.7 < sum(len(world.observations) for world in worlds) / live < 1.4
    assert min(e.at_s for world in worlds for e in world.events if e.action != "absent") >= 15

    def favourites(world):
        segments, counts = np.unique(world.questions.segment, return_counts=True)
        return set(segments[np.argsort(-counts)[:20]].tolist())

    assert len(favourites(worlds[0]) & favourites(worlds[1])) >= 15


@pytest.mark.parametrize(
    ("scenario", "parts", "cause"),
    [("blackout", 2, "one of the scenarios"), ("storm", 3, "equal parts"), ("storm", 0, "equal")],
)
def test_a_world_that_cannot_be_parted_is_refused(tmp_path, scenario, parts, cause):
    with pytest.raises(ValueError, match=cause):
        write_parts(tmp_path / "world", parts, 1, scenario, 404, **CITY)
    assert not (tmp_path / "world").exists()
