from collections import Counter

import numpy as np
import pytest

from bench.model.worlds import busiest, hardness, offers_at, turnover
from hivewise.lab.world import read_world, write_world
from hivewise.lab.world.generate import SCENARIOS, generate, make_city
from hivewise.lab.world.generate.habits import FOG_SIGHT_M
from hivewise.lab.world.generate.roads import Roads
from hivewise.lab.world.generate.scenarios import FOG_QUERIES_PER_QUESTION
from hivewise.model.context import DAYS, WEATHERS, context_of, slot_of


@pytest.fixture(scope="module")
def rush_hour():
    return generate("rush-hour", 1000, rate=500)


def files_of(world, folder):
    write_world(world, folder)
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def named(world, action):
    return [name for event in world.events if event.action == action for name in event.devices]


@pytest.mark.long
def test_finding_the_expert_is_hard(rush_hour):
    figures = hardness(rush_hour)
    assert figures["the best is a phone"] >= 0.5
    assert figures["the best fog box is good"] < 0.3
    assert figures["any knower is good"] < 0.3
    assert 0.9 < figures["answerable"] < 0.99


def test_a_city_of_a_thousand_has_the_stated_make_up(rush_hour):
    phones = [device for device in rush_hour.devices if device.kind == "phone"]
    capacities = [phone.capacity for phone in phones]
    assert len(rush_hour.segments) >= 10_000
    assert len(phones) == 980
    assert np.mean([phone.dialable for phone in phones]) == pytest.approx(2 / 3, abs=0.01)
    assert np.median(capacities) == pytest.approx(200, rel=0.1)
    assert max(capacities) > 1000
    seen = np.bincount(rush_hour.observations.device)[20:]
    assert seen.max() > 5 * np.median(seen)
    assert not rush_hour.observations.is_history.all()


def test_questions_are_no_steeper_than_zipf_with_exponent_0_9(rush_hour):
    asked = zip(rush_hour.questions.segment, rush_hour.question_slots(), strict=True)
    counts = np.array(sorted(Counter(asked).values(), reverse=True))
    slope, _ = np.polyfit(np.log(np.arange(1, 301)), np.log(counts[:300]), 1)
    assert 0.7 < -slope <= 0.9
    assert (counts == 1).mean() > 0.5


def test_a_fog_box_sees_only_what_is_near():
    city, world = make_city("rush-hour", 200), generate("rush-hour", 200, rate=0)
    for box in city.boxes:
        seen = np.isin(city.roads.ids, world.observations.segment[world.observations.device == box])
        assert np.linalg.norm(city.roads.xy[seen] - city.xy[box], axis=1).max() <= FOG_SIGHT_M


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("days", DAYS)
def test_a_phone_in_the_smallest_city_knows_the_demos_question(seed, days):
    world = generate("rush-hour", 8, seed=seed)
    offered = offers_at(world, 0)[context_of(8812, slot_of(days, 8, "rain"))]
    assert "phone" in {world.devices[device].kind for device in offered}


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.sweep(quick_every=5)
def test_every_scenario_fits_a_small_short_world_and_survives_the_disk(scenario, tmp_path):
    world = generate(scenario, 8, rate=20, seconds=20)
    written = files_of(world, tmp_path / "first")
    assert files_of(read_world(tmp_path / "first"), tmp_path / "second") == written
    assert len(world.questions) >= 400
    assert world.duration_s <= 20


def test_in_a_city_asleep_one_phone_in_twenty_runs_and_only_those_ask():
    world = generate("asleep-routes", 300, rate=20, segments=1000)
    running, shares, events = np.ones(300, bool), [], iter(world.events)
    event = next(events)
    for at_s, asker in zip(world.questions.at_s, world.questions.device, strict=True):
        while event and event.at_s <= at_s:
            running[world.index_of[event.devices[0]]] = event.action in ("start", "resume")
            event = next(events, None)
        assert running[asker]
        shares.append(running[~world.is_fog].mean())
    assert np.mean(shares) == pytest.approx(0.05, abs=0.015)
    cold, warm = len(named(world, "start")), len(named(world, "resume"))
    assert cold / (cold + warm) == pytest.approx(0.2, abs=0.05)
    legs = np.unique_counts(world.questions.at_s).counts
    assert legs[legs >= 10].sum() / legs.sum() == pytest.approx(0.8, abs=0.03)


