"""The two distributions agree with each other and with the README. tests/installs installs them."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
WHOLE, EMBED = (tomllib.loads((ROOT / at / "pyproject.toml").read_text()) for at in (".", "embed"))


def test_an_embedded_node_has_all_the_source_but_the_commands_the_authority_and_the_lab():
    included = EMBED["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"]
    package = ROOT / "src/hivewise"
    split = {"links", "maps", "pki"}
    parts = {*package.iterdir(), *(path for name in split for path in package.glob(f"{name}/*.py"))}
    left_out = {f"hivewise/{part.relative_to(package)}" for part in parts} - {*included.values()}
    left_out = {name.removeprefix("hivewise/") for name in left_out}
    assert left_out - {"__pycache__", "_compiled"} - split == {
        "links/authority.py",
        *("__main__.py", "_packets.c", "cli", "enrolment", "lab", "transit", "maps/overlaying.py"),
        *(f"pki/{name}.py" for name in ("delegation", "ledger", "seating", "series")),
        *(f"maps/{name}.py" for name in ("building", "geojson", "publishing", "review")),
    }
    needs = {need.partition(";")[0] for need in EMBED["project"]["dependencies"]}
    assert needs < set(WHOLE["project"]["dependencies"])


def test_the_oldest_python_that_is_tested_is_the_oldest_that_is_allowed():
    oldest = re.search(r"Python :: (3\.\d+)", " ".join(WHOLE["project"]["classifiers"]))[1]
    assert {each["project"]["requires-python"] for each in (WHOLE, EMBED)} == {f">={oldest}"}
    assert f"Python {oldest} " in (ROOT / "README.md").read_text(encoding="utf-8")
