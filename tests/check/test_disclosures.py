"""The privacy check sees only what the recorder reads, so no field may slip past it unread.

A new field fails here. If it can say anything of what a device knows, report it in
`lab/disclosures.py`. Only then, or if it cannot, add it to FIELDS.
"""

import pytest
from msgspec import inspect

from hivewise.lab.recorder import SILENT, Recorder
from hivewise.lab.records import STATEMENT, Tapes
from hivewise.model.estimate import Estimate
from hivewise.routing.hub.storage.packing import pack_items
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Item, Offered
from hivewise.routing.saved import Answers
from tests.routing.garble import KINDS, fields_within, type_info

ESTIMATE = Estimate(60.0, 45.0, 80.0, 0.8, 12, 0.05, -1.0)
KNOWLEDGE = {
    Answer: Answer("ann", 1, ESTIMATE),
    Item: Item(7, 32, 1, ESTIMATE),
    Offered: Offered(7, 32, 800),
    Answers: pack_items([Item(7, 32, 1, ESTIMATE)]),
}
UNREAD = ".coming", ".question.own"
"""What a model will say at midnight is not yet published, so nothing could be checked against it.
A question's `own` is read as it leaves its asker."""

# A reply's `consensus` and `best`, and a step's `expected`, are worked out from answers and offers.
FIELDS = {
    "Hello": "map revocations capacity address willing list_number member",
    "MapName": "register revision lineage",
    "Member": "seat term name version address capacity alias_key standbys",
    "Revoked": "items",
    "Recruit": "seat signed_list members",
    "Sync": "list_number known digests",
    "Members": "members signed_list served",
    "CheckIn": "level stamp zones live advise roster former stranded is_apart settled is_calm",
    "View": "level stamp seat lease_ms clock_ms list_number kept most_ms steady born_ms absent "
    "needy homes roster gap_ms missing load wait_ms loss voided_ms held account settled "
    "signed_list holds_back",
    "Elsewhere": "roster",
    "Relayed": "zones",
    "Summary": "bounds shortcuts",
    "Deposit": "level records backlog news more waited_ms",
    "Record": "zone node seal number items offers homes digest coming day calendar outdated "
    "after_ms blind notice",
    "RoadNotice": "segment factor modes until node",
    "Item": "segment slot version estimate day",
    "Estimate": "seconds low_s high_s confidence count variance entropy stops turns jam "
    "weekdays lull guessed unsettled hours busy",
    "Stops": "share wait_s wait_deviation_s moving_s moving_spread",
    "Turn": "exit own",
    "Weekdays": "mask own",
    "Lull": "factor is_new",
    "Figures": "seconds low_s high_s confidence count variance entropy stops",
    "Offered": "segment slot confidence count idle day exits version",
    "Receipts": "receipts",
    "Receipt": "zone number safe whole reason highest",
    "Timings": "roads clock_ms",
    "Hearsay": "records heeded via",
    "Carry": "note hubs keep",
    "Question": "id left_ms level register segment slot hops_left salt edition day exit witnesses"
    " own explain attempt",
    "Answer": "node version estimate outdated",
    "Attempt": "span_ms list_number number first_entry claims_phones",
    "Reply": "id load held_ms answer reason keeper reached age_ms deposited consensus best "
    "edition nearby steps gap_ms digest items now expert home paces notice repeated_from",
    "Paces": "road road_trips kind kind_trips hour nearby_hour road_spread kind_spread "
    "road_busy kind_busy",
    "Consensus": "seconds low_s high_s experts stops crowded trips jam other_turn turns_s "
    "pace_spread divided lull",
    "Step": "node chose expected why ms cause",
    "Now": "seconds vehicles age_ms node exit",
    "Ask": "id left_ms segment slot query digest claim more",
    "Claim": "query zone attempt",
    "Ping": "id left_ms claim also",
    "Route": "id left_ms common legs askers packs",
    "Replies": "id load held_ms places bodies reached unusual gap_ms packed",
    "Copy": "run zones lease_ms",
    "ZoneCopy": "zone watermark vouches changes asked timed",
    "Ready": "segment slot exit reply pooled",
    "WantCopy": "stamp zones demand run",
    "Appoint": "on_duty",
    "Refer": "referrals",
    "Referral": "keeper zones volunteers",
    "Unheld": "id left_ms question asker known",
    "Heartbeat": "heard_ms load steady digest epochs network_age_ms at_least phones linked "
    "spares_bridges founding list_number revocations asks notices",
    "Epoch": "number age_ms oldest_list newest_list hubs is_change oldest_map marks",
    "Marks": "restless lacks_past sets",
    "Mark": "kind length width is_change bits",
    "Speaks": "protocol direct account has_most",
    "TooSlow": "",
    "Unheard": "zones",
    "Account": "for_ms zones live own",
    "Passed": "id left_ms to question path seats known",
    "Carried": "id left_ms node ask onward",
    "Post": "to seats body way",
    "Call": "phones",
    "Give": "stamp checked_by records about asked notes",
    "Given": "is_able has_time stamp held receipts notes",
    "Packed": "items head coming",
    "Answers": "segments entries odd",
    "Store": "records checked_by news",
    "Stored": "held saved unmapped released list_number",
    "Pull": "stamp run cursor unsure clock succession handing_over only_clock saves_by met "
    "position until digests origins_version",
    "Changes": "stamp run cursor clock succession heads more is_reading list_number sound former "
    "whole blank watermark_ms intact_from loss lapsed_by disk voided_at fresh_from writes met "
    "origins origins_version position used_by",
    "Fetch": "stamp wanted",
    "Fetched": "stamp run records checked_by leases",
    "Order": "number terms register roads ends_at kept_until era loss",
    "PullOrders": "stamp sums loss",
    "Orders": "stamp buckets loss digest",
    "Offer": "order",
    "Filed": "number is_saved highest",
    "HasNow": "zones",
    "AskNow": "stamp zones",
    "NowIs": "stamp zone roads earlier_ms",
}


