"""Shows that each regression story fails without its fix.

    python -m bench.mutations --processes 8
    python -m bench.mutations courier       # those whose name, file or story has this word

A mutation is one edit, made in a copy of the source. Its story must pass before it and fail after.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

ROOT: Final = Path(__file__).parents[1]
TABLES: Final = ROOT / "tests" / "routing" / "mutations"
_PASSED, _FAILED = 0, 1
"""pytest's exit codes. Any other means that the story did not run."""


class Mutation(NamedTuple):
    name: str
    file: str
    old: str
    new: str
    story: str
    """Words from the names of the tests that must notice, as for `pytest -k`."""

    def applied(self) -> str:
        source = (ROOT / "src" / "hivewise" / self.file).read_text(encoding="utf-8")
        if (count := source.count(self.old)) != 1:
            raise ValueError(f"{self.name}: {self.file} has {self.old!r} {count} times, not once")
        return source.replace(self.old, self.new)


def read_table() -> list[Mutation]:
    return [
        Mutation(name, **row)
        for path in sorted(TABLES.glob("*.toml"))
        for name, row in tomllib.loads(path.read_text(encoding="utf-8")).items()
    ]


def tell(story: str, source: Path) -> int:
    """Loads only the files that have one of the story's words, since loading is slow."""
    words = set(story.split()) - {"and", "or", "not"}
    files = [
        path
        for folder in ("routing", "links", "sim", "deposits")
        for path in sorted((ROOT / "tests" / folder).glob("test_*.py"))
        if any(word in path.read_text(encoding="utf-8") for word in words)
    ]
    command = [sys.executable, "-m", "pytest", "-qx", "-pno:cacheprovider", "-k", story, *files]
    env = os.environ | {"PYTHONPATH": str(source), "HIVEWISE_BUILD": "source"}
    return subprocess.run(command, cwd=ROOT, env=env, capture_output=True, check=False).returncode


@cache
def passes(story: str) -> bool:
    return tell(story, ROOT / "src") == _PASSED


def verdict(mutation: Mutation) -> str:
    try:
        mutated = mutation.applied()
    except (ValueError, FileNotFoundError):
        return "STALE"
    if not passes(mutation.story):
        return "NO PASSING STORY"
    with tempfile.TemporaryDirectory() as scratch:
        source = Path(scratch, "src")
        shutil.copytree(ROOT / "src", source, ignore=shutil.ignore_patterns("_compiled"))
        (source / "hivewise" / mutation.file).write_text(mutated, encoding="utf-8")
        return "caught" if tell(mutation.story, source) == _FAILED else "MISSED"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("words", nargs="*")
    parser.add_argument("--processes", type=int, default=2)
    args = parser.parse_args()
    words = args.words or [""]
    chosen = [m for m in read_table() if any(w in f"{m.name} {m.file} {m.story}" for w in words)]
    caught = 0
    with ThreadPoolExecutor(args.processes) as pool:
        for mutation, said in zip(chosen, pool.map(verdict, chosen), strict=True):
            print(f"{said:8} {mutation.name}", flush=True)
            caught += said == "caught"
    print(f"{caught} of {len(chosen)} mutations were caught")
    return int(not chosen or caught < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