def test_the_seed_alone_decides_the_world(tmp_path):
    one, again, other = (
        files_of(generate("storm", 12, seconds=30, seed=seed), tmp_path / str(n))
        for n, seed in enumerate((4, 4, 5))
    )
    assert one == again
    assert one["questions.csv"] != other["questions.csv"]


def test_a_given_map_keeps_its_own_ids(tmp_path):
    first = 2**63 - 200
    rows = [
        f"{first + 2 * n + back},{n + back},{n + 1 - back},{100 * n},0,100,9"
        for n in range(60)
        for back in (0, 1)
    ]
    path = tmp_path / "line.csv"
    path.write_text("\n".join(["segment,from_node,to_node,x,y,length_m,free_flow_s", *rows]))
    world = generate("rush-hour", 20, map=path)
    ids = set(range(first, first + 120))
    assert {segment.segment for segment in world.segments} == ids
    assert set(world.observations.segment.tolist()) <= ids
    assert hardness(world)["answerable"] > 0.9


def test_every_invented_road_can_be_reached():
    roads = Roads(generate("rush-hour", 8, segments=2000).segments)
    assert len(roads) >= 2000
    assert len(roads.drivable) == len(roads.junction_xy)


def test_a_blackout_leaves_25_s_to_recover_and_kills_just_after_observations():
    world = generate("blackout", 500, rate=10, fog=20, segments=1000)
    fog_death, *kills = (event for event in world.events if event.action == "kill")
    assert len(fog_death.devices) == 12
    assert set(named(world, "wipe")) < set(fog_death.devices)
    assert set(named(world, "pause")).isdisjoint(fog_death.devices)
    district, fifth = (event.devices for event in world.events if event.action == "partition")
    assert any(name.startswith("fog") for name in district)
    assert len(fifth) == 96 and all(name.startswith("phone") for name in fifth)
    for event in (fog_death, *(event for event in world.events if event.action == "heal")):
        assert min(e.at_s for e in world.events if e.at_s > event.at_s) >= event.at_s + 25
    assert kills
    for kill in kills:
        mine = world.observations.device == world.index_of[kill.devices[0]]
        before_s = kill.at_s - world.observations.at_s[mine]
        assert ((before_s > 0) & (before_s < 0.31)).any()


def test_in_blackout_60_every_dead_box_returns_within_half_a_minute_while_phones_crash():
    world = generate("blackout-60", 500, rate=10, segments=1000)
    death = next(e for e in world.events if e.action == "kill" and len(e.devices) > 1)
    returns = [e for e in world.events if e.action in ("start", "wipe") and "fog" in e.devices[0]]
    assert len(death.devices) == 18 and sorted(e.devices[0] for e in returns) == sorted(
        death.devices
    )
    assert 28 < returns[-1].at_s - returns[0].at_s < 30
    assert sum(e.action == "kill" and 16 < e.at_s < 72 for e in world.events) >= 45


def test_a_pocketed_phone_asks_about_its_own_trip_in_its_one_minute_of_ten():
    city, world = make_city("pockets", 100), generate("pockets", 100, rate=5)
    awake = dict.fromkeys(world.index_of, True)
    events, states = list(reversed(world.events)), []
    for at_s, asker, segment in zip(
        *(getattr(world.questions, c) for c in ("at_s", "device", "segment")), strict=True
    ):
        while events and events[-1].at_s <= at_s:
            _, action, (name,) = events.pop()
            awake[name] = action in ("start", "resume")
        assert awake[world.devices[asker].name]
        assert segment in city.roads.ids[city.commutes.route[asker - len(city.boxes)]]
        states.append(sum(awake.values()) - len(city.boxes))
    assert np.mean(states) == pytest.approx(10, abs=2)
    assert len(set(named(world, "pause"))) == len(set(named(world, "leave"))) == 49


def test_weak_hubs_can_carry_half_of_their_usual_load():
    world = generate("weak-hubs", 200, rate=4000, seconds=1)
    capacity = sum(device.capacity for device in world.devices if device.kind == "fog")
    assert capacity == pytest.approx(4000 * FOG_QUERIES_PER_QUESTION / 2, rel=0.01)


