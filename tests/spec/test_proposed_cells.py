"""The quick part of the check of the proposed rule for several cells, which is not shipped."""

import ast

import pytest

from spec.cells import CELLS
from spec.cells.checks import CLAUSES, LIMITS, SIZES, check_without
from spec.checks import check
from spec.shipped import SOURCES


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("model", SIZES, ids=lambda model: model.__name__)
def test_no_order_of_faults_breaks_the_proposal(model):
    assert check(model, SIZES[model][0]).counterexample is None


@pytest.mark.parametrize("clause", CLAUSES)
def test_some_order_of_faults_breaks_it_without_any_one_clause(clause):
    assert check_without(clause).counterexample


@pytest.mark.parametrize("limit", LIMITS)
def test_each_limit_that_the_journal_admits_is_real(limit):
    assert check(*LIMITS[limit]).counterexample


def test_every_part_of_the_proposal_has_a_clause_that_is_taken_out():
    texts, source = [one.text for _, one, _ in CLAUSES.values() if one.text], SOURCES[CELLS]
    parts = [n for n in ast.parse(source).body if isinstance(n, ast.FunctionDef | ast.ClassDef)]
    sources = {part.name: ast.get_source_segment(source, part) for part in parts}
    untried = [name for name, part in sources.items() if not any(t in part for t in texts)]
    assert untried == ["packed"]  # it decides nothing
