"""The quick part of the rule's model check. `python -m spec` runs the larger sizes too."""

import ast

import pytest

from hivewise.routing import params
from spec.checks import SIZES, check
from spec.clauses import CLAUSES, check_without
from spec.shipped import CLOCK, GRACE_S, RULE, SOURCES, WINDOW_S


@pytest.mark.parametrize("model", SIZES, ids=lambda model: model.__name__)
@pytest.mark.sweep(quick_every=5)
def test_no_order_of_faults_breaks_the_rule(model):
    assert check(model, SIZES[model][0]).counterexample is None


@pytest.mark.parametrize("clause", CLAUSES)
@pytest.mark.sweep(quick_every=5)
def test_some_order_of_faults_breaks_it_without_any_one_clause(clause):
    assert check_without(clause).counterexample


@pytest.mark.parametrize("module", [RULE, CLOCK])
def test_every_part_of_the_rule_has_a_clause_that_is_taken_out(module):
    texts, source = [one.text for _, one, _ in CLAUSES.values() if one.text], SOURCES[module]
    parts = [n for n in ast.parse(source).body if isinstance(n, ast.FunctionDef | ast.ClassDef)]
    sources = {part.name: ast.get_source_segment(source, part) for part in parts}
    assert [name for name, part in sources.items() if not any(t in part for t in texts)] == []


def test_what_the_models_take_for_granted_of_the_periods():
    assert (params.GRACE_S, params.TRUST_S) == (GRACE_S, WINDOW_S + GRACE_S)
    assert params.ACTIVE_S >= 30  # an asker answers for 30 s after each question
