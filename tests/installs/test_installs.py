"""Each way to install gives a node that runs, on the oldest and the newest Python.

These tests download packages and take minutes, so `make test-installs` runs them, and `make test`
does not. A Python that is not on the PATH comes from conda-forge, through micromamba.
"""

import asyncio
import json
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import msgspec
import pytest

from hivewise.cli import LAB_LIBRARIES
from hivewise.enrolment.tokens import make_token
from tests.client.town import answered, trips
from tests.enrolment.served import ServedTown

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
OLDEST, *_, NEWEST = re.findall(r"Python :: (3\.\d+)", " ".join(PROJECT["classifiers"]))
MOST_BYTES = 40_000_000

APP = """
import importlib, pkgutil, sys, urllib.request
import hivewise

for module in pkgutil.walk_packages(hivewise.__path__, "hivewise."):
    if not module.name.endswith((".metrics", ".ask_tokens")):  # extras
        importlib.import_module(module.name)
with hivewise.BlockingClient(hivewise.embed(sys.argv[1])) as node:
    node.wait_until_ready()
    print(node.trip([1], "08:10", "rain", deadline_ms=5000).legs[0].reply.node)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        direct.open(node.url + "/metrics")
    except urllib.error.HTTPError as refusal:
        print(b"[metrics]" in refusal.read())
"""

BRIDGED_APP = """
import json, sys, time
from hivewise.bridge import call

assert "node" in json.loads(said := call("start", json.dumps({"config": sys.argv[1]}))), said
assert "node" in json.loads(call("notify", '{"event": "woke"}'))
question = json.dumps({"segment": 1, "time": "08:10", "weather": "rain", "deadline_ms": 5000})
for _ in range(300):
    if node := json.loads(call("ask", question)).get("node"):
        break
    time.sleep(0.1)
print(node, json.loads(call("observe", sys.argv[2]))["stored"], call("stop"))
"""

pytestmark = pytest.mark.timeout(1200)


def run(*command, **options):
    env = {name: value for name, value in os.environ.items() if name != "HIVEWISE_BUILD"}
    done = subprocess.run(command, capture_output=True, text=True, env=env, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def clone(tmp_path_factory):
    """A repository of the working tree, since a build writes into the folder that it is given."""
    folder = tmp_path_factory.mktemp("clone")
    for name in run("git", "ls-files", "-co", "--exclude-standard", cwd=ROOT).splitlines():
        if (ROOT / name).is_file():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / name, folder / name)
    git = "git", "-C", folder, "-c", "user.name=test", "-c", "user.email=test@example.test"
    for words in (["init"], ["add", "."], ["commit", "-m", "The working tree"]):
        run(*git, *words)
    return folder


@pytest.fixture(scope="module", params=[OLDEST, NEWEST])
def interpreter(request, tmp_path_factory):
    return python_of(request.param, tmp_path_factory.mktemp("conda"))


def python_of(version, folder):
    name = f"python{version}"
    # A version manager's stand-in is on the PATH even for a version that it cannot run.
    if shutil.which(name) and not subprocess.run([name, "-V"], capture_output=True).returncode:
        return Path(shutil.which(name))
    assert shutil.which("micromamba"), f"put {name} or micromamba on the PATH"
    run("micromamba", "create", "-y", "-p", folder / name, "-c", "conda-forge", f"python={version}")
    return folder / name / "bin" / name


@pytest.fixture
def python(interpreter, tmp_path):
    """Of an empty environment."""
    run(interpreter, "-m", "venv", "--without-pip", tmp_path / "venv")
    return tmp_path / "venv/bin/python"


@pytest.fixture
def pip(interpreter, python, tmp_path):
    """That Python's own, kept outside the environment so as not to count toward its size."""
    run(interpreter, "-m", "venv", tmp_path / "pip")
    command, lock = (tmp_path / "pip/bin/pip", "--python", python), ROOT / "requirements.lock"
    return lambda *words: run(*command, *words, "-c", lock)


