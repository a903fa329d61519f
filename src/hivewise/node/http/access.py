"""How a caller is turned away."""

from hivewise.api.errors import NotAllowed


class BadToken(NotAllowed):
    pass


class TooOften(NotAllowed):
    def __init__(self, rate: float, wait_s: float) -> None:
        super().__init__(f"this token allows {rate:g} calls a second")
        self.wait_s = wait_s
