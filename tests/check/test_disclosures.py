"""The privacy check sees only what `disclosures` reports, so no field may slip past it unread.

A new field fails here. If it can say anything of what a device knows, report it in `disclosures`
and add it to REPORTED. Only if it cannot, add it to PLAIN.
"""

from hivewise.lab.recorder import SILENT, Recorder
from hivewise.lab.records import STATEMENT, Tapes
from hivewise.model.estimate import Estimate
from hivewise.routing import messages as m
from hivewise.routing.interface import Answer
from tests.routing.garble import KINDS, fields_within

ANSWER = Answer("ann", 1, Estimate(60.0, 45.0, 80.0, 0.8, 12, 0.05, -1.0))
HELD = m.pack([(7 << 8 | 32, 800)])
REPORT = m.Report("ann", 1, b"", 1, [], True, 1000, [(0, HELD)])
REPORTED = {
    "Reply.answer": m.Reply(1, 0, ANSWER, None),
    "Reply.nearby": m.Reply(1, 0, None, "unknown", nearby=(32, ANSWER)),
    "Told.answer": m.Told(1, 0, ANSWER),
    "Told.beside": m.Told(1, 0, None, beside=[(7, 32, 1, ANSWER.estimate)]),
    "Summary.zones": m.Summary(1, 1, [], [(0, HELD)]),
    "Handover.reports": m.Handover(0, [REPORT], b""),
    "Handover.bars": m.Handover(0, [], HELD),
    "Deliver.reports": m.Deliver(1, [REPORT]),
    "Check.offers": m.Check(1, [(1, 0, HELD)]),
    "Bars.bars": m.Bars(1, [(1, 0, HELD)]),
    "Reopen.bars": m.Reopen(0, HELD),
    "Routed.body": m.Routed("a", "b", 1, m.Told(1, 0, ANSWER)),
}
CARRIED = {
    "Answer": "node version estimate",
    "Estimate": "seconds low_s high_s confidence count variance entropy stops",
    "Report": "name life alias_key version homes present remember_ms zones",
}
"""The insides of what is reported."""
PLAIN = {
    "Query": "id segment slot left_ms hops_left visited explain",
    "Ask": "nonce segment slot query keeper expert alias_key opinion first",
    "Told": "nonce stamp visited keeper refusal",
    # `consensus`, `best` and a step's `expected` are worked out from answers and offers.
    "Reply": "id load reason age_ms keeper consensus best held_ms reached silent steps",
    "Consensus": "seconds low_s high_s experts stops crowded",
    "Stops": "share wait_s wait_deviation_s moving_s moving_spread",  # of an estimate or consensus
    "Step": "node chose expected why",
    "Working": "id",
    "Hello": "map revocations capacity address willing card",
    "Card": "name version life address capacity alias_key seat seniority span standbys gone",
    "Revoked": "items",
    "Summary": "life version homes",
    "Standing": "version zones rest_ms",
    "View": "span steady calm missing retiring lasting scarce",
    "Advise": "weights homes failed roster",  # `weights` sums a phone's offers in each zone
    "Advice": "homes roster trusted",
    "Recruit": "seat cards strangers",
    "Pulse": "heard_ms load phones asked steady digest network_age_ms missing hears",
    "Cards": "cards",
    "Suspects": "hubs",
    "Born": "age_ms",
    "Sync": "digests",
    "CatchUp": "zones",
    "Handover": "zone",
    "Deliver": "number",
    "Delivered": "number",
    "Check": "number",
    "Bars": "number",
    "Reopen": "zone",
    "Routed": "to origin hops_left",
}


def spelt_out(table):
    return {f"{kind}.{field}" for kind, fields in table.items() for field in fields.split()}


def test_every_field_of_every_message_is_known_here():
    fields = {f"{kind}.{field.name}" for kind, field in fields_within(*KINDS)}
    assert fields == REPORTED.keys() | spelt_out(CARRIED) | spelt_out(PLAIN)


def test_each_reported_field_is_really_reported():
    for name, message in REPORTED.items():
        told = [getattr(what, "estimate", what) for _, _, what in m.disclosures(message)]
        assert told in ([800], [ANSWER.estimate]), name
        Recorder.in_memory(tapes := Tapes.blank(), "ann", lambda: 0).sent("fog", message)
        assert len(tapes.statements) == STATEMENT.size, name


def test_no_plain_field_holds_an_answer_or_confidences():
    for kind, field in fields_within(*KINDS):
        if f"{kind}.{field.name}" in spelt_out(PLAIN):
            inside = {inner for inner, _ in fields_within(field.type)}
            assert not inside & CARRIED.keys(), f"{kind}.{field.name}"


def test_the_recorder_skips_only_messages_that_are_plain_throughout():
    assert {f"{kind}.{field.name}" for kind, field in fields_within(*SILENT)} <= spelt_out(PLAIN)
