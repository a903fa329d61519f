"""The protocol's page gives each frozen message's tag, and its fields in their order."""

import re
from pathlib import Path

from tests.deposits.samples import KINDS
from tests.routing.garble import fields_within

PAGE = (Path(__file__).parents[2] / "docs" / "protocol.md").read_text(encoding="utf-8")


def documented():
    """From each row such as "| `Ask` (4) | `nonce`, `segment` | ...": the tag and the fields."""
    for name, tag, fields in re.findall(r"^\| `(\w+)`(?: \((\d+)\))? \|([^|]*)\|", PAGE, re.M):
        yield name, (int(tag) if tag else None, re.findall(r"`(\w+)`", fields))


def sent():
    actual = {kind.__name__: (kind.__struct_config__.tag, []) for kind in KINDS}
    for name, field in fields_within(*KINDS):
        _, fields = actual.setdefault(name, (None, []))
        if field.name not in fields:
            fields.append(field.name)
    return actual


def test_the_page_has_every_frozen_message_and_part_as_it_is_sent():
    assert dict(documented()) == sent()
