"""The `hivewise` command."""

import gc
import os
import signal
import sys
from importlib import import_module

LAB_LIBRARIES = "numpy", "polars", "scipy", "uvloop"


def main() -> None:
    # A closed standard stream would go to the next file that is opened, and so would the log.
    while (spare := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(spare, True)
    os.close(spare)
    if sys.argv[1:2] == ["node"]:
        # A reload that comes before it has read anything must not kill it.
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
    match sys.argv[1:]:
        case ["node", "--config", path] if not path.startswith("-"):
            _start_node(path)
        case ["node", option] if option.startswith("--config="):
            _start_node(option.removeprefix("--config="))
        case ["ask", *_]:
            _ask()
        case _:
            _run_any()


def _run_any() -> None:
    from hivewise.cli.app import app

    try:
        app(prog_name="hivewise")
    except ModuleNotFoundError as error:
        if error.name not in LAB_LIBRARIES:
            raise
        print("error: a box's install has no lab or demo; use `pip install .`", file=sys.stderr)
        sys.exit(2)


def _ask() -> None:
    """Loading the other commands would take longer than the question does."""
    gc.disable()
    from hivewise.cli.plain import ask, plain_question

    gc.freeze()  # or the collection at exit would visit all that was imported
    if question := plain_question(sys.argv[2:]):
        ask(**question)
        if sys.stdout:
            sys.stdout.flush()
        os._exit(0)  # taking the interpreter apart would add a tenth
    _run_any()


def _start_node(path: str) -> None:
    """A node runs for months, perhaps on a phone, so it loads no more than it needs."""
    gc.disable()  # what is imported lives as long as the node, so no collection need visit it
    # Importing aiohttp parses every public root certificate, for a client that a node never uses.
    roots = os.environ.get("SSL_CERT_FILE")
    os.environ["SSL_CERT_FILE"] = os.devnull
    import_module("hivewise.node.http.server")
    del os.environ["SSL_CERT_FILE"]  # enrolment does use them
    if roots is not None:
        os.environ["SSL_CERT_FILE"] = roots
    from hivewise.cli.node import run_node

    gc.freeze()
    gc.enable()
    run_node(path)
