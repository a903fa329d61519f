"""What devices and the directory say to each other, and on which subjects."""

from typing import Final
from zlib import crc32

import msgspec

from bench.rivals.offers import Confidences
from hivewise.routing.interface import Answer, Kind, Reason


class Message(msgspec.Struct, array_like=True, gc=False):
    id: int


class Upward(Message):
    """From a device. Its kind lets the directory add the delay of its link."""

    name: str
    kind: Kind


class Offers(Upward, tag=1):
    offers: Confidences


class Question(Upward, tag=2):
    segment: int
    slot: int
    hop_limit: int
    own: Answer | None
    """The asker's own answer, since a query may not come back to it."""


class Opinion(Upward, tag=3):
    answer: Answer | None
    busy: bool


class Consult(Message, tag=4):
    segment: int
    slot: int


class Reply(Message, tag=5):
    answer: Answer | None
    reason: Reason | None
    age_ms: int
    reached: list[str]


encode: Final = msgspec.msgpack.Encoder().encode
decode_upward: Final = msgspec.msgpack.Decoder(Offers | Question | Opinion).decode
decode_downward: Final = msgspec.msgpack.Decoder(Consult | Reply).decode


def shard_of(segment: int, shards: int) -> int:
    return crc32(segment.to_bytes(8, signed=True)) % shards


def shard_subject(shard: int) -> str:
    return f"directory.{shard}"


def inbox(name: str) -> str:
    """In hexadecimal, since a name may hold dots and wildcards."""
    return f"device.{name.encode().hex()}"
