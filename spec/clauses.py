"""Every clause of the rule, with the model and the size that are broken without it."""

from spec.apart import Apart, Doors, Pleadings
from spec.checks import (
    AGED,
    AND_BACK,
    ASKER,
    DEAF,
    EDITION,
    FEW_RESET,
    FITFUL_FORMER,
    FITFUL_HEIR,
    GROWN,
    HURRIED,
    IN_A_GROUP,
    IN_PAIRS,
    IN_TOUCH,
    KEEPER,
    LEASE,
    LOST,
    MOST_RESET,
    MOVED,
    NAMED,
    NEW,
    NUDGED,
    REINSTALLED,
    RELAY,
    RESTORED,
    SIZES,
    SWAPPED,
    THREE,
    TWO,
    UNEVEN,
    Size,
    apart,
    check,
    tables,
)
from spec.explore import Verdict
from spec.heirs import Heirs
from spec.lists import Lists, Rosters, Successions
from spec.origins import Origins
from spec.pasts import Pasts
from spec.receipts import Clocks, Foundings, Races, Tables
from spec.shipped import Without
from spec.sides import Sides
from spec.witnesses import Witnesses

_A_THIRD = "> one.bit_count() for one in lists"
_TWO_THIRDS = "<= one.bit_count() for one in lists"

