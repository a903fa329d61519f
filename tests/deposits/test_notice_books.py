"""Books agree whatever the order, and a box is sent only what it lacks."""

import random

import pytest

from hivewise.model.notices import RoadNotice
from hivewise.routing.hub.messages import Filed, NoticeLetter, Offer, Order, Orders, Post
from hivewise.routing.hub.notices import giving
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.interface import Shelf
from hivewise.routing.params import GRACE_S
from tests.deposits.test_notices import CLEAR, CLOSED, give, gives, told
from tests.deposits.town import Town

TERMS = RoadNotice(0, CLOSED, 15, 1, "f0")


class Rows(Shelf):
    def __init__(self):
        self.rows = {}

    def write(self, changes, saved):
        self.rows = {key: row for key, row in (self.rows | changes).items() if row is not None}
        saved()


def order(number, roads, terms=TERMS, register="r"):
    return Order(number, terms, register, dict.fromkeys(roads, (0, 0, 0.0, 0.0)), 1e11, 1e11, 0, 0)


@pytest.mark.parametrize("seed", range(20))
def test_the_highest_number_wins_in_any_order_and_on_the_disk(seed):
    draw = random.Random(seed)
    orders = [order(n, draw.sample(range(30), 5), draw.choice([TERMS, None])) for n in range(1, 20)]
    digests = set()
    for _ in range(3):
        book = Book(shelf := Rows())
        for one in draw.sample(orders * 2, 2 * len(orders)):
            book.merge(one)
            book.save()
        for road in range(30):
            highest = max([one.number for one in orders if road in one.roads], default=0)
            assert book.number_of("r", road) == highest
        again = Book(None)  # reading writes nothing
        list(again.reading(dict(shelf.rows), ()))
        digests |= {book.digest, again.digest}
    assert len(digests) == 1


def board(town, box):
    return town.devices[box].router.role.board


def letters_of(town):
    sent = []

    def note(by, to, message):
        if isinstance(message, Post) and isinstance(message.body, NoticeLetter):
            sent.append((to, message.body))

    town.on_sent = note
    return sent


def roads_in(sent):
    pages = [letter for _, letter in sent if isinstance(letter, Orders)]
    return sum(len(one.roads) for page in pages for _, _, some in page.buckets for one in some)


def test_a_network_with_no_notices_says_nothing_of_them():
    town = Town()
    sent = letters_of(town)
    town.wipe("f0")
    town.run(GRACE_S)
    assert not sent and not board(town, "f1").spreading.digest


@pytest.mark.long
def test_with_50_000_a_box_is_sent_little_more_than_it_lacks():
    town, book = Town(), None

    def fill(router):
        for number in range(1, 5001):
            book.merge(order(number, range(10 * number, 10 * number + 10)))
        book.save()

    book = board(town, "f0").book
    town.network.call(town.devices["f0"], fill)
    town.run(2 * GRACE_S)
    assert {board(town, box).book.road_count for box in town.all_boxes} == {50_000}

    sent = letters_of(town)
    town.start("f1")
    town.run(GRACE_S)
    assert not sent and board(town, "f1").notices.is_sure()

    town.kill("f1")
    gives(town, "f0")
    sent.clear()
    town.start("f1")
    town.run(GRACE_S)
    assert 0 < roads_in(sent) < 500 and told(town, ["f1"]) == {CLOSED}

    sent.clear()
    town.wipe("f1")
    town.run(2 * GRACE_S)
    assert 50_001 <= roads_in(sent) < 55_000 and board(town, "f1").notices.is_sure()


@pytest.mark.source
def test_past_the_limit_only_roads_that_have_one_can_be_named(monkeypatch):
    monkeypatch.setattr(giving, "MOST_ROADS", 3)
    town = Town(3)
    gives(town, "f0", roads=[1, 2])
    noticing = board(town, "f1").noticing
    assert noticing.has_room_for([2, 3]) and not noticing.has_room_for([3, 4])
    give(town, "f1", roads=[3])
    assert noticing.has_room_for([1, 2]) and not noticing.has_room_for([4])


@pytest.mark.long
def test_a_keeper_that_takes_none_in_labels_and_holds_up_no_receipt_for_long():
    town = Town()
    deaf = town.keepers()[0]

    def garble(by, to, message):
        is_its = isinstance(message, Post) and isinstance(message.body, Offer | Orders)
        if is_its and to == deaf:
            message.body = Filed(0, False, 0)

    town.on_sent = garble
    waiting = give(town, town.others()[0])
    town.run_until(lambda: not waiting, 15)
    for wait_s in 1, 140:
        town.run(wait_s)
        assert town.says(deaf)[1] == "catching_up" and not board(town, deaf).notices.is_sure()
    town.on_sent = None
    town.run(GRACE_S)
    assert told(town, [deaf]) - {CLEAR} == {CLOSED} and town.says(deaf)[1] == "notice"


def test_a_box_that_returns_lists_nothing_stale_as_sure():
    town = Town(4)
    gives(town, "f0")
    town.pause("f3")
    town.run(GRACE_S)
    gives(town, "f0", CLEAR)
    town.resume("f3")
    sure = []
    for _ in range(100):
        notices = [board(town, box).notices for box in town.all_boxes]
        assert not any(any(one.listing()) for one in notices if one.is_sure())
        sure.append(sum(one.is_sure() for one in notices))
        town.run(0.05)
    assert (sure[0], sure[-1]) == (3, 4)
