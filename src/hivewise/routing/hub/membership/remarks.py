"""What a hub's other parts have its heartbeats say."""

from zlib import crc32


def zone_marks(zone: int) -> int:
    """A Bloom filter of 512 bits. A commute's 20 bring 0.1% of the others in with them."""
    luck = crc32(b"%d" % zone)
    return 1 << luck % 512 | 1 << (luck >> 9) % 512 | 1 << (luck >> 18) % 512


class Remarks:
    def __init__(self) -> None:
        self.passed_over = 0
        """The keepers that it is giving receipts without."""
        self.lacks_past = True
        """Whether it has had no whole table since it lost its disk."""
        self.forgetful = False
        """Whether it also has had no quorum since then, but one that needed such boxes."""
        self.revision = 0
        """Of its map."""
