"""The privacy check sees only what `disclosures` reports, so no field may slip past it unread.

A new field fails here. If it can say anything of what a device knows, report it in `disclosures`
and add it to REPORTED. Only if it cannot, add it to PLAIN.
"""

from hivewise.model.estimate import Estimate
from hivewise.routing import messages as m
from hivewise.routing.interface import Answer
from tests.routing.garble import KINDS, fields_within

ANSWER = Answer("ann", 1, Estimate(60.0, 45.0, 80.0, 0.8, 12, 0.05, -1.0))
HELD = m.Confidences.of([(7 << 8 | 32, 800)])
REPORTED = {
    "Query.have": m.Query(1, 7, 32, 400, 8, [], 800, False),
    "Reply.answer": m.Reply(1, 0, ANSWER, None),
    "Reply.nearby": m.Reply(1, 0, None, "unknown", nearby=(32, ANSWER)),
    "Find.contexts": m.Find(1, 0, 8, HELD),
    "Found.bars": m.Found(1, [], HELD),
    "Offers.offers": m.Offers(HELD),
    "Bars.bars": m.Bars(HELD),
    "Handover.claims": m.Handover(0, 0, [("ann", 1000, HELD)]),
}
CARRIED = {
    "Answer": "node version estimate",
    "Estimate": "seconds low_s high_s confidence count variance entropy",
    "Confidences": "segments slots values",
}
"""The insides of what is reported."""
PLAIN = {
    "Query": "id segment slot left_ms hops_left visited explain",
    "Ask": "id segment slot merged",
    "Reply": "id load reason age_ms held_ms relays reached silent steps",
    "Step": "node chose expected why",  # `expected` repeats an offer, or is a guess about a hub
    "Working": "id",
    "Find": "id zone hops_left",
    "Found": "id keepers wary_ms",
    "Card": "name life address capacity role place span serves retiring",
    "Gone": "name",
    "Goodbye": "staying",
    "Hello": "capacity address willing network_age_ms card network",
    "Cards": "cards wary_ms",
    "Reopen": "zones",
    "CatchUp": "zones only_if_sure about",
    "Handover": "zone unsure_ms",
    "Recruit": "place width",
    "Introductions": "similar standbys",
    "Watch": "zones",
}


def spelt_out(table):
    return {f"{kind}.{field}" for kind, fields in table.items() for field in fields.split()}


def test_every_field_of_every_message_is_known_here():
    fields = {f"{kind}.{field.name}" for kind, field in fields_within(*KINDS)}
    assert fields == REPORTED.keys() | spelt_out(CARRIED) | spelt_out(PLAIN)


def test_each_reported_field_is_really_reported():
    for name, message in REPORTED.items():
        assert [what for _, _, what in m.disclosures(message)] in ([800], [ANSWER]), name


def test_no_plain_field_holds_an_answer_or_confidences():
    for kind, field in fields_within(*KINDS):
        if f"{kind}.{field.name}" in spelt_out(PLAIN):
            inside = {inner for inner, _ in fields_within(field.type)}
            assert not inside & CARRIED.keys(), f"{kind}.{field.name}"
