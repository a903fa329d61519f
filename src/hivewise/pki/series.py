"""An authority's record of the editions that it has signed."""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.edition import (
    EDITION_FILE,
    NO_EDITION,
    Edition,
    copy_with_header,
    edition_in,
    sign_edition,
    unpack_edition,
)
from hivewise.pki.ledger import Ledger


class Series:
    """It lasts for one transaction of the ledger."""

    def __init__(self, ledger: Ledger, folder: Path, key: ec.EllipticCurvePrivateKey) -> None:
        self._ledger, self._path, self._key = ledger, folder / EDITION_FILE, key
        # The file is written before the ledger commits, so after a crash it may be the newer.
        both = unpack_edition(ledger.edition) or NO_EDITION, edition_in(self._path)
        self.last = max(both, key=lambda edition: edition.number)

    @property
    def next_number(self) -> int:
        """From the clock where it can be, so that even a ledger that was rolled back moves on."""
        return max(self.last.number + 1, int(self._ledger.now))

    def sign(self, edition: Edition) -> bytes:
        """The caller writes the file."""
        self.last, self._ledger.edition = edition, sign_edition(self._key, edition)
        return self._ledger.edition

    def keep_up_with(self, other: "Series") -> None:
        """An authority and its successor publish one series, each under its own signature."""
        if other.last.number > self.last.number:
            signed = self.sign(other.last)
            if edition_in(other._path) == other.last:
                copy_with_header(other._path, self._path, signed)
