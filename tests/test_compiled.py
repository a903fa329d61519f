"""Modules that are compiled use nothing that mypyc silently makes work otherwise."""

import ast
from pathlib import Path

from compile import hot_modules, sources

SAME_WHEN_COMPILED = {
    "cache", "classmethod", "dataclass", "lru_cache", "mypyc_attr", "property", "setter",
}  # fmt: skip
"""Not `cached_property`, which keeps nothing. Try another in that build before adding it."""


def test_compiled_modules_have_only_decorators_that_are_known_to_work_there():
    used = {
        (ast.unparse(decorator).split("(")[0].split(".")[-1], path)
        for path in hot_modules()
        for node in ast.walk(ast.parse(Path(path).read_text(encoding="utf-8")))
        for decorator in getattr(node, "decorator_list", ())
    }
    assert used and not [use for use in used if use[0] not in SAME_WHEN_COMPILED]


def test_a_build_depends_on_what_its_modules_import_and_not_on_the_commands():
    needed = set(sources())
    assert {"routing/peer.py", "routing/messages.py", "model/context.py", "_packets.c"} <= needed
    assert not [name for name in needed if name.startswith("cli/")]
