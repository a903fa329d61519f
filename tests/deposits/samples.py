"""One of each frozen message, with every field set to a value that depends on its name.

`python -m tests.deposits.samples RELEASE` adds their bytes to wire.json, for that release.
"""

import json
import sys
from pathlib import Path
from zlib import crc32

from msgspec import inspect, msgpack

from hivewise.node.editions.messages import Fetch, Notice, Part
from hivewise.node.fleet.messages import Release
from hivewise.routing.copies.messages import OF_COPIES
from hivewise.routing.greetings import GREETINGS, Roster
from hivewise.routing.hub.messages import Speaks
from hivewise.routing.messages import FROZEN

KINDS = [*GREETINGS, Roster, *FROZEN, *OF_COPIES, Speaks, Notice, Fetch, Part, Release]
BYTES = Path(__file__).with_name("wire.json")


def sample(kind):
    return _value(inspect.type_info(kind), "")


def _value(kind, name):
    number = crc32(name.encode())
    match kind:
        case inspect.StructType():
            return kind.cls(*[_value(field.type, field.name) for field in kind.fields])
        case inspect.UnionType():
            return _value(kind.types[0], name)
        case inspect.TupleType():
            return tuple(_value(one, f"{name}{n}") for n, one in enumerate(kind.item_types))
        case inspect.CollectionType():
            make = {inspect.ListType: list, inspect.FrozenSetType: frozenset}.get(type(kind), tuple)
            return make([_value(kind.item_type, name)])
        case inspect.StrType() if kind.pattern:
            return "10.0.0.1" if r"\." in kind.pattern else f"{number:x}"
    return {
        inspect.IntType: 1 + number % 250,
        inspect.FloatType: number % 1000 / 8,
        inspect.BoolType: bool(number & 1),
        inspect.DictType: {},
        inspect.StrType: name,
        inspect.BytesType: name.encode(),
    }[type(kind)]


if __name__ == "__main__":
    releases = json.loads(BYTES.read_text())
    releases[sys.argv[1]] = {kind.__name__: msgpack.encode(sample(kind)).hex() for kind in KINDS}
    BYTES.write_text(json.dumps(releases, indent=2) + "\n")
