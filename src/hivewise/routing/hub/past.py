"""What a keeper's disk remembers of the network's past, and the two ways in which a table can do
without a past: its disk is as old as the first deposit, or the operator has given the rest up.
"""

from typing import Final

from msgspec.structs import replace

from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.keepers import Keepers
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.messages import Annals
from hivewise.routing.hub.table import Table
from hivewise.routing.hub.writing import Writing
from hivewise.routing.interface import Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.records import LIVE_S
from hivewise.routing.rule import SETTLE_S, Hearing, Spell

ANNALS: Final = b"a"
"""Their key on the shelf."""
_NO_DEPOSIT: Final = 1 << 40
"""Later than any list."""


def _recall(host: Host, shelved: dict[bytes, bytes]) -> Annals:
    settings, register = host.settings, host.city.register
    annals = None if settings.restored else saved.read(shelved.get(ANNALS, b""), Annals)
    if annals is not None and annals.registers[-1:] == [register]:
        return annals
    if annals is None:
        # What an earlier release wrote cannot be read. It took no deposits, so none is lost.
        upgraded = bool(host.memory) and saved.read(host.memory, saved.Memory) is None
        used = settings.restored or any(key[:1] != saved.OWN for key in shelved)
        earlier, intact = [], (settings.newcomer or upgraded) and not used
    else:
        earlier = annals.registers
        intact = annals.first_list > 0 and register not in earlier
    registers = [*[one for one in earlier if one != register], register]
    return Annals(registers, intact and settings.kind == "fog", _NO_DEPOSIT if intact else 0)


class Past:
    def __init__(
        self, host: Host, mesh: Mesh, keepers: Keepers, hearing: Hearing, writing: Writing,
        shelved: dict[bytes, bytes],
    ) -> None:  # fmt: skip
        self._host, self._mesh, self._keepers = host, mesh, keepers
        self._hearing, self._writing = hearing, writing
        self.annals, self._on_disk = _recall(host, shelved), Annals([], False, 0)
        hearing.lists.hear(self.annals.succession)
        mesh.first_list = self.annals.first_list
        for epoch in mesh.presence.epochs:
            epoch.first_list = mesh.first_list
        self._spell: Spell | None = None
        """The one in which it last had a quorum."""
        self._tried: tuple[int, int] | None = None

    def note_deposit(self) -> None:
        self.annals.first_list = min(self.annals.first_list, self._mesh.directory.seating.number)

    def note_whole(self) -> None:
        """A box that lost its disk has caught up. It cannot say when deposits began."""
        self.annals.first_list = self.annals.first_list or 1

    def save(self) -> None:
        annals = self.annals
        annals.succession, self._mesh.first_list = self._hearing.lists.told(), annals.first_list
        if annals != self._on_disk:
            self._on_disk = replace(annals)
            self._writing.put(ANNALS, encode(annals))

    def has_news_of_loss(self) -> bool:
        losses = self._host.hubs.current.contents.losses
        return bool(losses) and losses[-1].number > self.annals.quorum_list > 0

    def review(self, unsure: list[Table]) -> None:
        """Call once the disk has been read."""
        spell, now, annals = self._hearing.spell, self._host.agenda.now, self.annals
        if not spell.lasts(now) or spell.heard_at < spell.began_at + SETTLE_S:
            return
        # A quorum includes a hub of any two thirds that gave a receipt.
        heard = [epoch.first_list for epoch in self._mesh.presence.since(now - PRESENT_S)]
        if annals.first_list:
            annals.first_list = min([annals.first_list, *[first for first in heard if first]])
        if unsure and annals.intact:
            self._use_intact_disk(unsure, all(heard) and now >= spell.began_at + SETTLE_S + LIVE_S)
        if self.has_news_of_loss():
            self._give_up_losses(unsure, spell is self._spell)
        annals.quorum_list, self._spell = self._mesh.directory.seating.number, spell

    def _use_intact_disk(self, unsure: list[Table], only_deposits: bool) -> None:
        """It is sound in the zones that it has kept by every list under which a receipt was given.
        Once those for live offers have lapsed, `only_deposits` count.
        """
        seating = self._mesh.directory.seating
        first = min(self.annals.first_list, seating.number)
        since = first if only_deposits else seating.oldest
        if first >= seating.oldest and self._tried != (since, seating.number):
            self._tried = since, seating.number
            kept = set(self._keepers.kept_since([table.zone for table in unsure], since))
            for table in unsure:
                table.standing.sound |= table.zone in kept

    def _give_up_losses(self, unsure: list[Table], same_spell: bool) -> None:
        """It had a quorum before the operator spoke, so its disk is older than every receipt that
        still holds. If that spell goes on, each of those has waited for it.
        """
        for loss in self._host.hubs.current.contents.losses:
            if loss.number > self.annals.quorum_list:
                lost = [table for table in unsure if table.zone in (loss.zones or [table.zone])]
                kept = set(self._keepers.kept_since([table.zone for table in lost], loss.number))
                for table in lost:
                    table.standing.sound |= table.zone in kept
                    stands_in = self._mesh.seat not in self._keepers.listed(table.zone)
                    if same_spell and (table.zone in kept or stands_in):
                        table.standing.make_whole(self._hearing)
