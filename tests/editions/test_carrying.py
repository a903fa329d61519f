"""Notices and parts on simulated links, with no router, disk or clock."""

import datetime as dt
from itertools import pairwise
from random import Random

import msgspec
import pytest

from hivewise.lab.sim.story import Story
from hivewise.links.agenda import Agenda
from hivewise.model.calendar import Calendar
from hivewise.node.editions import parts
from hivewise.node.editions.choice import BOX, LISTED_RELAY, PHONE, RELAY, Held, Signed
from hivewise.node.editions.messages import PART_BYTES, Fetch, Notice, Part
from hivewise.node.editions.notices import Notices
from hivewise.pki.edition import Edition, MapName
from tests.links.pair import Talker

TODAY = dt.date(2027, 1, 4)
PLAIN, HOLIDAY, LATER = (
    Calendar.of(holidays=days) for days in ([], [TODAY], [TODAY.replace(day=5)])
)
BODY = Random(1).randbytes(40 * PART_BYTES)
MAP = MapName("a", "a", b"a", len(BODY))


def signed(number, calendar):
    edition = Edition(number, MAP, calendar)
    return Signed(edition, b"signed" + msgspec.msgpack.encode(edition))


def verify(header):
    is_signed = header.startswith(b"signed")
    return msgspec.msgpack.decode(header[6:], type=Edition) if is_signed else None


class Carrier(Talker):
    """It adopts at once whatever it chooses, and takes every neighbour for a holder of `BODY`."""

    def __init__(self, host):
        super().__init__(host)
        self.agenda, self.got, self.sent_at = host.agenda, b"", []
        own = Held(MAP, PLAIN, first_hand=True)
        self.notices = Notices(own, own, verify, lambda: TODAY)
        self.fetcher = parts.Fetcher(lambda _: list(self.endpoint.links.values()))
        self.sender = parts.Sender(self.read)
        for part in (self.notices, self.fetcher, self.sender):
            part.restart(host.agenda)
        self.notices.on_change = lambda: host.agenda.at(host.agenda.now, self.adopt)
        self.notices.handlers = {
            Notice: self.notices.on_notice, Fetch: self.sender.on_fetch, Part: self.fetcher.on_part,
        }  # fmt: skip
        self.endpoint.share_with(self.notices)

    def adopt(self):
        self.fetcher.resume()
        if self.notices.chosen != self.notices.held:
            self.notices.hold(self.notices.own, self.notices.chosen)

    def read(self, fetch, done):
        self.sent_at.append(self.agenda.now)
        data = BODY[fetch.offset :][:PART_BYTES]
        self.agenda.at(self.agenda.now, lambda: done(Part("a", "", len(BODY), fetch.offset, data)))

    def fetch(self, part=None):
        self.got += part.data if part else b""
        if len(self.got) < len(BODY):
            self.fetcher.fetch(Fetch("a", offset=len(self.got)), self.fetch)


class Network(Story):
    def __init__(self):
        super().__init__(Carrier, seed=1)

    def node(self, name, standing, calendar=PLAIN, since=0):
        if standing == BOX:
            self.fog(name)
        else:
            self.phone(name).role = "relay" if standing > PHONE else "phone"
        self.give(name, standing, calendar, since)

    def give(self, name, standing, calendar, since=0, edition=None):
        own = Held(MAP, calendar, Signed(), standing, since, True).under(edition or Signed())
        self.do(name, lambda node: node.notices.hold(own, node.notices.held))

    def do(self, name, action):
        self.network.call(self.devices[name], action)

    def link(self, *pairs):
        for pair in pairs:
            name, other = pair.split()
            address = self.devices[other].address
            self.do(name, lambda node, address=address: node.endpoint.dial(address))
        self.run(4)

    def unlink(self, *pairs):
        for pair in pairs:
            for name, other in (pair.split(), pair.split()[::-1]):
                self.do(name, lambda node, o=other: node.endpoint.drop(node.endpoint.links[o]))
        self.run(4)

    def calendars(self, *names):
        return {self.devices[name].router.notices.held.calendar for name in names}


