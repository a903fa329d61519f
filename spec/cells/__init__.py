"""A proposed rule for several cells, and its models. The product does not run it yet."""

from pathlib import Path

from spec.shipped import APART, RULE, SOURCES

CELLS = "routing.cells"
SOURCES[CELLS] = Path(__file__).with_name("rule.py").read_text(encoding="utf-8")
MODULES = RULE, APART, CELLS
"""They share one namespace, so the proposal's periods replace those of the shipped rule."""
