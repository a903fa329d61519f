"""What a node has whether it is a phone or a hub."""

from hivewise.routing.asker.questions import Expert
from hivewise.routing.depositor.hearsay import Retelling
from hivewise.routing.depositor.records import Depositing
from hivewise.routing.interface import Host
from hivewise.routing.rpc.admission import Visits
from hivewise.routing.rpc.calls import Calls
from hivewise.routing.rpc.neighbours import Links


class Parts:
    def __init__(self, host: Host, shelved: dict[bytes, bytes], protocol: int) -> None:
        self.host, self.protocol = host, protocol
        self.links = Links(host)
        self.calls, self.visits = Calls(host), Visits(host)
        self.expert = Expert(host)
        self.depositing = Depositing(host, self.expert, self.links, shelved)
        self.retelling = Retelling(host.agenda)
        self.double_checks = False
        """Whether each ready reply is made anew too, and compared. The simulator turns it on. It
        would cost a real hub all that journal/ready-replies.md gains."""
