"""What the DHT's phones and gateways share: their messages, their links and the list of boxes."""

from abc import abstractmethod
from collections.abc import Callable
from typing import Final

from bench.rivals.depositor import Depositor
from bench.rivals.deposits import Deposit, in_batches
from bench.rivals.relay import Message, dial_a_seed
from hivewise.links.endpoint import Endpoint
from hivewise.links.link import Link
from hivewise.links.wire import Address
from hivewise.routing.interface import Answer, Host, Reason

ROUND_S: Final = 0.25


class Reply(Message, tag=2):
    id: int
    answer: Answer | None
    reason: Reason | None


class Deposits(Message, tag=3):
    deposits: list[Deposit]


class Boxes(Message, tag=4):
    """The fog boxes that the sender knows, itself included if it is one."""

    boxes: dict[str, Address]


class Datagram(Message, tag=5):
    """One of the DHT's own, carried on a link so that it meets the same delay and cuts."""

    data: bytes


def send_deposits(link: Link, deposits: list[Deposit]) -> None:
    for batch in in_batches(deposits):
        link.send(Deposits(batch))


class Member(Depositor):
    """It uses Hivewise's links, so it too is encrypted, and packs a turn's messages together."""

    def __init__(self, host: Host, handlers: dict[type, Callable[..., None]]) -> None:
        super().__init__(host)
        self.boxes: dict[str, Address] = {}
        self.endpoint: Endpoint[Link] = Endpoint(self.name, host.agenda, host.wire, self, Link)
        self.endpoint.handle({Boxes: self.on_boxes, **handlers})
        self.links = self.endpoint.links

    @abstractmethod
    def linked(self, link: Link) -> None: ...

    @abstractmethod
    def unlinked(self, link: Link) -> None: ...

    def suspected(self, link: Link) -> None:
        pass

    def recovered(self, link: Link) -> None:
        pass

    def on_boxes(self, link: Link, message: Boxes) -> None:
        self.boxes.update(message.boxes)

    def dial_a_seed(self) -> None:
        dial_a_seed(self.host, self.endpoint)

    def drained(self) -> bool:
        return all(link.drained for link in self.links.values())

    def cork(self) -> None:
        self.endpoint.cork()

    def uncork(self) -> None:
        self.endpoint.uncork()
