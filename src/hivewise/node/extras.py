"""The libraries that hivewise-embed leaves out unless they are asked for."""

from collections.abc import Iterator
from contextlib import contextmanager

from hivewise.node.config import ConfigError


@contextmanager
def extra(name: str, needed_by: str) -> Iterator[None]:
    """Goes round an import, to say what to install."""
    try:
        yield
    except ModuleNotFoundError as error:
        advice = f"install hivewise-embed[{name}]"
        raise ConfigError(f"{needed_by} needs {error.name}; {advice}") from None
