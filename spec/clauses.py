"""Every clause of the rule, with the model that is broken without it."""

from typing import NamedTuple

from spec import deposits
from spec.checks import SIZES, Size, check, faults, hubs, short
from spec.cut_offs import CutOffs, Fallen, Rows
from spec.deputies import Deputies
from spec.explore import Verdict
from spec.keepers import Keepers, Moves
from spec.lists import Lists, Rosters, StandIns
from spec.paths import Askers, Hubs, Relays, SteppingDown
from spec.shipped import Without
from spec.short_cuts import Bridges, Flaps, GivingUp, Outages, Piles, Troubles


class Clause(NamedTuple):
    model: type
    without: Without
    size: Size | None = None
    """Where the counterexample does not fit in the model's quick size."""


def text(model: type, shipped: str, instead: str, size: Size | None = None) -> Clause:
    return Clause(model, Without(shipped, instead), size)


def step(model: type, name: str, size: Size | None = None) -> Clause:
    """One that the router takes around the rule, and that the model writes out again."""
    return Clause(model, Without(step=name), size)


_QUORUM = "> one.bit_count() for one in lists)"
_SUPERMAJORITY = "<= one.bit_count() for one in lists)"
_LARGE = {"groups": hubs(1, 400), "spells_s": (5.5,)}
_HALVES = {"groups": hubs(3, 3), "spells_s": (5.5,)}
_RESTART = {"groups": hubs(1, 5), "spells_s": (5.5,), "restart": True}
_GAPS = {
    "groups": hubs(1, 5),
    "spells_s": (3.5, 4.5),
    "gaps": True,
    "sides": ("home relay", "home", "keeper relay"),
}
_ANEW, _TROUBLED = faults(short(10), "anew"), faults(short(10), "troubled")

