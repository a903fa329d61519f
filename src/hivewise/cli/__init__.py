"""The `hivewise` command."""

import sys


def main() -> None:
    match sys.argv[1:]:
        case ["node", "--config", path] if not path.startswith("-"):
            # A node runs for months, perhaps on a phone, so it does not load the other commands.
            from hivewise.cli.node import run_node

            run_node(path)
        case _:
            from hivewise.cli.app import app

            app(prog_name="hivewise")