def blank(kind):
    """The least value of a type."""
    match kind:
        case inspect.StructType():
            return kind.cls(**{one.name: blank(one.type) for one in kind.fields if one.required})
        case inspect.TupleType():
            return tuple(map(blank, kind.item_types))
        case inspect.ListType():
            return []
        case inspect.UnionType() if kind.includes_none:
            return None
    return {inspect.StrType: "ann", inspect.BytesType: b"", inspect.BoolType: False}.get(
        type(kind), 0
    )


def with_knowledge(kind):
    """For each place in a type that can hold knowledge: its path, and a value with only that."""
    match kind:
        case inspect.StructType() if kind.cls in KNOWLEDGE:
            yield "", KNOWLEDGE[kind.cls]
        case inspect.StructType():
            needed = {one.name: blank(one.type) for one in kind.fields if one.required}
            for field in kind.fields:
                for path, value in with_knowledge(field.type):
                    yield f".{field.name}{path}", kind.cls(**needed | {field.name: value})
        case inspect.UnionType():
            for one in kind.types:
                yield from with_knowledge(one)
        case inspect.TupleType():
            for place, one in enumerate(kind.item_types):
                for path, value in with_knowledge(one):
                    yield path, (*blank(kind)[:place], value, *blank(kind)[place + 1 :])
        case inspect.ListType() | inspect.VarTupleType():
            yield from ((path, [value]) for path, value in with_knowledge(kind.item_type))
        case inspect.DictType():
            yield from ((path, {0: value}) for path, value in with_knowledge(kind.value_type))


TELLING = [
    pytest.param(message, id=kind.__name__ + path)
    for kind in KINDS
    for path, message in with_knowledge(type_info(kind))
    if not path.endswith(UNREAD)
]


def test_every_field_of_every_message_is_known_here():
    fields = {f"{kind}.{field.name}" for kind, field in fields_within(*KINDS)}
    assert fields == {f"{kind}.{field}" for kind, its in FIELDS.items() for field in its.split()}


@pytest.mark.parametrize("message", TELLING)
def test_each_place_that_can_hold_knowledge_is_recorded(message):
    Recorder.in_memory(tapes := Tapes.blank(), "ann", lambda: 0).sent("fog", message)
    assert len(tapes.statements) == STATEMENT.size


def test_figures_travel_only_inside_what_is_recorded():
    holders = {
        kind
        for kind, field in fields_within(*KINDS)
        if next(fields_within(field.type), ("",))[0] == "Estimate"
    }
    assert holders == {"Answer", "Item"}


def test_the_recorder_skips_only_messages_that_can_hold_none():
    assert not [kind for kind in SILENT if any(with_knowledge(type_info(kind)))]
