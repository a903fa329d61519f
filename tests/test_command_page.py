"""docs/commands.md has every command, with its arguments and options, and no others."""

import re
from pathlib import Path

import typer.main

from hivewise.cli.app import app

PAGE = (Path(__file__).parents[1] / "docs/commands.md").read_text(encoding="utf-8")
ROWS = re.findall(r"^\| `([a-z ]*[a-z])([A-Z. ]*)` \|[^|]*\|([^|]*)\|$", PAGE, flags=re.M)
WHICH_NODE = {"--config", "--api", "--token"}  # the page gives these once


def commands(group, *path):
    for name in group.list_commands(None):
        command = group.get_command(None, name)
        if hasattr(command, "list_commands"):
            yield from commands(command, *path, name)
        else:
            yield " ".join((*path, name)), command


COMMANDS = dict(commands(typer.main.get_command(app)))


def options(command):
    """Each by its first name, and by that of its opposite."""
    given = [each for each in command.params if each.param_type_name == "option"]
    return {name: each for each in given for name in (each.opts[0], *each.secondary_opts)}


def test_the_page_has_each_command_with_its_arguments():
    def usage(command):
        given = [each for each in command.params if each.param_type_name == "argument"]
        return [each.name.upper() + "..." * (each.nargs == -1) for each in given]

    documented = {name: arguments.split() for name, arguments, _ in ROWS}
    assert documented == {name: usage(command) for name, command in COMMANDS.items()}


def test_the_page_has_each_option_with_the_required_ones_in_bold():
    documented = {
        (name, option, bool(bold))
        for name, _, cell in ROWS
        for bold, option in re.findall(r"(\*\*)?`(--[\w-]+)`", cell)
    }
    assert documented == {
        (name, option, each.required)
        for name, command in COMMANDS.items()
        for option, each in options(command).items()
        if each.required or option not in WHICH_NODE
    }


def test_the_defaults_on_the_page_are_the_real_ones():
    documented = {
        (name, option): int(default)
        for name, _, cell in ROWS
        for option, default in re.findall(r"`(--[\w-]+)` \((\d+)\)", cell)
    }
    real = {(name, option): options(COMMANDS[name])[option].default for name, option in documented}
    assert documented and documented == real


def test_the_page_says_how_each_command_is_told_its_node():
    tables = PAGE.partition("\n## Ask and teach\n")[2].partition("\n## Run a node\n")[0]
    documented = {name: WHICH_NODE for name, *_ in ROWS if re.search(rf"\n\| `{name}\b", tables)}
    for name in re.findall(r"`(\w+)`", re.search(r"(.*) take only `--config`", PAGE)[1]):
        documented[name] = {"--config"}
    real = {name: WHICH_NODE & set(options(command)) for name, command in COMMANDS.items()}
    assert documented | {"node": {"--config"}} == {name: its for name, its in real.items() if its}