@pytest.fixture
def net():
    net = Network()
    net.node("box", BOX, HOLIDAY, since=100)
    for name in ("ann", "bob", "cat"):
        net.node(name, RELAY, since=999)
    net.node("phone", PHONE, since=999)
    return net


def test_the_higher_number_wins_from_wherever_it_starts(net):
    net.give("box", BOX, PLAIN, edition=signed(5, HOLIDAY))
    net.give("phone", PHONE, PLAIN, edition=signed(9, LATER))
    net.link("ann box", "bob ann", "cat bob")
    assert net.calendars("ann", "bob", "cat") == {HOLIDAY}
    net.link("phone cat")
    assert net.calendars("box", "ann", "bob", "cat", "phone") == {LATER}


def test_an_edition_with_no_signature_is_named_and_labels_nothing(net):
    net.give("ann", RELAY, PLAIN, edition=Signed(Edition(9, MAP, LATER), b"unsigned"))
    net.link("ann box")
    notices = net.devices["box"].router.notices
    assert (notices.held.calendar, notices.strangers(), notices.doubted) == (
        HOLIDAY,
        ["ann"],
        set(),
    )


def test_an_edition_whose_authority_is_replaced_is_taken_again_as_the_new_one_signed_it(net):
    again = signed(9, LATER)
    net.give("box", BOX, PLAIN, edition=again)
    net.give("ann", RELAY, PLAIN, edition=Signed(again.edition, b"by the old one", lapsed=True))
    net.link("phone ann")
    assert net.calendars("phone") == {PLAIN}
    net.link("ann box")
    assert net.calendars("phone") == {LATER}


def test_a_phone_s_word_for_the_boxes_calendar_counts_for_nothing(net):
    net.link("phone box", "phone ann")
    assert (net.calendars("phone"), net.calendars("ann")) == ({HOLIDAY}, {PLAIN})


def test_volunteers_keep_the_last_word_of_a_dead_box_and_pass_it_on(net):
    net.link("ann box")
    net.unlink("ann box")
    net.link("bob ann", "phone bob")
    assert net.calendars("ann", "bob", "phone") == {HOLIDAY}


def test_a_retired_box_s_word_lapses_at_relays_and_then_at_their_phones(net):
    net.link("ann box", "bob ann", "phone ann")
    net.unlink("ann box")
    for name in ("ann", "bob"):
        net.devices[name].router.notices.has_boxes = False
        net.give(name, RELAY, LATER, since=1)
    net.run(4)
    assert net.calendars("ann", "bob", "phone") == {LATER}


def test_the_later_word_wins_however_many_missed_it_and_however_it_came(net):
    net.link("ann box", "bob ann", "cat box", "phone cat")
    net.unlink("cat box")
    net.give("box", BOX, LATER, since=101)
    net.run(4)
    net.unlink("ann box", "bob ann")
    net.link("cat bob")
    assert net.calendars("bob", "cat", "phone") == {LATER}


def test_a_volunteer_that_wakes_with_a_dead_link_to_a_box_spreads_no_older_word(net):
    net.node("other", BOX, LATER, since=101)
    net.link("ann box", "bob other")
    net.unlink("bob other")
    net.link("ann bob", "phone ann", "phone bob")
    assert net.calendars("bob", "phone") == {LATER}
    net.unlink("ann box")
    assert net.calendars("ann") == {LATER}


def test_a_box_that_is_heard_outweighs_a_report_from_one_whose_clock_was_ahead(net):
    net.link("phone box")
    net.unlink("phone box")
    net.node("other", BOX, LATER, since=1)
    net.link("phone other")
    assert net.calendars("phone") == {LATER}


