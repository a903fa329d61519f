"""Random messages that decode, made from the message types themselves so that none is left out."""

from functools import cache
from math import inf, nan

import msgspec
from msgspec import inspect

from hivewise.routing import greetings
from hivewise.routing.copies.messages import OF_COPIES
from hivewise.routing.hub.messages import ON_LINKS, Post
from hivewise.routing.messages import FROZEN
from hivewise.routing.ring import FIRST_LISTED

KINDS = [*greetings.GREETINGS, *FROZEN, *OF_COPIES, greetings.Heartbeat, *ON_LINKS]
type_info = cache(inspect.type_info)


def fields_within(*kinds):
    """Each field of these types, at any depth, with the name of the struct that has it."""
    for kind in (type_info(kind) if isinstance(kind, type) else kind for kind in kinds):
        for field in getattr(kind, "fields", ()):
            yield kind.cls.__name__, field
            yield from fields_within(field.type)
        yield from fields_within(*getattr(kind, "types", ()), *getattr(kind, "item_types", ()))
        for part in "item_type", "key_type", "value_type":
            if hasattr(kind, part):
                yield from fields_within(getattr(kind, part))


def decodes(message):
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))
    except msgspec.ValidationError:
        return False
    return True


class Garbler:
    """Favours values that mean something in the story, and the ends of each range."""

    def __init__(self, story):
        self._story, self._random = story, story.random
        self.ids = [0]

    def message(self, to=None):
        """What hubs post is mostly addressed to the seat `to`."""
        message = self.make(self._random.choice([*KINDS, Post, Post, Post]))
        if to is not None and isinstance(message, Post) and self._random.random() < 0.8:
            message.to = to
        return message

    def make(self, kind):
        return self._value(type_info(kind))

    def altered(self, message):
        """The same with one field, at any depth, made up."""
        fields = type_info(type(message)).fields
        if not fields:
            return message
        field = self._random.choice(fields)
        old = getattr(message, field.name)
        if old and isinstance(old, list) and isinstance(old[0], msgspec.Struct):
            return msgspec.structs.replace(message, **{field.name: list(map(self.altered, old))})
        deeper = isinstance(old, msgspec.Struct) and self._random.random() < 0.8
        new = self.altered(old) if deeper else self._value(field.type, field.name)
        return msgspec.structs.replace(message, **{field.name: new})

    def _value(self, kind, name=""):
        random, choice = self._random, self._random.choice
        match kind:
            case inspect.StructType():
                return kind.cls(*[self._value(field.type, field.name) for field in kind.fields])
            case inspect.UnionType():
                return self._value(choice(kind.types), name)
            case inspect.TupleType():
                return tuple(self._value(item) for item in kind.item_types)
            case inspect.ListType() | inspect.VarTupleType():
                length = min(choice([0, 1, 1, 2, 3, 13]), kind.max_length or 13)
                return [self._value(kind.item_type, name) for _ in range(length)]
            case inspect.DictType():
                return {
                    self._value(kind.key_type): self._value(kind.value_type)
                    for _ in range(choice([0, 3]))
                }
            case inspect.LiteralType():
                return choice(kind.values)
            case inspect.IntType():
                is_id = name in ("id", "nonce", "number") and random.random() < 0.8
                known = self.ids[-8:] if is_id else [self._integer(kind)]
                return choice([value for value in known if value <= (kind.le or value)] or [0])
            case inspect.FloatType():
                return choice([0.5, 0.9, 1.0, 30.0] * 8 + [0.0, -1.0, 1e-9, 1e308, inf, nan])
            case inspect.StrType() if kind.pattern:
                return choice([device.address[0] for device in self._story.devices.values()])
            case inspect.StrType():
                return choice([*self._story.devices, "", "nobody", "é" * 60])
            case inspect.BytesType():
                if name == "items":  # only the authority can sign one, which is not simulated
                    return b""
                if name == "roster" and random.random() < 0.8:
                    return greetings.encode(self.make(greetings.Roster))
                if name == "signed_list" and random.random() < 0.5:
                    return self._story.network.authority.current.signed
                return self._bytes()[: kind.max_length]
            case inspect.BoolType():
                return random.random() < 0.5
            case inspect.NoneType():
                return None
        raise NotImplementedError(kind)

    def _bytes(self):
        """Nothing, noise, an alias key or seats."""
        random, choice = self._random, self._random.choice
        key = choice(list(self._story.devices.values())).alias_key
        seats = choice(
            [b"\xff" * (greetings.SEATS // 8), greetings.pack_seats(random.getrandbits(40))]
        )
        return choice([b"", random.randbytes(13), key, seats])

    def _integer(self, kind):
        random, story = self._random, self._story
        low = -(2**63) if kind.ge is None else kind.ge
        high = kind.le or (kind.lt - 1 if kind.lt else 2**64 - 1)
        meaningful = [
            *random.choices(story.network.city.zones, k=6),
            *(37 * random.randrange(7) for _ in range(4)),
            32,
            random.randrange(FIRST_LISTED),
            FIRST_LISTED + random.randrange(8),
            story.devices["f0"].address[1],
        ]
        others = [low, low + 1, high, random.randint(low, high)]
        return random.choice([value for value in meaningful if low <= value <= high] + others)
