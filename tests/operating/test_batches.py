"""`hivewise ca batches`: what every plan must keep, and what it does to a simulated city."""

import json
from collections import Counter
from random import Random

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec import structs
from typer.testing import CliRunner

from bench.rollout import roll_out
from hivewise.cli.app import app
from hivewise.cli.batches import plan_new_map, plan_restart
from hivewise.lab.sim.story import grid_city
from hivewise.links.authority import Authority
from hivewise.model.revising import revise
from hivewise.pki.hublist import Contents, HubList
from hivewise.routing.ring import Seating, seats_in

CITIES = {side: grid_city(side) for side in (1, 16, 200)}
"""One zone, 64, and 10,000."""


def listed(boxes, founders=0):
    """The first list, of the `founders`, is still in use."""
    names = [f"f{n}" for n in range(boxes)]
    return HubList(Contents().adding(names[:founders], 1).adding(names, 2))


def reached(seating, up):
    """The hubs that links join to one of these."""
    found = fresh = up & -up
    while fresh:
        linked = 0
        for seat in seats_in(fresh):
            linked |= seating.neighbours(seat)
        fresh, found = linked & up & ~found, found | linked & up
    return found


@settings(derandomize=True, database=None, max_examples=25, deadline=None)
@given(
    boxes=st.integers(1, 40) | st.integers(41, 4000),
    side=st.sampled_from([1, 16]),
    down_share=st.sampled_from([0, 0, 0.05, 0.18]),
    founders=st.sampled_from([0, 0, 4, 12]),
    seed=st.integers(0, 1000),
)
@example(boxes=4000, side=200, down_share=0.18, founders=4, seed=1)
@example(boxes=11, side=200, down_share=0, founders=0, seed=1)
def test_every_batch_leaves_keepers_and_a_supermajority(boxes, side, down_share, founders, seed):
    city, hubs = CITIES[side], listed(boxes, founders)
    seating, names = Seating(hubs), list(hubs.seat_of)
    down = set(Random(seed).sample(names[founders:], int(down_share * len(names[founders:]))))
    plan = plan_restart(city, hubs, down)
    assert Counter(name for batch in plan.batches for name in batch) == Counter({*names} - down)
    assert len(plan.batches) * (plan.wait_s + 40) <= 3600

    def seats(some):
        return sum(1 << seating.seat_of[name] for name in some)

    up = seats({*names} - down)
    kept = []
    batch_of = {seating.seat_of[name]: n for n, batch in enumerate(plan.batches) for name in batch}
    for zone in city.zones:
        keepers = seating.keepers(city.place_of[zone], seating.listed)
        turns = [batch_of[seat] for seat in keepers if seat in batch_of]
        assert len(set(turns)) == len(turns)
    for batch in plan.batches:
        out = down.union(batch)
        lists = [some for some in (names, names[:founders]) if some]
        kept.append(all(3 * len(out.intersection(some)) <= len(some) for some in lists))
    assert plan.supermajority == all(kept) == (3 * (len(down) + 1) <= boxes)
    assert plan.vouches == (boxes > 1)
    staying = up & ~seats(plan.batches[seed % len(plan.batches)])
    assert reached(seating, staying) == staying


def test_a_changed_map_with_no_edition_goes_to_all_at_once():
    city, hubs = CITIES[16], listed(30)
    slower = [structs.replace(road, free_flow_s=30.0) for road in city.segments.values()]
    assert plan_new_map(city, city, hubs) == plan_restart(city, hubs)
    assert len(plan_new_map(city, revise(city, slower, edition=1), hubs).batches) == 1
    plan = plan_new_map(city, grid_city(17), hubs, ["f3"])
    assert plan.batches == [sorted(hubs.seat_of.keys() - {"f3"})] and not plan.vouches


def test_the_command_prints_names_alone_and_says_the_rest_apart(tmp_path):
    Authority.create(tmp_path / "ca").list_hubs(["a", "b", "c", "d"])
    roads = "segment,from_node,to_node,x,y,length_m,free_flow_s\n1,1,2,250,0,500,36\n"
    (tmp_path / "old.csv").write_text(roads)
    (tmp_path / "new.csv").write_text(roads + "2,2,3,750,0,500,36\n")

    def run(*words):
        start = ["ca", "batches", str(tmp_path / "ca"), "--map", str(tmp_path / "old.csv")]
        return CliRunner().invoke(app, [*start, *words])

    assert sorted(run().stdout.splitlines()) == ["a", "b", "c", "d"]
    assert "Then wait 140 s" in run().stderr and "warning" not in run().stderr
    assert "wait for receipts" in run("--down", "a").stderr
    few = run("--down", "a", "--down", "b").stderr
    assert "will be labelled" in few
    assert json.loads(run("--json").stdout)["wait_s"] == 140
    together = run("--new-map", str(tmp_path / "new.csv"))
    assert together.stdout == "a b c d\n" and "140 s after the last" in together.stderr
    assert "ca lost" in together.stderr
    for words, cause in [
        (["--down", "e"], "not on the list of hubs: e"),
        (["--new-map", "gone.csv"], "gone.csv"),
        ([word for name in "abcd" for word in ("--down", name)], "no listed hub"),
    ]:
        failed = run(*words)
        assert (failed.exit_code, failed.stdout) == (1, "") and cause in failed.stderr


@pytest.mark.long
def test_a_city_that_restarts_in_its_batches_goes_on_answering_and_vouching():
    result = roll_out("restart", boxes=6, phones=24, rate=10, seed=3)
    assert result.broken == {}
    assert result.share("good", "answerable") > 0.99
    assert result.share("degraded", "answerable") < 0.05


@pytest.mark.long
def test_a_city_vouches_again_soon_after_its_boxes_get_a_map_that_its_phones_lack():
    result = roll_out("map", boxes=6, phones=24, rate=10, seed=3, together_s=5)
    assert result.broken == {}
    assert result.share("good", "answerable") > 0.98
    assert result.share("degraded", "answerable", -20) < 0.05