CLAUSES: dict[str, Clause] = {
    # The list
    "a quorum is over a quarter": text(Lists, _QUORUM, ">= one.bit_count() for one in lists)"),
    "a quorum is on every list": text(Lists, _QUORUM, "> one.bit_count() for one in lists[:1])"),
    "a supermajority is three quarters": text(Lists, "4 * (one & ~hubs)", "3 * (one & ~hubs)"),
    "a supermajority is on every list": text(
        Lists, _SUPERMAJORITY, "<= one.bit_count() for one in lists[:1])"
    ),
    "volunteers have no vote": text(
        Lists, "[members << FIRST_LISTED for", "[members << FIRST_LISTED | VOLUNTEERS for"
    ),
    "a retired box stays on old lists": text(Lists, "None if switched_off", "None if True"),
    "it keeps its seat while they last": text(
        Lists, "0 < entry.removed <= oldest", "0 < entry.removed"
    ),
    "a box enrolled again keeps its gap": text(
        Lists, "entry.gaps + gap", "entry.gaps", {"boxes": (4,), "changes": 3}
    ),
    "a roster covers every list": text(Rosters, "for members in lists:", "for members in ():"),
    "phones search a small network": text(Rosters, "listed <= ROSTER_HUBS or", ""),
    "and for a tenth of a large one": text(Rosters, "10 * missing >=", "9 * missing >="),
    # Stand-ins and volunteers
    "the next hubs stand in": text(StandIns, " and live >= LIVE_KEEPERS", ""),
    "a box's return moves zones": text(StandIns, "deciding |= 1 << seat", "pass"),
    "so does a volunteer's charge": text(StandIns, "(1 << IN_CHARGE | 1) <<", "1 <<"),
    "and a new list": text(StandIns, "self.seating else -1", "self.seating else 0"),
    "new keepers are served": text(StandIns, "if seat not in were", "if False"),
    "a seat's new holder is a break": text(Relays, "self._returns.append((now, 0, hubs))", "pass"),
    # Hubs
    "each hop adds its label": text(Relays, "reason if unbroken or", "reason if True or"),
    "a hub's absence is a break": text(Relays, "short, back & ~short))", "short, 0))"),
    "a hub needs a quorum": text(
        Hubs, "and self.quorum.unbroken(now, PRESENT_S, self.born_at)", ""
    ),
    "and no trouble": text(Hubs, "and self.prompt.unbroken(now, EPOCH_S, self.born_at)", ""),
    "a silence is a break": text(Hubs, "BREAK_S: Final = 7.2", "BREAK_S = 11.0"),
    "a break spoils trust": text(Hubs, "else mended_at + TRUST_S", "else mended_at + GRACE_S"),
    "contact starts with a break": text(Hubs, "self.mended_at = now\n", "self.mended_at = -inf\n"),
    "a silence under way counts": text(Hubs, "now - self.heard_at <= usual_s and", ""),
    "init excuses no later break": text(
        Hubs, "mended_at <= born_at + BREAK_S", "mended_at <= born_at + TRUST_S"
    ),
    "a hub that steps down needs a supermajority": text(
        SteppingDown, "not self.majority.unbroken", "not self.quorum.unbroken"
    ),
    "an overdue home is trouble": text(Troubles, "return owed or", "return"),
    "so are homes that keep phones out": text(Troubles, "(ROSTER_HUBS + 1), 40)", "50, 80)"),
    "and an old list": text(Troubles, " or old_list", ""),
    "and another map": text(Troubles, " or other_maps", ""),
    "lasting trouble is a break": text(Troubles, "EPOCH_S, TROUBLE_S)", "EPOCH_S)"),
    # Askers
    "only a supermajority anchors": text(
        Askers, "if supermajority and self.heeds", "if self.heeds"
    ),
    "and not on a forgotten list": text(Askers, " and self.heeds(list_number) and at", " and at"),
    "a home on such a list is not trusted": text(
        Askers, "not split and self.heeds(list_number)", "not split"
    ),
    "a new home has the anchor's past": text(
        Askers, "= self.mended_at, self.sil", "= -inf, self.sil"
    ),
    "a silence before idleness counts": text(Askers, "self.hear(since, usual_s)", "pass"),
    "and one before a pause": text(Askers, "self.heard_at += seconds", "self.heard_at = seconds"),
    "on two sides it hears neither": text(
        Askers, "for home, at, _, _ in () if split else heard", "for home, at, _, _ in heard"
    ),
    "a restart keeps a silence": text(Askers, "return silent or not", "return not"),
    "and a break": text(Askers, "if not recently_partitioned:", "if True:"),
    "a wipe is a break": step(Askers, "wipe"),
    "a home introduces only whom it trusts": step(Askers, "introduction"),
    "a second side that took finding is a break": text(
        Bridges, "if self._added_at + SPLIT_S >=", "if -inf >="
    ),
    "an asker allows for stale homes": text(
        Bridges, "ASKER_BREAK_S: Final = 6.6", "ASKER_BREAK_S = 8.0"
    ),
    # Deputies
    "a deputy needs a steady hub": text(Deputies, "return hub_steady and", "return"),
    "and fresh orders": text(Deputies, " and now < ordered_at + LEASE_S", ""),
    "and unbroken contact": text(Deputies, " and trusts_hub and", " and"),
    "and to have watched all along": text(Deputies, " and is_witness", ""),
    # Short cuts
    "an outnumbered home hid a cut": text(Piles, "if home == self._anchored_by:", "if False:"),
    "wary after a short silence": text(Piles, "now >= self.wary_until or", "True or"),
    "short silences add up": text(Troubles, "earlier_s + silence_s", "silence_s"),
    "an asker's outages add up": text(Outages, "self._alone_at + SEARCH_S", "self._alone_at"),
    "a hub that flaps is a break": text(Flaps, "return flapping, ", "return 0, "),
    "wary after a short absence": text(
        Piles, "broken | short if now <", "broken if now <", _HALVES
    ),
    "suspects are trouble": text(
        Piles,
        "troubled or may_hide_offers(suspects.bit_count(), listed)",
        "troubled",
        _GAPS,
    ),
    "a companion that restarts has lost its offers": text(
        Piles, "~present | emptied", "~present", _RESTART
    ),
    "a loss just after a return counts": text(
        Piles, "until = at + 2 * EPOCH_S + PRESENT_S", "until = at", _LARGE
    ),
    "a supermajority must last": text(GivingUp, "self._supermajority_since <= since", "True"),
    "a keeper is not given up early": text(
        GivingUp, "since = now - GRACE_S + PRESENT_S - EPOCH_S", "since = now"
    ),
    # Keepers
    "within 10%": text(Keepers, ">= 9 * best", ">= 8 * best"),
    "of what is remembered": text(Keepers, "not near(confidence, remembered)", "False"),
    "the keeper is sure": text(Keepers, "if not sure:", "if False:"),
    "memory allows for the grace": text(Keepers, "120.0 + GRACE_S", "120.0"),
    "and for an expert's sleep": text(Keepers, "TRUST_S + KEEP_ALIVE_S", "TRUST_S"),
    "and for a report's age": text(Keepers, "LOST_MEMORY_S + REFRESH_S", "LOST_MEMORY_S"),
    "an expert sleeps only on a supermajority": text(
        Keepers, "return self.has_supermajority and", "return"
    ),
    "and not while its home is owing": text(Keepers, " and not owing", ""),
    "init excuses no later keeper": text(Keepers, "self.since <= born_at", "born_at > -inf"),
    "an unaided keeper waits": text(
        Keepers, "self.agreed_at + UNAIDED_S", "self.agreed_at + TRUST_S"
    ),
    "a break in the quorum ends a tenure": text(
        Keepers, "max(self.lost_track_at, self.quorum.mended_at)", "self.lost_track_at"
    ),
    "a giver passes on its own wait": text(
        Keepers, "max(self.sure_at(trust.born_at), trust.steady_at())", "trust.steady_at()"
    ),
    "and its wait to be steady": text(Keepers, ", trust.steady_at())", ", -inf)"),
    "it gives nothing without a quorum": text(
        Keepers, "self.has_quorum\n            and", "True and"
    ),
    "or in trouble": text(Keepers, "and (self.prompt.heard_at >= now - EPOCH_S)", ""),
    "a taker heeds the giver's wait": text(Keepers, "max(vouches_at, together_at)", "together_at"),
    "and their time apart": text(Keepers, "max(vouches_at, together_at)", "vouches_at"),
    "and takes nothing across a cut": text(Keepers, " and trust.contacts.present & giver", ""),
    "catching up waits for all to know": text(Moves, "self.agreed_at + SPREAD_S", "self.agreed_at"),
    "and for all to have the list": text(
        Moves, "self.agreed_at + SPREAD_S", "self.since + SPREAD_S"
    ),
    "a former keeper gives to its heir only": text(
        Moves, "kept_since > self.ended_at + SPREAD_S", "False"
    ),
    "and does not vouch": text(Moves, "self.ended_at == inf and ", ""),
    # Cut-offs
    "a fallen cut-off outlasts a rest": text(CutOffs, "TRUST_S + REST_S", "TRUST_S"),
    "an unaided keeper waits out late ones": text(
        CutOffs, "CUT_OFF_MEMORY_S + REFRESH_S", "CUT_OFF_MEMORY_S", _ANEW
    ),
    "a new offer is not known to all": text(CutOffs, "max(risen_at, rejoined_at)", "rejoined_at"),
    "nor one from across a cut": text(CutOffs, "max(risen_at, rejoined_at)", "risen_at"),
    "nor one that is overdue": text(
        CutOffs, "shared and now <= told_at", "shared and -inf <= told_at", _ANEW
    ),
    "nor one whose home is owing": step(CutOffs, "owing", _TROUBLED),
    "a return is noted": text(CutOffs, "self.rejoined_at = now", "pass"),
    "trouble ends an unsure tenure": text(
        CutOffs,
        "now if trouble_s > TROUBLE_S",
        "now if False",
        faults(short(10), "anew", "troubled"),
    ),
    "long trouble ends any": text(CutOffs, "trouble_s > TRUST_S - REFRESH_S", "False", _TROUBLED),
    "fallen cut-offs are handed over": step(CutOffs, "cut-offs handed over", _ANEW),
    "cut-offs are checked again on a return": step(CutOffs, "checked again"),
    "only a supermajority takes back a shown offer": step(CutOffs, "shown stays shown"),
    "three must be known to all": text(Rows, "firm >= _FIRM", "firm >= _FIRM - 1"),
    "the fall of any of three is remembered": text(Rows, "place <= last", "place > last + 1"),
    "at the height of the third": text(Rows, "-entries[last][0]", "-entries[-1][0]"),
    "a lower fallen cut-off is kept too": text(Fallen, "max(self._later, cut_off)", "cut_off"),
    **{name: Clause(*clause) for name, clause in deposits.CLAUSES.items()},
}


def check_without(name: str) -> Verdict:
    model, without, size = CLAUSES[name]
    return check(model, size or SIZES[model][0], without)
