"""A store's model is that of its trips, through restarts and a change of the model's rules."""

from contextlib import closing
from datetime import timedelta
from random import Random

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.rounding import REVISION
from hivewise.node.store.learn import stored_model
from hivewise.node.store.store import Store
from tests.store.trips import MORNING, TODAY, anew, erase, shown, trip

CITY = CityMap(Segment(n, 2 * n, 2 * n + 1, 900.0 * n, 0, 500, 36) for n in range(12))


def commute(road, spread):
    random = Random(road)
    days = [MORNING - timedelta(7 * (n // 3) + 3 + n % 3) for n in range(12)]
    return [trip(60 * random.lognormvariate(0, spread), road, day) for day in days]


ROADS = [commute(road, 0.03 if road < 4 else 0.4) for road in range(12)]


def test_stores_that_learned_roads_in_other_orders_agree_at_once_and_after_a_restart(tmp_path):
    models = []
    for name, roads in ("one", ROADS), ("other", [road[::-1] for road in ROADS[::-1]]):
        with closing(Store(tmp_path / name, CITY, TODAY)) as store:
            for road in roads:
                store.add([road[:5]])
                store.add([road[5:]])
            models.append(shown(store))
        with closing(Store(tmp_path / name, CITY, TODAY)) as store:
            models.append(shown(store))
    assert len(models[0]) == 12 and models == [models[0]] * 4


def test_the_prior_stands_through_new_trips_and_restarts_until_midnight(tmp_path):
    tomorrow = TODAY + timedelta(1)
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        store.add(ROADS[:4])
        first = shown(store)
    with closing(Store(tmp_path, CITY, tomorrow)) as store:
        steady = shown(store)
        assert all(steady[context].variance < said.variance for context, said in first.items())
        store.add(ROADS[4:])
        assert shown(store).items() > steady.items()
    with closing(Store(tmp_path, CITY, tomorrow)) as store:
        assert shown(store).items() > steady.items()
        store.tend(tomorrow + timedelta(1))
        assert not shown(store).items() & steady.items()


def test_erased_roads_leave_no_trace_in_the_figures_of_the_others_on_the_next_day(tmp_path):
    with closing(Store(tmp_path / "never", CITY, TODAY)) as store:
        store.add(ROADS[:4])
        store.tend(TODAY + timedelta(2))
        expected = shown(store)
    with closing(Store(tmp_path / "erased", CITY, TODAY)) as store:
        store.add(ROADS)
        store.tend(TODAY + timedelta(1))
        assert any(shown(store)[context] != said for context, said in expected.items())
        erase(store, segments=[*range(4, 12)])
        store.tend(TODAY + timedelta(2))
        assert shown(store) == expected


def test_erasing_everything_leaves_no_trace_at_all(tmp_path):
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        expected = store.add(ROADS[:4])[1].estimates
        store.renew_prior()
        erase(store)
        assert store.add([anew(road) for road in ROADS[:4]])[1].estimates == expected


def test_new_rules_learn_the_same_trips_again_and_those_that_waited_go_on_waiting(
    tmp_path, monkeypatch
):
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        store.add([ROADS[5][:5]])
        store.add([ROADS[5][5:7]])
        store.renew_prior()
        before = store.snapshot()
    monkeypatch.setattr(stored_model, "REVISION", REVISION + 1)
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        assert shown(store) == before.estimates and store.snapshot().version != before.version
        assert [e.count for e in store.add([ROADS[5][7:8]])[1].estimates.values()] == [6]


def test_a_store_keeps_walks_and_does_not_share_them(tmp_path):
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        store.add([[trip(seconds) for seconds in (390, 400, 420)]])
    with closing(Store(tmp_path, CITY, TODAY)) as store:
        assert (store.count, shown(store)) == (3, {})
