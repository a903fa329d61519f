"""Makes the compiled build:  python compile.py

It is the hot modules as mypyc translates them, and the packet path in C. Both are optional: with
no compiler the source runs as it is, and with no OpenSSL headers only the packet path does.
`pip install` runs this file as a build hook. `hivewise/_build.py` loads what it makes.
"""

import contextlib
import os
import runpy
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
BUILD = runpy.run_path(str(ROOT / "src/hivewise/_build.py"))
COMPILER = (os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc").split()
FLAGS = ["-O2", "-fPIC", "-fwrapv", "-DNDEBUG", "-w", "-I", sysconfig.get_path("include")]
FLAGS += ["-fvisibility=hidden", "-fno-plt"]  # calls go straight to their functions
SHARED = ["-bundle", "-undefined", "dynamic_lookup"] if sys.platform == "darwin" else ["-shared"]


def hot_modules() -> list[str]:
    settings = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["hivewise"]

    def matching(patterns: list[str]) -> set[Path]:
        return {path for pattern in patterns for path in BUILD["PACKAGE"].glob(pattern)}

    return sorted(map(str, matching(settings["compiled"]) - matching(settings["not-compiled"])))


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
    if BUILD["is_fresh"]():
        return True
    if not has_header("Python.h"):
        return False
    digest = BUILD["source_digest"]()
    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
        modules, libraries = translate(), {}
        if sys.platform == "linux" and has_header("openssl/evp.h"):
            modules[BUILD["NATIVE"]] = [str(BUILD["PACKAGE"] / "_packets.c")], []
            libraries[BUILD["NATIVE"]] = ["-lcrypto"]
        objects = {name: [f"{name}-{n}.o" for n in range(len(m[0]))] for name, m in modules.items()}
        run_all(
            [*FLAGS, *flags, "-c", source, "-o", made]
            for name, (sources, flags) in modules.items()
            for source, made in zip(sources, objects[name], strict=True)
        )
        files = {name: name + BUILD["SUFFIX"] for name in modules}
        run_all([*SHARED, *objects[n], *libraries.get(n, []), "-o", files[n]] for n in modules)
        shutil.rmtree(BUILD["FOLDER"], ignore_errors=True)  # a running node keeps the files it has
        BUILD["FOLDER"].mkdir()
        for file in files.values():
            shutil.move(file, BUILD["FOLDER"])
    BUILD["STAMP"].write_text(digest)
    return True


def run_all(commands) -> None:
    cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    with ThreadPoolExecutor(cores) as pool:
        list(pool.map(lambda options: subprocess.run([*COMPILER, *options], check=True), commands))


def get_build_hook():
    from hatchling.builders.hooks.plugin.interface import BuildHookInterface

    class Hook(BuildHookInterface):
        def initialize(self, version, build_data):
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