CLAUSES: dict[str, tuple[type, Without, Size]] = {
    "a quorum is over a third": (Lists, Without(_A_THIRD, ">=" + _A_THIRD[1:]), {}),
    "a quorum is on every list": (Lists, Without(_A_THIRD, _A_THIRD + "[:1]"), {}),
    "so are two thirds": (Lists, Without(_TWO_THIRDS, _TWO_THIRDS + "[:1]"), {}),
    "volunteers have no vote": (
        Lists, Without("[members << FIRST_LISTED", "[members << FIRST_LISTED | VOLUNTEERS"), {},
    ),
    "a retired box stays on old lists": (Lists, Without("None if switched_off", "None if 1"), {}),
    "it keeps its seat while they last": (Lists, Without("removed <= oldest", "removed"), {}),
    "a box enrolled again keeps its gap": (
        Lists, Without("entry.gaps + gap", "entry.gaps"), {"boxes": (3, 4), "changes": 3},
    ),
    "a roster covers every list": (Rosters, Without("members in lists:", "members in ():"), {}),
    "a list counts until a later one is settled": (
        Successions, Without("s = seating.lists_since(self.settled)", "s = seating.lists[:1]"), {},
    ),
    "so does a list between, once phones have left those before it": (
        Successions, Without("*bare, ", ""), UNEVEN,
    ),
    "time ends a list only for a side that has a quorum with it": (
        Successions, Without("max(seating.known_from, self.outlived)", "seating.oldest"), AGED,
    ),
    "a retired box counts until it knows": (
        Successions, Without("if self._left.get(s, 0) >= number", ""), {},
    ),
    "a side holds a list up only with over a third of the last": (
        Successions, Without("has_a_third(hubs & seating.listed, last) and ", ""), {},
    ),
    "a box that has lost its disk completes no quorum": (
        Successions, Without("hubs & ~forgetful", "hubs"), RESTORED,
    ),
    "a keeper that is passed over ends its spell": (Races, Without(step="passed over"), DEAF),
    "it has the time to hear of that": (Races, Without("since + PASS_S <=", "since <="), DEAF),
    "though word of it is late": (
        Races, Without("PASS_S: Final = WORD_S + EPOCH_S", "PASS_S = PRESENT_S"),
        DEAF | {"stays": True},
    ),
    "a side listens for as long as word is late": (
        Sides, Without("PRESENT_S + WORD_S", "PRESENT_S + 2.0"), {},
    ),
    "sides speak of the same moment": (Sides, Without(step="poll"), {}),
    "a side names only hubs that it has listened to": (
        Sides, Without("[-2] + LISTEN_S", "[-2]"), {},
    ),
    "a receipt needs two thirds": (Tables, Without("3 * (one & ~hubs)", "2 * (one & ~hubs)"), TWO),
    "a spell needs over a third": (Tables, Without("3 * (hubs & one)", "4 * (hubs & one)"), TWO),
    "a receipt needs half of the keepers": (Tables, Without("2 * len(sa", "3 * len(sa"), THREE),
    "a rebuild needs over half of the disks": (
        Tables, Without("bit_count() > keepers", "bit_count() >= keepers"), TWO,
    ),
    "disks are counted anew in each spell": (
        Tables, Without("self._disks_since = 0, since", "self._disks_since = self._disks, since"),
        TWO,
    ),
    "a spell ends with its quorum": (Races, Without("heard_at + PRESENT_S", "heard_at + 6"), {}),
    "a gap ends a spell": (
        Tables,
        Without("now)\n        if not self.spell.lasts(now):", "now)\n        if False:"),
        TWO,
    ),
    "a start forgets the watermark": (
        Tables, Without(step="start"), tables("01", hubs=6, serve_s=30, faults=("restart",)),
    ),
    "a wiped disk is not sound": (Tables, Without(step="wipe"), TWO),
    "a restored disk is not sound": (Tables, Without(step="restore"), TWO),
    "a new keeper's disk is not sound": (Tables, Without(step="new keeper"), AND_BACK),
    "nor is one that a list in between left out": (
        Tables, Without(step="lists between"), AND_BACK,
    ),
    "no spell goes on under an outdated list": (Tables, Without(step="newer list"), AND_BACK),
    "nor is a receipt given under one": (Tables, Without(step="agreed list"), SWAPPED),
    "sleepers are served for three minutes": (Tables, Without(") + SERVE_S", ") + 99"), TWO),
    "a keeper alone waits out the lease": (
        Tables, Without("leaned_at) + lease_s", "leaned_at) + lease_s / 2"), LEASE,
    ),
    "a receipt waits for every keeper that is heard": (Races, Without("not waiting", "True"), {}),
    "and for one that has only just gone": (Races, Without(" + AWAITED_S", ""), {}),
    "a new giver listens first": (
        Races, Without("_most_since + LISTEN_S", "_most_since + SETTLE_S"), {},
    ),
    "and so does one that has lost its two thirds, whatever their lists were": (
        Races, Without("max(self._listened_at, at)", "inf"), {"lists": True, "stays": True},
    ),
    "a merge counts once the keeper is heard": (
        Races, Without("self.kept_at) + SETTLE_S", "self.kept_at)"), {},
    ),
    "and so does a disk": (
        Races, Without("if asked_at >= max(since, hearing.leans_until):", "if True:"), {},
    ),
    "blank disks must be over half": (Pasts, Without("> len(keepers) // 2", "> 0"), LOST),
    "they add up with sound ones only with one to spare": (
        Pasts, Without("count - 1 > len", "count > len"), NEW,
    ),
    "or if they are older than the list": (Pasts, Without("[2] < number", "[2] <= number"), NEW),
    "an heir's spell spans the change": (
        Heirs, Without("max(hearing.spell.began_at, mapped_at)", "mapped_at"), FITFUL_HEIR,
    ),
    "a receipt waits for a former keeper": (Heirs, Without(step="wait for the former"), IN_TOUCH),
    "which speaks no later than it releases the zone": (
        Heirs, Without("self._left_in = Spell(-inf, -inf)", "pass"), IN_TOUCH,
    ),
    "and it had the zone's map": (Heirs, Without("at, mapped_at)", "at, -inf)"), IN_TOUCH),
    "the former keeper's spell spans it too": (
        Heirs, Without("if hearing.spell.began_at < watermark", "if True"), FITFUL_FORMER,
    ),
    "and outlasts the earlier list": (
        Heirs, Without(" and heard_at >= self._count_since(hearing)", ""), FITFUL_FORMER,
    ),
    "until then a bequest is served for under a grace": (
        Heirs, Without("bequest + GRACE_S - 2 * EPOCH_S", "bequest + GRACE_S + 1"), IN_TOUCH,
    ),
    "a wiped disk is not blank": (Pasts, Without(step="wipe"), MOVED),
    "it is only for later lists": (Pasts, Without("if intact_from <= number", ""), GROWN),
    "every list since a loss counts": (
        Pasts, Without("for at, keepers in lists)", "for at, keepers in lists[-1:])"), GROWN,
    ),
    "only named disks are blank by a loss": (
        Pasts, Without("max(intact_from, number + 1)", "intact_from"), NAMED,
    ),
    "a former keeper holds its table": (Pasts, Without(step="hold"), MOVED),
    "a handover needs over half of the former keepers": (
        Pasts, Without("[1])) > most", "[1])) >= most"), MOVED,
    ),
    "and of the keepers since": (
        Pasts, Without("not _are_most(sound | self._blank_by(number, True), keepers)", "False"),
        MOVED,
    ),
    "a box that is installed again is told so": (Pasts, Without(step="met"), REINSTALLED),
    "a zone is not new for being new to a wiped disk": (Pasts, Without(step="edition"), EDITION),
    "a loss makes only named disks sound": (Pasts, Without(step="named"), LOST),
    "a loss drops the deposits that may be withdrawn": (Pasts, Without(step="unproved"), LOST),
    "tables with other origins do not merge": (Origins, Without("later.is_fixed", "False"), {}),
    "an origin that is taken over stays fixed": (Origins, Without(" or other.is_fixed", ""), {}),
    "a table that gives way cuts its deposits down": (Origins, Without(step="give way"), {}),
    "`init` covers only the spell that it began": (
        Foundings, Without("born_at + SETTLE_S + EPOCH_S", "born_at + 2 * GRACE_S"), {},
    ),
    "a list that phones have left counts until the next is settled": (
        Successions, Without("(ended), lists, key=len)", "(ended), [], key=len)"), {},
    ),
    "most wall clocks must agree": (
        Clocks, Without("if 2 * len(near - silent) > among", "if True"), FEW_RESET,
    ),
    "clocks that do not leave a doubt": (
        Clocks, Without("voters[-1][0] - voters[0][0]", "0.0"), HURRIED,
    ),
    "a majority leaves none": (
        Clocks, Without("self.ahead_s = agreed_s", "self.ahead_s, self.doubt_s = agreed_s, 1.0"),
        FEW_RESET,
    ),
    "only a majority takes a doubt back": (
        Clocks, Without("max(keepers, len(votes))", "0"), HURRIED,
    ),
    "an earlier era wins": (
        Clocks, Without("(-era, ahead_s) > (-self.era, self.ahead_s)", "ahead_s > self.ahead_s"),
        MOST_RESET,
    ),
    "a young spell does not vouch": (
        Witnesses, Without("max(began_at, self._shut_at)", "self._shut_at"), KEEPER,
    ),
    "nor does a hub that was too busy": (Witnesses, Without("if shut:", "if False:"), KEEPER),
    "nor does a new keeper": (Witnesses, Without("if seasoned", "if True"), KEEPER),
    "a break matters for a while": (Witnesses, Without("(now - TRUST_S", "(now - 9"), KEEPER),
    "each relay is a witness": (Witnesses, Without(step="relays"), RELAY),
    "a witness has not been away": (
        Witnesses, Without("if came and ", "if "), RELAY,
    ),
    "a witness had not left": (Witnesses, Without("lost_at >= until", "inf >= until"), ASKER),
    "it was there from the start": (Witnesses, Without("<= since or", "<= until or"), ASKER),
    "an asker names the hubs that it relied on": (
        Witnesses, Without("if now <= self.active_until:", "if False:"), ASKER,
    ),
    "an asker that heard no hub labels": (
        Witnesses, Without("self._doubt_at = until", "pass"), ASKER,
    ),
    "an asker looks for a second side": (Witnesses, Without(step="search"), ASKER),
    "an asker's disk has its witnesses too": (
        Witnesses, Without(" or bool(self.witnesses(now))", ""), ASKER,
    ),
    "a wiped asker labels": (Witnesses, Without(step="wiped asker"), ASKER),
    "an account has what a stranded device has told": (
        Apart, Without("zones.update(some)", "pass"), {},
    ),
    "it says how long it has kept track": (
        Apart, Without("account[0] <= max(since, now - TRUST_S) and ", ""),
        apart("link", "restart"),
    ),
    "a hub in a small group gives none": (
        Apart, Without("now > self._placed_at + COMPANY_S", "False"), IN_A_GROUP,
    ),
    "a phone that cannot get in calls for help": (Apart, Without(step="call for help"), NUDGED),
    "a warning is heeded": (Apart, Without("if is_quiet and ", "if "), NUDGED),
    "pleas count only if they last": (Pleadings, Without("now >= began_at + for_s", "True"), {}),
    "an epoch carries them": (Pleadings, Without("zones, now + 2 * EPOCH_S", "zones, now"), {}),
    "a shut door heeds a nudge": (Doors, Without("(is_shut and is_called)", "0"), IN_PAIRS),
    "one that stays shut needs none": (Doors, Without("closed_s > SHUT_S", "False"), IN_PAIRS),
    "a stall adds": (Doors, Without("now > since + EPOCH_S)", "0)"), IN_PAIRS),
}  # fmt: skip


def check_without(name: str) -> Verdict:
    model, without, size = CLAUSES[name]
    return check(model, size or SIZES[model][0], without)
