"""What a link promises: a stream that arrives once and in order, and casts that share packets."""

from contextlib import suppress
from random import Random

import msgspec
import pytest

from hivewise.links import stream
from hivewise.links.stream import MAX_MESSAGE_BYTES
from hivewise.links.wire import MAX_PAYLOAD
from tests.links.pair import Note, Pair


class Unknown(msgspec.Struct, array_like=True, tag=2):
    pass


def cast_together(pair, messages):
    def cast(link):
        pair.ann.endpoint.cork()
        for message in messages:
            link.cast(message)
        pair.ann.endpoint.uncork()

    pair.use("ann", cast)


@pytest.mark.parametrize("seed", range(20))
def test_the_stream_arrives_once_and_in_order_over_a_bad_path(seed):
    pair, random = Pair(seed), Random(seed)
    pair.impair("ann", "bob", loss=0.15, duplication=0.2, reordering=0.3)
    sizes = 0, 10, MAX_PAYLOAD - 20, MAX_PAYLOAD, 9000
    sent = {"ann": [], "bob": []}
    for number in range(150):
        name, note = random.choice(list(sent)), Note(number, random.randbytes(random.choice(sizes)))
        sent[name].append(note)
        pair.stream(name, [note])
        pair.run(random.choice([0, 0, 0.01, 0.2]))
    pair.run(60)
    assert (pair.bob.heard, pair.ann.heard) == (sent["ann"], sent["bob"])
    assert pair.link("ann").drained and pair.link("bob").drained
    assert pair.ann.endpoint.malformed == pair.bob.endpoint.malformed == 0


def test_a_message_just_under_the_limit_arrives():
    pair, note = Pair(), Note(0, Random(1).randbytes(MAX_MESSAGE_BYTES - 20))
    pair.stream("ann", [note, Note(1)])
    pair.run(200)
    assert pair.bob.heard == [note, Note(1)]


def test_a_message_over_the_limit_ends_the_link_before_it_is_buffered():
    pair = Pair()
    pair.stream("ann", [Note(0, bytes(MAX_MESSAGE_BYTES))])
    pair.run(1)
    assert not pair.bob.heard and pair.bob.events[-1] == "unlinked"
    assert pair.bob.endpoint.malformed == 1


def test_a_backlog_over_the_limit_ends_the_link_at_once_and_leaves_no_gap(monkeypatch):
    monkeypatch.setattr(stream, "MAX_BACKLOG_BYTES", 20_000)
    pair, notes = Pair(), [Note(number, bytes(1000)) for number in range(30)]
    pair.stream("ann", notes)
    pair.run(0.001)
    assert pair.ann.events[-1] == "unlinked"
    pair.run(5)
    assert pair.bob.heard == notes[: len(pair.bob.heard)]


def test_closing_delivers_what_the_stream_still_holds():
    pair, notes = Pair(), [Note(number, bytes(500)) for number in range(5)]
    pair.stream("ann", notes)
    pair.use("ann", pair.ann.endpoint.close)
    pair.run(2)
    assert pair.bob.heard == notes and not pair.devices["ann"].wire.sessions


def test_a_handler_that_raises_does_not_put_the_stream_out_of_step():
    pair, notes = Pair(), [Note(number, bytes(700)) for number in range(6)]

    def fail_on_first(_, note):
        pair.bob.heard.append(note)
        if note.number == 0:
            raise ZeroDivisionError

    pair.bob.endpoint.handle({Note: fail_on_first})
    pair.stream("ann", notes)
    with suppress(ZeroDivisionError):
        pair.run(2)
    pair.run(2)
    assert pair.bob.heard == notes


def test_corked_casts_of_any_size_fit_their_packets():
    pair = Pair(links="none")
    notes = [Note(size, bytes(size)) for size in (*range(300), *range(1130, 1170), 5000)]
    cast_together(pair, notes)
    pair.run(2)
    assert sorted(pair.bob.heard, key=lambda note: note.number) == notes


def test_an_unknown_message_costs_no_other_in_its_packet_or_its_stream():
    pair = Pair()
    cast_together(pair, [Note(0), Unknown(), Note(1)])
    pair.run(1)
    pair.stream("ann", [Note(2), Unknown(), Note(3)])
    pair.run(1)
    assert [note.number for note in pair.bob.heard] == [0, 1, 2, 3]
    assert pair.bob.endpoint.malformed == 2


def test_a_later_release_may_append_fields():
    class Longer(Note, tag=1):
        added: str = "new"

    pair = Pair()
    pair.stream("ann", [Longer(7)])
    pair.run(1)
    assert pair.bob.heard == [Note(7)]


@pytest.mark.parametrize(("twice", "most_lost"), [(False, 1.0), (True, 0.07)])
def test_a_cast_sent_twice_survives_one_loss_and_is_delivered_once(twice, most_lost):
    """The count that tells copies apart goes round several times."""
    pair = Pair()
    pair.link("ann").twice = twice
    pair.impair("ann", loss=0.2, duplication=0.2, reordering=0.3)
    for number in range(2000):
        cast_together(pair, [Note(number)])
        pair.run(0.005)
    pair.run(1)
    numbers = [note.number for note in pair.bob.heard]
    assert len(set(numbers)) == len(numbers)
    assert most_lost / 7 < 1 - len(numbers) / 2000 < most_lost


@pytest.mark.parametrize("lost", [100, 128, 200, 255, 256, 300])
def test_casts_sent_twice_get_through_after_any_run_of_losses(lost):
    pair = Pair(links="none")
    pair.link("ann").twice = True

    def cast(numbers):
        for number in numbers:
            cast_together(pair, [Note(number)])
            pair.run(0.01)

    cast(range(300))
    mend = pair.cut(["ann"], ["bob"])
    cast(range(lost))
    mend()
    pair.bob.heard.clear()
    cast(range(300))
    assert [note.number for note in pair.bob.heard] == list(range(300))


def test_casts_sent_twice_still_fit_their_packets():
    pair = Pair(links="none")
    pair.link("ann").twice = True
    notes = [Note(size, bytes(size)) for size in (*range(100), *range(1130, 1170))]
    cast_together(pair, notes)
    pair.run(2)
    assert sorted(pair.bob.heard, key=lambda note: note.number) == notes


@pytest.mark.source
def test_doubled_casts_go_on_when_their_count_wraps():
    pair = Pair(links="none")
    pair.link("ann")._copies_sent = pair.link("bob")._newest_copy = 2**32 - 3
    for number in range(6):
        pair.use("ann", lambda link, note=Note(number): link.cast(note, twice=True))  # noqa: B008
        pair.run(0.1)
    assert [note.number for note in pair.bob.heard] == list(range(6))


def test_small_messages_that_were_lost_one_by_one_all_come_with_the_next_resend():
    pair, notes = Pair(), [Note(number) for number in range(8)]
    pair.impair("ann", loss=1.0)
    for note in notes:
        pair.stream("ann", [note])
        pair.run(0.2)
    pair.run(1)
    pair.impair("ann")
    pair.run_until(lambda: pair.bob.heard, within_s=3, step_s=0.001)
    assert pair.bob.heard == notes
