"""The ablations reach into the routing's insides, so a change there must show up here."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.ablations import STUDIES
from bench.ablations_variants import VARIANTS
from hivewise.lab.sim.story import Story
from hivewise.routing.next_hop import KEEPS, Way, score
from hivewise.routing.peer import Peer

ROAD = Story.context(7)


@pytest.mark.parametrize("name", VARIANTS)
@pytest.mark.sweep(quick_every=5)
def test_every_variant_still_fits_the_routing_and_finds_an_expert(name, monkeypatch):
    for patch in VARIANTS[name]:
        monkeypatch.setattr(*patch)
    story = Story(Peer, seed=1, links="city")
    for n in range(6):
        story.fog(f"f{n}")
    story.phone("ann", {story.context(7): 0.8}, relay=False)
    story.phone("bob", relay=False)
    story.settle()
    assert [story.ask("bob", story.context(7)).node for _ in range(3)] == ["ann"] * 3


def test_every_study_names_known_variants():
    names = {name for runs in STUDIES.values() for run in runs for name in run.variant.split("+")}
    assert names - {"lease-0", "sick-hubs"} == VARIANTS.keys()


def ablated(monkeypatch, name):
    for patch in VARIANTS[name]:
        monkeypatch.setattr(*patch)
    story = Story(Peer, seed=1, links="none")
    story.fog("keeper")
    story.phone("ann", {ROAD: 0.8}, relay=False)
    story.phone("bob", {ROAD: 0.4}, relay=False)
    story.settle()
    return story


@pytest.mark.parametrize(("name", "expert"), [("shipped", "bob"), ("stale-summaries", "ann")])
def test_only_a_fresh_summary_finds_a_new_expert(name, expert, monkeypatch):
    story = ablated(monkeypatch, name)
    story.publish("bob", {ROAD: 0.99})
    story.run(2)
    assert story.ask("keeper", ROAD).node == expert


@pytest.mark.parametrize(("name", "expert"), [("shipped", "bob"), ("no-corrections", "ann")])
def test_only_its_answer_shows_that_an_expert_s_offer_is_too_high(name, expert, monkeypatch):
    story = ablated(monkeypatch, name)
    story.models["ann"].publish({ROAD: 0.2})  # no agent hears
    assert story.ask("keeper", ROAD).node == expert


LESSONS = {
    "silence": lambda link: link.doubt(),
    "loss": lambda link: setattr(link, "fault", 0.2),
    "delay": lambda link: link.measured(1.0),
    "load": lambda link: link.told_load(200),
}


@pytest.mark.parametrize("lesson", LESSONS)
@pytest.mark.parametrize("out", [*LESSONS, "feedback"])
def test_each_kind_of_feedback_is_taken_out_by_its_own_variant_alone(out, lesson, monkeypatch):
    story = ablated(monkeypatch, f"no-{out}")
    ann = story.devices["ann"]
    way = Way(ann.router.links.all["keeper"], KEEPS)
    before = score(way, ann.agenda.now, lambda: 0.5)
    LESSONS[lesson](way.link)
    assert (score(way, ann.agenda.now, lambda: 0.5) == before) == (out in (lesson, "feedback"))


@pytest.mark.long
def test_leases_by_expert_need_fewer_asks_than_leases_by_context():
    runs = "[Run('rush-hour', 400, 4, variant, 12) for variant in ('shipped', 'context-leases')]"
    script = f"from bench.ablations import Run, measure_all; measure_all({runs}, 1, 1)"
    root = Path(__file__).parents[2]
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=root, text=True)
    by_expert, by_context = (json.loads(line)["asks"] for line in printed.splitlines())
    assert by_expert < 0.9 * by_context