async def test_a_wheel_or_a_git_url_gives_every_command(
    clone, interpreter, python, pip, town, tmp_path
):
    source = f"git+{clone.as_uri()}"
    if interpreter.name.endswith(NEWEST):
        pip("wheel", "--no-deps", "-w", tmp_path / "dist", clone)
        (source,) = (tmp_path / "dist").iterdir()
    pip("install", source)
    command, config = python.with_name("hivewise"), town.configure("box")
    _, client = await town.spawn(config, python)
    await client.observe(trips(1))
    await answered(client)
    question = "1", "08:10", "rain", "--deadline-ms", "5000"
    assert '"answer"' in run(command, "ask", *question, "--json", "--config", config)
    assert "Warning" not in (config.parent / "log").read_text()
    assert "typically" in run(command, "demo", "--devices", "8", "--seconds", "1")


async def check_small_and_joining(venv, config):
    files = [file.lstat() for file in venv.rglob("*")]
    size = sum(file.st_size for file in files)
    print(f"{size / 1e6:.1f} MB, and {sum(f.st_blocks for f in files) * 512 / 1e6:.1f} in blocks")
    assert size <= MOST_BYTES
    rows = msgspec.json.encode(trips(2))
    said = await asyncio.to_thread(run, venv / "bin/python", "-c", BRIDGED_APP, config, rows)
    assert said == "box 6 {}\n"


async def test_the_node_alone_is_small_and_joins_a_network(clone, python, pip, town, box, tmp_path):
    pip("install", f"git+{clone.as_uri()}#subdirectory=embed")
    await answered(box[1])
    await check_small_and_joining(tmp_path / "venv", town.configure("app", seeds=(box[0].peer,)))
    config = town.configure("phone", seeds=(box[0].peer,))
    bare = f"import hivewise as h; h.BlockingClient(h.embed({str(config)!r}))"
    with pytest.raises(AssertionError, match=r"install hivewise-embed\[http\]"):
        run(python, "-c", bare)
    await asyncio.to_thread(pip, "install", f"{clone}/embed[http]")
    assert await asyncio.to_thread(run, python, "-c", APP, config) == "box\nTrue\n"


async def test_the_node_enrols_and_runs_on_the_versions_that_are_built_for_phones(clone, tmp_path):
    interpreter, venv = python_of("3.14", tmp_path), tmp_path / "venv"
    run(interpreter, "-m", "venv", "--without-pip", venv)
    run(interpreter, "-m", "venv", tmp_path / "pip")
    pip = tmp_path / "pip/bin/pip", "--python", venv / "bin/python"
    run(*pip, "install", clone / "embed", "-c", ROOT / "embed/phones.txt")
    pinned = set(re.findall(r"^\S+==\S+", (ROOT / "embed/phones.txt").read_text(), re.M))
    assert set(re.findall(r"^\S+==\S+", run(*pip, "freeze"), re.M)) == pinned
    town = ServedTown(tmp_path)
    async with town.closing:
        await town.set_up("box")
        await town.serve()
        _, box = await town.run("box")
        await box.observe(trips(1))
        await answered(box)
        folder = tmp_path / "app/credentials"
        script = "import sys, hivewise.bridge as b; print(b.call('key_id', sys.argv[1]))"
        said = run(venv / "bin/python", "-c", script, json.dumps({"credentials": str(folder)}))
        (folder / "token").write_text(make_token(town.secret, "app", json.loads(said)["key_id"]))
        await check_small_and_joining(venv, town.settings("app"))


async def test_a_box_has_its_command_without_the_labs_libraries(clone, town, tmp_path):
    run(python_of(OLDEST, tmp_path), "-m", "venv", venv := tmp_path / "venv")
    run(venv / "bin/pip", "install", clone / "box", "-c", ROOT / "requirements.lock")
    assert not re.search(r"^(numpy|polars|scipy)", run(venv / "bin/pip", "freeze"), re.M)
    command, config = venv / "bin/hivewise", town.configure("box")
    _, client = await town.spawn(config, venv / "bin/python")
    await client.observe(trips(1))
    await answered(client)
    run(venv / "bin/python", "-c", "from hivewise import _build; assert _build.compiled")
    assert "box" in run(command, "fleet", "--config", config)
    run(command, "ca", "create", tmp_path / "ca")
    demo = subprocess.run([command, "demo"], capture_output=True, text=True)
    assert demo.returncode == 2 and "pip install ." in demo.stderr


def test_a_box_lacks_only_the_labs_libraries():
    box = tomllib.loads((ROOT / "box/pyproject.toml").read_text())["project"]["dependencies"]
    differences = {re.split("[>;]", each)[0] for each in {*box} ^ {*PROJECT["dependencies"]}}
    assert differences == set(LAB_LIBRARIES)
