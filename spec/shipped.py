"""Loads the shipped source of the rule, with shorter periods or with one clause taken out."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from types import CodeType, SimpleNamespace

_PACKAGE = Path(__file__).parents[1] / "src" / "hivewise"
PARAMS, HUB_LIST, RING = "routing.params", "pki.hublist", "routing.ring"
RULE, CLOCK, ORIGIN = "routing.rule", "routing.clock", "routing.origin"
APART = "routing.apart"
SOURCES = {
    module: (_PACKAGE / f"{module.replace('.', '/')}.py").read_text(encoding="utf-8")
    for module in (PARAMS, HUB_LIST, RING, RULE, CLOCK, ORIGIN, APART)
}

# The promise's own figures. They are not read from the code, which is held to them.
GRACE_S = 10
WINDOW_S = 120
WORD_S = 3
"""The latest that the models deliver word of a hub. `bench.network.word` measures it."""


@dataclass(frozen=True)
class Without:
    """A clause to take out: text of the shipped source, or a step that a model takes for it."""

    text: str = ""
    instead: str = ""
    step: str = ""


class Rule(SimpleNamespace):
    """Every name of the modules that were loaded."""

    window_s: int
    without: Without

    def takes(self, step: str) -> bool:
        return step != self.without.step

    def __deepcopy__(self, memo: object) -> "Rule":
        return self


def load(
    modules: Sequence[str], window_s: int, periods: Mapping[str, float], without: Without
) -> Rule:
    """Periods that the source derives from others are derived from the new ones."""
    sources = {module: SOURCES[module] for module in (PARAMS, *modules)}
    if without.text:
        _once(re.escape(without.text), "", "".join(sources.values()))
        sources = {m: text.replace(without.text, without.instead) for m, text in sources.items()}
    sources[PARAMS] = _once(rf"(?<![\d.]){WINDOW_S}\.0\b", f"{window_s}.0", sources[PARAMS])
    for name, seconds in periods.items():
        pattern = rf"^{name}: Final = [\d.]+$"
        sources[PARAMS] = _once(pattern, f"{name} = {float(seconds)}", sources[PARAMS])
    names: dict[str, object] = {"__name__": __name__}
    for module, source in sources.items():
        exec(_compiled(module, source, "|".join(sources)), names)
    return Rule(**names, window_s=window_s, without=without)


@cache
def _compiled(module: str, source: str, loaded: str) -> CodeType:
    """Without the source's own asserts, which would stop a faulty rule before the models could."""
    own_import = rf"^from hivewise\.({loaded}) import (\([^)]*\)|.*)$"
    source = re.sub(own_import, "", source, flags=re.MULTILINE)
    return compile(source, module, "exec", optimize=1)


def _once(pattern: str, instead: str, source: str) -> str:
    source, count = re.subn(pattern, lambda _: instead, source, flags=re.MULTILINE)
    if count != 1:
        raise LookupError(f"the rule has changed: {pattern} occurs {count} times, not once")
    return source
