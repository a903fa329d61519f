"""Makes the compiled build:  python compile.py

It is the hot modules as mypyc translates them, and the packet path in C. Both are optional: with
no compiler the source runs as it is, and with no OpenSSL headers only the packet path does.
`pip install` runs this file as a build hook. `hivewise/_build.py` loads what it makes.
"""

import ast
import contextlib
import hashlib
import os
import runpy
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from importlib.metadata import version
from pathlib import Path

ROOT = Path(__file__).resolve().parent
BUILD = runpy.run_path(str(ROOT / "src/hivewise/_build.py"))
COMPILER = (os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc").split()
FLAGS = ["-O2", "-fPIC", "-fwrapv", "-DNDEBUG", "-w", "-I", sysconfig.get_path("include")]
FLAGS += ["-fvisibility=hidden", "-fno-plt"]  # calls go straight to their functions
SHARED = ["-bundle", "-undefined", "dynamic_lookup"] if sys.platform == "darwin" else ["-shared"]
OBJECTS = ROOT / "build" / f"objects{BUILD['SUFFIX']}"
"""The last build's object files, each named by a digest of all that it was made from."""
FILES_A_LINE = 25
"""How often it shows its progress."""


def hot_modules() -> list[str]:
    settings = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["hivewise"]

    def matching(patterns: list[str]) -> set[Path]:
        return {path for pattern in patterns for path in BUILD["PACKAGE"].glob(pattern)}

    return sorted(map(str, matching(settings["compiled"]) - matching(settings["not-compiled"])))


def sources() -> list[str]:
    """The hot modules and all that they import, since compiled code takes in their constants."""
    package = BUILD["PACKAGE"]
    found, unread = {package / "_packets.c"}, set(map(Path, hot_modules()))
    while unread:
        found.add(path := unread.pop())
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                module = package.parent.joinpath(*(getattr(node, "module", "") or "").split("."))
                named = [module, *(module.joinpath(*one.name.split(".")) for one in node.names)]
                files = [file for n in named for file in (n.with_suffix(".py"), n / "__init__.py")]
                unread |= {file for file in files if file.is_file()} - found
    return sorted(path.relative_to(package).as_posix() for path in found)


def has_header(header: str) -> bool:
    """Whether there is a compiler, and it finds this."""
    try:
        source, command = f"#include <{header}>", [*COMPILER, *FLAGS, "-E", "-x", "c", "-"]
        return not subprocess.run(command, input=source, text=True, capture_output=True).returncode
    except OSError:
        return False


def translate() -> dict[str, tuple[list[str], list[str]]]:
    """Writes C into the working folder. Returns each extension module's files and flags."""
    from mypyc.build import mypycify

    options = ["--config-file=", "--ignore-missing-imports", "--follow-imports=silent"]
    extensions = mypycify([*options, *hot_modules()], multi_file=True, group_name=BUILD["GROUP"])
    return {
        e.name: (e.sources, [f"-I{folder}" for folder in (*e.include_dirs, "build/hivewise")])
        for e in extensions
    }


def build() -> bool:
    """Returns whether there is a fresh compiled build. Raises if a compiler is there but fails."""
    stamp = BUILD["stamp_of"](sources())
    if BUILD["is_fresh"]() and BUILD["STAMP"].read_text() == stamp:
        return True
    if not has_header("Python.h"):
        return False
    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
        print("translating the hot modules to C. A first build takes some minutes", flush=True)
        modules, libraries = translate(), {}
        if sys.platform == "linux" and has_header("openssl/evp.h"):
            modules[BUILD["NATIVE"]] = [str(BUILD["PACKAGE"] / "_packets.c")], []
            libraries[BUILD["NATIVE"]] = ["-lcrypto"]
        objects = compile_changed(modules)
        files = {name: name + BUILD["SUFFIX"] for name in modules}
        links = [[*SHARED, *objects[n], *libraries.get(n, []), "-o", files[n]] for n in modules]
        run_all("linked", links)
        shutil.rmtree(BUILD["FOLDER"], ignore_errors=True)  # a running node keeps the files it has
        BUILD["FOLDER"].mkdir()
        for file in files.values():
            shutil.move(file, BUILD["FOLDER"])
    BUILD["STAMP"].write_text(stamp)
    return True


def compile_changed(modules: dict[str, tuple[list[str], list[str]]]) -> dict[str, list[Path]]:
    """Returns each module's object files, and compiles those that the last build did not leave."""
    headers = b"".join(path.read_bytes() for path in sorted(Path().rglob("*.h")))
    common = hashlib.sha256(repr((COMPILER, FLAGS, version("mypy"))).encode() + headers).digest()
    objects, missing = {name: [] for name in modules}, {}
    for name, (files, flags) in modules.items():
        for file in files:
            made = hashlib.sha256(common + Path(file).read_bytes()).hexdigest() + ".o"
            objects[name].append(OBJECTS / made)
            if not (OBJECTS / made).exists():
                missing[made] = [*FLAGS, *flags, "-c", file, "-o", made]
    run_all("compiled", list(missing.values()))
    OBJECTS.mkdir(parents=True, exist_ok=True)
    for made in missing:
        shutil.move(made, OBJECTS / made)
    for unused in set(OBJECTS.iterdir()).difference(*objects.values()):
        unused.unlink()
    return objects


def run_all(verb: str, commands: list[list]) -> None:
    cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    with ThreadPoolExecutor(cores) as pool:
        runs = pool.map(lambda options: subprocess.run([*COMPILER, *options], check=True), commands)
        for done, _ in enumerate(runs, 1):
            if done % FILES_A_LINE == 0 or done == len(commands):
                print(f"{verb} {done} of {len(commands)} files", flush=True)


def get_build_hook():
    from hatchling.builders.hooks.plugin.interface import BuildHookInterface

    class Hook(BuildHookInterface):
        def initialize(self, version, build_data):
            if version == "editable" and os.environ.get("HIVEWISE_BUILD") == "source":
                return  # the Makefile compiles afterwards, where pip does not hide the progress
            try:
                compiled = build()
            except (Exception, SystemExit) as error:
                self.app.display_warning(f"installing the source alone: {error}")
                return
            if compiled and version != "editable":
                build_data.update(pure_python=False, infer_tag=True)
                build_data["artifacts"].append(f"src/hivewise/_compiled/*{BUILD['SUFFIX']}*")

    return Hook


if __name__ == "__main__":
    print("compiled" if build() else "no C compiler or Python headers: the source runs as it is")
