"""An index that is built without sorting, and read straight from a file.

It is a table of chains, in 32-bit words: the first link of each chain, then a link for each key.
A link has 1 + the place of the next key in its chain, and a byte that is drawn from its own key.
That byte spares a look-up from touching the pages that hold other keys.
"""

from array import array
from collections.abc import Callable, Iterator, Sequence
from itertools import count
from math import isqrt
from typing import Final

_TAGS: Final = 251


def index_of(keys: Sequence[int]) -> bytes:
    odd = count(max(len(keys) // 2, _TAGS + 1) | 1, 2)
    chains = next(n for n in odd if all(n % factor for factor in range(3, isqrt(n) + 1, 2)))
    words = array("I", bytes(4 * chains))
    for link, key in enumerate(keys, 1):
        chain = key % chains
        words.append(words[chain] << 8 | key % _TAGS)
        words[chain] = link
    return words.tobytes()


class HashIndex:
    def __init__(self, packed: memoryview, keys: int, key_at: Callable[[int], int]) -> None:
        self._words, self._key_at = packed.cast("I"), key_at
        self._chains = len(self._words) - keys

    def places(self, key: int) -> Iterator[int]:
        """Where that key stood among those that were indexed, from the last."""
        link, tag = self._words[key % self._chains], key % _TAGS
        while link:
            word = self._words[self._chains + link - 1]
            if word & 255 == tag and self._key_at(link - 1) == key:
                yield link - 1
            link = word >> 8
