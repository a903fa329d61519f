"""Loads the shipped labels.py and params.py, with shorter periods or with one clause taken out."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

_ROUTING = Path(__file__).parents[1] / "src" / "hivewise" / "routing"
TIMING = (_ROUTING / "params.py").read_text(encoding="utf-8")
LABELS = (_ROUTING / "labels.py").read_text(encoding="utf-8")

# The promise's own figures. They are not read from the code, which is held to them.
GRACE_S = 10
WINDOW_S = 120


@dataclass(frozen=True)
class Without:
    """A clause to take out: text of the shipped source, or a step that a model takes for it."""

    text: str = ""
    instead: str = ""
    step: str = ""


class Rule(SimpleNamespace):
    """Every name of both modules."""

    window_s: int
    without: Without

    def takes(self, step: str) -> bool:
        return step != self.without.step


def load(window_s: int, periods: Mapping[str, float], without: Without) -> Rule:
    """Periods that the source derives from others are derived from the new ones."""
    labels = _once(r"^from hivewise\.routing\.params import (\([^)]*\)|.*)$", "", LABELS)
    source = TIMING + labels
    if without.text:
        source = _once(re.escape(without.text), without.instead, source)
    source = _once(rf"(?<![\d.]){WINDOW_S}\.0\b", f"{window_s}.0", source)
    for name, seconds in periods.items():
        source = _once(rf"^{name}: Final = [\d.]+$", f"{name} = {float(seconds)}", source)
    names: dict[str, object] = {}
    # The source's own asserts would stop a faulty rule before the models could.
    exec(compile(source, "the shipped rule", "exec", optimize=1), names)
    return Rule(**names, window_s=window_s, without=without)


def _once(pattern: str, instead: str, source: str) -> str:
    source, count = re.subn(pattern, lambda _: instead, source, flags=re.MULTILINE)
    if count != 1:
        raise LookupError(f"the rule has changed: {pattern} occurs {count} times, not once")
    return source
