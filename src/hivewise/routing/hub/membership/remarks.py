"""What a hub's other parts have its heartbeats say."""


class Remarks:
    def __init__(self) -> None:
        self.passed_over = 0
        """The keepers that it is giving receipts without."""
        self.first_list = 0
        """The earliest list under which the network may have had a record."""
        self.forgetful = False
        """Whether it has had no quorum since it lost its disk."""
        self.revision = 0
        """Of its map."""
