"""What the pages point to exists: files, headings and benchmarks."""

import re
import tomllib
from pathlib import Path

import pytest

import hivewise

ROOT = Path(__file__).parents[1]
MANUAL = [ROOT / "README.md", ROOT / "bench/README.md", *sorted(ROOT.glob("docs/*.md"))]
PAGES = [
    *MANUAL,
    ROOT / "CHANGELOG.md",
    ROOT / "spec/README.md",
    *sorted(ROOT.glob("journal/**/*.md")),
]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(encoding="utf-8"), flags=re.S)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_lead_to_files_and_headings():
    broken = []
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert broken == []


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: str(page.relative_to(ROOT)))
def test_the_benchmarks_that_a_page_names_exist(page):
    names = re.findall(r"\bbench(?:\.\w+)+", page.read_text(encoding="utf-8"))
    paths = [ROOT / name.replace(".", "/") for name in names]
    assert [p for p in paths if not (p.is_dir() or p.with_suffix(".py").exists())] == []


def test_the_journal_lists_each_entry():
    listed = re.findall(r"^\| \[.*?\]\((.*?)\)", prose(ROOT / "journal/README.md"), flags=re.M)
    assert {page.name for page in ROOT.glob("journal/*.md")} - set(listed) == {"README.md"}


def test_each_bug_is_listed_with_its_status_and_an_open_one_is_a_known_issue():
    index = prose(ROOT / "journal/bugs/README.md")
    listed = dict(re.findall(r"^\| \[\d+\]\((.*?)\) .* \| ([a-z ]+) \|$", index, flags=re.M))
    pages = {page.name: prose(page) for page in ROOT.glob("journal/bugs/[0-9]*.md")}
    status = re.compile(r"\*\*Status:\*\* (fixed|partly fixed|open|limit)")
    assert listed == {name: status.search(text)[1] for name, text in pages.items()}
    issues = prose(ROOT / "README.md").partition("\n## Known issues\n")[2]
    limits = prose(ROOT / "docs/limits.md")
    named = set(map(int, re.findall(r"\((\d+)\)", issues)))
    assert {
        int(name.split("-")[0]) for name in listed if listed[name] not in ("fixed", "limit")
    } == named
    named = set(map(int, re.findall(r"\((\d+)\)", limits)))
    assert {int(name.split("-")[0]) for name in listed if listed[name] == "limit"} == named


def test_the_changelog_starts_with_this_version():
    assert re.search(r"^## (.*)", prose(ROOT / "CHANGELOG.md"), re.M)[1] == hivewise.__version__


def test_the_figures_say_which_release_they_are_of():
    release = re.search(r"of\s+release ([\d.]+\d)", prose(ROOT / "README.md"))[1]
    assert release in re.findall(r"^## (.*)", prose(ROOT / "CHANGELOG.md"), re.M)[:2]


def test_each_schedule_that_is_expected_to_fail_names_a_bug_that_is_not_fixed():
    expected = tomllib.loads((ROOT / "tests/known/schedules.toml").read_text(encoding="utf-8"))
    named = re.findall(r"\((\d+)\)", prose(ROOT / "README.md") + prose(ROOT / "docs/limits.md"))
    assert {bug for one in expected.values() for bug in one["bugs"]} <= set(map(int, named))
