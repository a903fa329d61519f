"""Hubs that are phones have slow links and little time, so their work must not multiply."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.links.agenda import BEHIND_S, Agenda
from hivewise.routing.hub.messages import Post, Store
from hivewise.routing.interface import Shelf
from hivewise.routing.pacing import REFRESH_S
from hivewise.routing.peer import Peer
from hivewise.routing.pressure import STRAINED, Load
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


@pytest.mark.long
def test_a_phone_neither_saves_nor_deposits_again_at_each_change_of_its_hubs():
    """The listed phones are the weakest, so the others relieve them one by one."""
    saves = []

    def router(host):
        remember = host.remember
        host.remember = lambda memory: saves.append(remember(memory))
        return Peer(host)

    story = Story(router)
    said = listen(story)
    for n in range(80):
        knows = {story.context((3 * n + 37 * step) % 256): 0.5 for step in range(4)}
        story.phone(f"p{n}", knows, capacity=100 + n * n // 4, start=False)
    for name in story.devices:
        story.start(name)
    story.settle(120)
    assert 80 < len(saves) < 80 * 10
    sent = sends(said)
    assert sent.total() < 0 * len(sent)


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
