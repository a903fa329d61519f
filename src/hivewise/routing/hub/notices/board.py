"""The parts of this package, put together for a hub."""

from collections.abc import Iterator
from functools import partial

from hivewise.routing import saved
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import NoticeLetter, Offer, Orders, PullOrders
from hivewise.routing.hub.notices import upgrade
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.hub.notices.giving import Noticing
from hivewise.routing.hub.notices.serving import Notices
from hivewise.routing.hub.notices.spreading import Spreading
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.interface import NOTICE_ROWS, Host
from hivewise.routing.rule import Hearing


class Shelved:
    """The rows that have notices. Make it before the tables, which must not see them."""

    def __init__(self, shelved: dict[bytes, bytes]) -> None:
        self.rows = {key: shelved.pop(key) for key in list(shelved) if key[:1] == NOTICE_ROWS}
        self.former = upgrade.take_rows(shelved)
        self.header = saved.read(shelved.get(saved.HEADER, b""), saved.Header)


class Board:
    def __init__(
        self, host: Host, members: Membership, keepers: Keepers, hearing: Hearing, tables: Tables,
        ways: Ways, shelved: Shelved,
    ) -> None:  # fmt: skip
        self.book = book = Book(host.shelf)
        self.spreading = Spreading(host, members, hearing, tables, ways, book)
        self.notices = Notices(host, tables, book, self.spreading)
        self.noticing = Noticing(
            host, members, keepers, hearing, tables, ways, book, self.spreading
        )
        if shelved.rows or shelved.former:
            tables.filing.slices.start(self._reading(host, shelved))
        else:
            book.is_read = True

    def _reading(self, host: Host, shelved: Shelved) -> Iterator[int]:
        former, header = shelved.former, shelved.header
        orders = () if header is None else upgrade.orders_in(former, header, host)
        yield from self.book.reading(shelved.rows, orders)
        if former:
            delete = partial(host.shelf.write, dict.fromkeys(former), lambda: None)
            self.book.once_saved("former", delete)

    def tick(self) -> None:
        self.spreading.tick()
        self.notices.tick()
        self.noticing.tick()

    def on_letter(self, origin: int, letter: NoticeLetter) -> None:
        if isinstance(letter, PullOrders):
            self.spreading.on_pull(origin, letter)
        elif isinstance(letter, Orders):
            self.spreading.on_orders(origin, letter)
        elif isinstance(letter, Offer):
            self.spreading.on_offer(origin, letter)
        else:
            self.noticing.on_filed(origin, letter)
