"""Who keeps what, for any places on the line."""

from itertools import product
from random import Random

import pytest

from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import LINE, ZONES
from hivewise.routing import line
from hivewise.routing.messages import Card

CITY = grid_city()


def hubs_at_random(random, roles):
    places = random.sample(range(LINE), len(roles))
    return [
        Card(f"h{n}", 0, ("10.0.0.1", 1), 200, role, place, line.NOTHING, line.NOTHING)
        for n, (role, place) in enumerate(zip(roles, places, strict=True))
    ]


def others(me, hubs):
    return [hub for hub in hubs if hub is not me]


def keeper_counts(hubs, city=CITY):
    spans = [line.fair_reach(hub, others(hub, hubs)).span(hub.place, city) for hub in hubs]
    return {sum(line.holds(span, zone) for span in spans) for zone in city.zones}


@pytest.mark.parametrize("role", ["fog", "volunteer"])
@pytest.mark.parametrize("side", [2, 3, 16])
def test_every_zone_has_three_keepers_or_all_that_there_are(role, side):
    random, city = Random(1), grid_city(side)
    for count in [1, 2, 3, 4, 5, 9, 30] * 10 + [200]:
        hubs = hubs_at_random(random, [role] * count)
        assert keeper_counts(hubs, city) == {min(count, line.KEEPERS)}


def test_a_mix_of_fog_boxes_and_volunteers_leaves_no_zone_short():
    random = Random(1)
    for fog, volunteers in product(range(1, 14), repeat=2):
        hubs = hubs_at_random(random, ["fog"] * fog + ["volunteer"] * volunteers)
        assert min(keeper_counts(hubs)) >= min(len(hubs), line.KEEPERS)


def test_a_fog_box_yields_only_what_is_too_much_and_nothing_to_a_helper():
    random = Random(1)
    for count in list(range(2, 40)) * 3:
        hubs = hubs_at_random(random, ["fog"] * count + ["volunteer"] * 20 + ["helper"] * 5)
        alone = line.fair_reach(hubs[0], hubs[1:count])
        crowded = line.fair_reach(hubs[0], hubs[1:])
        assert crowded.width >= min(alone.width, line.WIDEST - 2)
        assert crowded == line.fair_reach(hubs[0], hubs[1:-5])


def test_close_hubs_are_all_that_a_hub_needs_to_find_its_stretch():
    random = Random(1)
    for _ in range(200):
        roles = random.choices(["fog", "volunteer", "helper"], k=random.randrange(1, 60))
        me, *rest = hubs_at_random(random, ["fog", *roles])
        close = list(line.close_hubs(me, rest).values())
        assert line.fair_reach(me, close) == line.fair_reach(me, rest)


def test_spans_overlap_just_when_they_share_a_zone():
    spans = [line.NOTHING, (0, ZONES), *((a, b) for a, b in product(range(6), repeat=2) if a != b)]
    for one, other in product(spans, repeat=2):
        shared = any(line.holds(one, zone) and line.holds(other, zone) for zone in range(7))
        assert line.overlap(one, other) == shared


def test_the_map_and_the_line_agree_on_a_span_s_zones():
    for span in product(CITY.zones[::7], repeat=2):
        held = {zone for zone in CITY.zones if line.holds(span, zone)}
        assert set(CITY.zones_between(*span)) == held


def test_filling_gaps_ends_with_few_hubs_and_no_stretch_too_wide():
    for seed in range(30):
        places = Random(seed).sample(range(LINE), 1 + seed % 4)
        for _ in range(30):
            wanted = (line.place_to_fill(place, set(places) - {place}) for place in places)
            places += [place for place in wanted if place is not None][:1]
        widths = [line.reach_among(place, set(places) - {place}).width for place in places]
        assert max(widths) <= line.WIDEST and len(places) <= 20


def test_newcomers_sent_to_the_emptiest_place_stay_evenly_spread():
    places = [12345]
    for _ in range(50):
        places.append(line.emptiest_place(places))
        marks = sorted(places)
        gaps = [(b - a) % LINE for a, b in zip(marks, marks[1:] + marks[:1], strict=True)]
        assert max(gaps) <= 2 * min(gaps)


def test_far_links_grow_with_the_logarithm_of_the_hubs():
    for doublings in 6, 9, 12:
        me, *rest = hubs_at_random(Random(1), ["fog"] * 2**doublings)
        assert doublings <= len(line.far_hubs(me, rest, per_octave=2)) <= 2 * 2 * (doublings + 1)