def test_a_phone_between_two_boxes_stays_with_one_and_doubts_their_dates(net):
    net.node("other", BOX, LATER, since=101)
    net.link("phone box", "ann box")
    net.link("phone other", "box other", "bob ann")
    assert net.calendars("phone", "box") == {HOLIDAY} and net.calendars("other") == {LATER}
    both = {TODAY.toordinal(), TODAY.toordinal() + 1}
    notices = {name: device.router.notices for name, device in net.devices.items()}
    assert {name: one.doubted for name, one in notices.items() if one.doubted} == {"phone": both}
    rivals = {name: [link.name for link, _ in one.rivals()] for name, one in notices.items()}
    assert {name: its for name, its in rivals.items() if its} == {
        "box": ["other"],
        "other": ["box"],
    }
    net.unlink("phone other", "box other")
    assert not any(one.doubted or list(one.rivals()) for one in notices.values())


def test_relays_that_have_stopped_relaying_have_no_say_and_keep_what_they_learn(net):
    net.give("ann", LISTED_RELAY, HOLIDAY, since=1000)
    for name in ("bob", "cat"):
        net.give(name, PHONE, PLAIN, since=999)
    net.link("bob ann")
    assert net.calendars("ann", "bob") == {HOLIDAY}
    net.unlink("bob ann")
    net.give("bob", LISTED_RELAY, PLAIN, since=999)
    net.link("phone bob")
    assert net.calendars("bob", "phone") == {HOLIDAY}


def test_nothing_is_due_at_rest(net):
    net.link("phone box")
    net.run(60)
    assert net.devices["phone"].router.agenda.due() == float("inf")


def test_a_fetch_goes_on_where_it_stopped_with_another_neighbour(net):
    phone = net.devices["phone"].router
    net.link("phone box")
    net.do("phone", Carrier.fetch)
    net.run(1)
    net.unlink("phone box")
    net.run(3600)
    assert 0 < (before := len(phone.got)) < len(BODY)
    net.link("phone ann")
    net.run(30)
    assert phone.got == BODY
    assert len(net.devices["ann"].router.sent_at) * PART_BYTES == len(BODY) - before


def test_a_box_paces_its_parts_and_sends_none_while_it_is_behind(net):
    names = [f"phone{n}" for n in range(40)]
    for name in names:
        net.node(name, PHONE)
        net.do(name, Carrier.fetch)
    net.link(*(f"{name} box" for name in names))
    net.run(30)
    assert {net.devices[name].router.got for name in names} == {BODY}
    sent_at = net.devices["box"].router.sent_at
    assert min(b - a for a, b in pairwise(sent_at)) > 0.99 * parts.PART_EVERY_S

    agenda, asked = Agenda(0.0), []
    sender = parts.Sender(lambda fetch, _: asked.append(fetch))
    sender.restart(agenda)
    agenda.lag_s = 0.05
    sender.on_fetch(object(), Fetch("a"))
    agenda.run(1.0)
    assert not asked
    agenda.lag_s = 0.0
    agenda.run(2.0)
    assert asked


@pytest.mark.parametrize("count", [250, 2000])
def test_a_notice_from_every_neighbour_costs_a_few_passes_over_them(count):
    class Link:
        session = type("Session", (), {"role": "fog"})
        send = staticmethod(lambda notice: None)

    old, new = (Held(MAP, PLAIN).under(signed(n, days)) for n, days in enumerate([PLAIN, LATER], 1))
    notices, agenda, passes = Notices(old, old, verify, lambda: TODAY), Agenda(0.0), []
    notices.restart(agenda)
    notices.on_change = lambda: passes.append(agenda.now)
    header = msgspec.msgpack.encode((new.signed.header, None, None))
    for held in [old] * count + [new]:
        notices.linked(link := Link())
        word = held.name, held.calendar.digest, *held.rank, False
        notices.on_notice(link, Notice(*word, header=header * (held is new)))
    agenda.run(1.0)
    assert notices.chosen == new and len(passes) < 40
