"""What devices and the directory say to each other, and on which subjects."""

from typing import Final
from zlib import crc32

import msgspec

from bench.rivals.depositor import Question
from bench.rivals.deposits import Deposit
from hivewise.routing.interface import Answer, Kind


class Upward(msgspec.Struct, array_like=True, gc=False):
    """From a device. Its kind lets the directory add the delay of its link."""

    kind: Kind


class Deposits(Upward, tag=1):
    deposits: list[Deposit]


class Questions(Upward, tag=2):
    questions: list[Question]


encode: Final = msgspec.msgpack.Encoder().encode
decode_upward: Final = msgspec.msgpack.Decoder(Deposits | Questions).decode
decode_replies: Final = msgspec.msgpack.Decoder(list[tuple[int, Answer | None]]).decode


def shard_of(segment: int, shards: int) -> int:
    return crc32(segment.to_bytes(8, signed=True)) % shards


def shard_subject(shard: int) -> str:
    return f"directory.{shard}"


def inbox(name: str) -> str:
    """In hexadecimal, since a name may hold dots and wildcards."""
    return f"device.{name.encode().hex()}"
