"""The two distributions agree with each other and with the README. tests/installs installs them."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
WHOLE, EMBED = (tomllib.loads((ROOT / at / "pyproject.toml").read_text()) for at in (".", "embed"))


def test_an_embedded_node_has_all_the_source_but_the_commands_and_the_lab():
    included = EMBED["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"]
    left_out = {path.name for path in (ROOT / "src/hivewise").iterdir()}
    left_out -= {Path(path).name for path in included} | {"__pycache__", "_compiled"}
    assert left_out == {"__main__.py", "_packets.c", "cli", "lab"}
    needs = {need.partition(";")[0] for need in EMBED["project"]["dependencies"]}
    assert needs < set(WHOLE["project"]["dependencies"])


def test_the_oldest_python_that_is_tested_is_the_oldest_that_is_allowed():
    oldest = re.search(r"Python :: (3\.\d+)", " ".join(WHOLE["project"]["classifiers"]))[1]
    assert {each["project"]["requires-python"] for each in (WHOLE, EMBED)} == {f">={oldest}"}
    assert f"Python {oldest} " in (ROOT / "README.md").read_text(encoding="utf-8")
