"""The quick part of the rule's model check. `python -m spec` runs the larger sizes too."""

import ast

import pytest

from hivewise.routing import params as timing
from spec.checks import CLAUSES, SIZES, check, check_without
from spec.shipped import GRACE_S, LABELS, WINDOW_S


@pytest.mark.parametrize("model", SIZES, ids=lambda model: model.__name__)
def test_no_order_of_faults_breaks_the_rule(model):
    assert check(model, SIZES[model][0]).counterexample is None


@pytest.mark.parametrize("clause", CLAUSES)
def test_some_order_of_faults_breaks_it_without_any_one_clause(clause):
    assert check_without(clause).counterexample


def test_every_part_of_the_rule_has_a_clause_that_is_taken_out():
    texts = [without.text for _, without in CLAUSES.values() if without.text]
    parts = [n for n in ast.parse(LABELS).body if isinstance(n, ast.FunctionDef | ast.ClassDef)]
    sources = {part.name: ast.get_source_segment(LABELS, part) for part in parts}
    assert [name for name, source in sources.items() if not any(t in source for t in texts)] == []


def test_what_the_models_take_for_granted_of_the_periods():
    assert (timing.GRACE_S, timing.TRUST_S) == (GRACE_S, WINDOW_S + GRACE_S)
    assert timing.ACTIVE_S >= 30  # an asker answers for 30 s after each question
    assert timing.KEEP_ALIVE_S <= timing.REFRESH_S + timing.REST_S  # as in every size