@pytest.mark.long
def test_a_storm_turns_questions_to_rain_and_a_third_of_the_experts_change():
    world = generate("storm", 150, rate=300)
    rain = world.questions.weather == WEATHERS.index("rain")
    assert rain[:5000].mean() < 0.5
    assert rain[-5000:].mean() > 0.85
    assert turnover(world)["the best changes"] >= 1 / 3


def test_churn_replaces_a_twentieth_a_minute_and_stopped_phones_are_silent():
    world = generate("churn", 200, rate=20, seconds=600, segments=300)
    stopped_s = dict.fromkeys(named(world, "absent"), 0.0)
    departures = len(named(world, "kill")) + len(named(world, "leave"))
    assert departures == len(named(world, "start"))
    assert departures == pytest.approx(0.05 * 10 * (196 - len(stopped_s)), rel=0.05)
    assert len(named(world, "kill")) > departures / 2
    for at_s, action, (name, *_) in world.events[1:]:
        if action != "start":
            assert stopped_s.setdefault(name, at_s) == at_s
            continue
        since_s = stopped_s.pop(name)
        for rows in (world.questions, world.observations):
            mine_s = rows.at_s[rows.device == world.index_of[name]]
            assert not ((mine_s > since_s) & (mine_s < at_s)).any()


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize(("scenario", "experts"), [("stadium", 1), ("stadium-shared", 5)])
def test_half_of_a_stadiums_questions_go_to_five_segments(scenario, experts):
    figures = busiest(generate(scenario, 100, rate=100), 5)
    assert figures["questions about the top 5"] == pytest.approx(0.5, abs=0.02)
    assert figures["devices that are good for each"] == experts


def test_the_stadiums_lone_expert_is_the_phone_that_pauses_and_dies():
    world = generate("stadium", 100, rate=100)
    [(segment, _)] = Counter(world.questions.segment.tolist()).most_common(1)
    offered = offers_at(world, 0)[context_of(segment, slot_of("weekday", 8, "clear"))]
    expert = world.devices[max(offered, key=lambda device: offered[device].confidence)].name
    assert [event[1:] for event in world.events] == [
        (action, (expert,)) for action in ("pause", "resume", "kill")
    ]


def test_an_overload_lasts_10_s():
    world = generate("overload", 8, rate=100)
    counts, _ = np.histogram(world.questions.at_s, [0, 15, 25, 40])
    assert counts / [15, 10, 15] == pytest.approx([100, 600, 100], rel=0.1)


@pytest.mark.long
def test_hundreds_know_a_dense_citys_busy_contexts():
    assert (
        busiest(generate("dense", 1500, rate=100, seconds=60), 20)["devices that know each"] > 200
    )


def test_a_trips_legs_join_up_and_are_correlated():
    city = make_city("rush-hour", 100)
    trips = city.true_trips(400, legs=20, seed=1)
    segments = {segment.segment: segment for segment in city.roads.segments}
    by_segment = {}
    for trip in trips:
        legs = [segments[segment] for segment in trip.segments]
        assert [leg.to_node for leg in legs[:-1]] == [leg.from_node for leg in legs[1:]]
        for segment, seconds in zip(trip.segments, trip.leg_seconds, strict=True):
            by_segment.setdefault(segment, []).append(np.log(seconds))
    surprise = np.array(
        [np.log(t.leg_seconds) - [np.mean(by_segment[s]) for s in t.segments] for t in trips]
    )
    assert np.corrcoef(surprise[:, :10].sum(axis=1), surprise[:, 10:].sum(axis=1))[0, 1] > 0.3


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ({"scenario": "parade"}, "choose from rush-hour"),
        ({"devices": 3}, "at least 2 phones"),
        ({"devices": 10**8}, "at most"),
        ({"rate": float("nan")}, "rate"),
        ({"seconds": 0}, "length"),
        ({"rate": 1e9}, "at most 200,000,000 questions"),
        ({"seed": -1}, "seed"),
        ({"segments": 3}, "segments"),
        ({"scenario": "blackout", "fog": 0}, "fog box"),
    ],
)
def test_an_impossible_world_is_refused_with_the_cause(arguments, complaint):
    with pytest.raises(ValueError, match=complaint):
        generate(**{"scenario": "rush-hour", "devices": 8} | arguments)
