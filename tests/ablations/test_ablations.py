"""The ablations reach into the routing's insides, so a change there must show up here."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.ablations import STUDIES
from bench.ablations_variants import VARIANTS
from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer


@pytest.mark.parametrize("name", VARIANTS)
def test_every_variant_still_fits_the_routing_and_finds_an_expert(name, monkeypatch):
    variant = VARIANTS[name]
    for patch in variant.patches:
        monkeypatch.setattr(*patch)
    story = Story(Peer, seed=1, links="city")
    for n in range(4):
        story.fog(f"f{n}")
    story.phone("ann", {story.context(7): 0.8})
    story.phone("bob")
    story.settle()
    for patch in variant.later:
        monkeypatch.setattr(*patch)
    if variant.spoil:
        variant.spoil(story.devices["bob"].router)
    assert story.ask("bob", story.context(7)).node == "ann"


def test_every_study_names_known_variants():
    words = " ".join(case.variants for cases in STUDIES.values() for case in cases)
    names = {name for name in words.replace("+", " ").split() if not name.startswith("lease-")}
    assert names == VARIANTS.keys()


def test_tables_without_summaries_miss_the_storm_s_new_experts():
    runs = "[Run('storm', 100, 6, 4, variant, 1, 30) for variant in ('shipped', 'no-summaries')]"
    script = f"from bench.ablations import Run, measure_all; measure_all({runs}, 1, 1)"
    root = Path(__file__).parents[2]
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=root, text=True)
    shipped, deaf = (json.loads(line)["good"] for line in printed.splitlines())
    assert deaf < shipped - 0.05
