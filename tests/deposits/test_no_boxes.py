"""Hubs that are phones have slow links and little time, so their work must not multiply."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.links.agenda import BEHIND_S, Agenda
from hivewise.routing.depositor.send_queue import REFRESH_S
from hivewise.routing.hub.messages import Post, Store
from hivewise.routing.interface import Shelf
from hivewise.routing.messages import Carry
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.rpc.pressure import STRAINED, Load
from tests.deposits.test_pacing import sends
from tests.sim.town import listen


def test_batches_leave_a_detour_once_their_own_link_works_again():
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(4))
    story.settle()
    said = listen(story)

    def detours(seconds):
        said.clear()
        for n in range(5 * seconds):
            for name in "f0", "f1":
                story.publish(name, {story.context(n): story.random.uniform(0.1, 0.9)})
            story.run(0.2)
        posts = [one for _, _, one in said if isinstance(one, Post)]
        return sum(isinstance(one.body, Store) and len(one.seats) > 1 for one in posts)

    mend = story.sever(["f0"], ["f1"])
    assert detours(2)
    mend()
    detours(3)
    assert not detours(3)


def test_a_hub_that_counts_no_processor_time_is_strained_while_its_input_waits():
    agenda = Agenda(0.0)
    load = Load(agenda, 200)
    for agenda.lag_s, percent in (0, 0), (5 * BEHIND_S, STRAINED), (0, 0):
        for _ in range(30):
            agenda.now += 0.1
            load.advance()
        assert load.percent == percent


def form_without_boxes(story):
    """The listed phones are the weakest, so the others relieve them one by one."""
    for n in range(80):
        knows = {story.context((3 * n + 37 * step) % 256): 0.5 for step in range(4)}
        story.phone(f"p{n}", knows, capacity=100 + n * n // 4, start=False)
    for name in story.devices:
        story.start(name)
    story.settle(120)


@pytest.mark.long
def test_a_phone_does_not_write_its_disk_for_each_view():
    saves = []

    def router(host):
        remember = host.remember
        host.remember = lambda memory: saves.append(remember(memory))
        return Peer(host)

    form_without_boxes(Story(router))
    assert 80 < len(saves) < 80 * 10


def only_phones():
    story = Story(Peer)
    for n in range(15):
        story.phone(f"p{n}", start=False)
    story.phone("ann", {story.context(n): 0.5 for n in range(0, 256, 8)}, relay=False, start=False)
    for name in story.devices:
        story.start(name)
    story.settle()
    story.run(GRACE_S)  # until `init`, its keepers asked for its records again
    return story, [home.link.name for home in story.devices["ann"].router.role.homes.usable()]


def test_a_phone_with_many_homes_sends_no_record_again_when_one_of_them_dies():
    story, homes = only_phones()
    said = listen(story)
    story.kill(homes[-1])
    story.run(20)
    assert homes[-1] not in story.status("ann").neighbours
    assert not [zone for by, zone in sends(said) if by == "ann"]
    assert {story.ask(homes[0], story.context(n)).node for n in range(0, 256, 8)} == {"ann"}


def test_a_phone_carries_no_notes_between_hubs_that_are_phones():
    story, homes = only_phones()
    said = listen(story)
    story.pause(homes[-1])
    story.publish("ann", {story.context(n): 0.9 for n in range(0, 256, 8)})
    story.run(GRACE_S)
    assert story.status("ann").shared_s is None
    assert not [one for _, _, one in said if isinstance(one, Carry)]


class Counted(Shelf):
    def __init__(self, shelf, writes):
        self.shelf, self.writes = shelf, writes

    def read(self):
        return self.shelf.read()

    def write(self, changes, saved):
        self.writes.append(len(changes))
        self.shelf.write(changes, saved)


@pytest.mark.source
def test_a_live_phone_writes_its_ledger_once_for_each_renewal():
    writes = []

    def router(host):
        if host.settings.kind == "phone":
            host.shelf = Counted(host.shelf, writes)
        return Peer(host)

    story = Story(router, deposit_s=0)
    story.boxes(f"f{n}" for n in range(4))
    story.phone("ann", {story.context(n): 0.5 for n in range(0, 256, 16)}, relay=False)
    story.settle()
    story.run(20)
    said = listen(story)
    writes.clear()
    story.run(REFRESH_S)
    assert 0 < sum(writes) == sends(said).total()
