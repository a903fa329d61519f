"""A new phone's probe for a past of its own, as in `routing/depositor/outstanding.py`."""

from typing import NamedTuple

from spec.shipped import Rule

_BEGUN = 10
"""The number of the first set-up's probe. That of each later one is lower by `_LATER`."""
_LATER = 4


class Probes:
    """A phone is set up, sends records, and is set up again from one copy of its credentials. It
    stops at any moment, and may start on another map, where it would probe another zone. A table
    that is not whole may lack its past. It takes numbers more slowly than the clock lowers them.

    The claim: it never takes itself to have no past when one had a receipt. The steps are the
    model's own, and tests/deposits/test_probes.py has stories of the shipped code.
    """

    class State(NamedTuple):
        set_ups: int = 1
        past: int = 0
        """The highest number that an earlier set-up has had a receipt for, in the first zone."""
        receipted: int = 0
        number: int = 0
        """The last that this set-up took. It is saved before it is sent."""
        sent: int = 0
        zone: int = 0
        doing: str = "probes"

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, self.State()

    def after(self, s: State):
        takes, first = self.rule.takes, _BEGUN - _LATER * (s.set_ups - 1)
        if s.set_ups < 3:
            yield "it is set up again", self.State(s.set_ups + 1, max(s.past, s.receipted))
        if s.doing != "probes":
            return
        yield "it restarts", s if takes("probe number") else s._replace(number=2 * _BEGUN)
        moved = s._replace(doing="sweeps") if takes("probe map") else s._replace(zone=1)
        yield "it starts on another map", moved
        yield "it gives up", s._replace(doing="sweeps")
        if s.sent < _LATER - 1:
            yield "it takes a number", s._replace(number=(s.number or first) + 1, sent=s.sent + 1)
        if s.sent:
            is_first = s.zone == 0
            had = s._replace(receipted=s.number * is_first)
            blind = had if takes("probe whole") else had._replace(doing="has no past")
            yield "a table that lacks its past gives a receipt", blind
            if is_first and s.past > s.number:
                yield "a whole table outbids it", s._replace(doing="sweeps")
            else:
                yield "a whole table gives a receipt", had._replace(doing="has no past")

    def broken(self, s: State) -> bool:
        return s.doing == "has no past" and s.past > 0
