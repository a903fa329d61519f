"""The privacy check sees only what `disclosures` reports, so no field may slip past it unread.

A new field fails here. If it can say anything of what a device knows, report it in `disclosures`
and add it to REPORTED. Only if it cannot, add it to PLAIN.
"""

from hivewise.lab.recorder import SILENT, Recorder
from hivewise.lab.records import STATEMENT, Tapes
from hivewise.model.context import SLOT_BITS
from hivewise.model.estimate import Estimate
from hivewise.routing import greetings as m
from hivewise.routing.interface import Answer
from hivewise.routing.packing import pack_slots, rank_of
from tests.routing.garble import KINDS, fields_within

ANSWER = Answer("ann", 1, Estimate(60.0, 45.0, 80.0, 0.8, 12, 0.05, -1.0))
HELD = m.pack([(7 << SLOT_BITS | 32, 800)])
RANKS = [(7, pack_slots([32], [rank_of(800, 1)]))]
REPORT = m.Report("ann", 1, b"", 1, [], True, 1000, [(0, 1, HELD)])
REPORTED = {
    "InformedQuery.answer": m.InformedQuery(1, 7, 32, 400, 8, answer=ANSWER),
    "Reply.answer": m.Reply(1, 0, ANSWER, None),
    "Reply.nearby": m.Reply(1, 0, None, "unknown", nearby=(32, ANSWER, False)),
    "Reply.referral": m.Reply(1, 0, None, None, referral=m.Referral("f0", True, 0, [REPORT])),
    "AskReply.answer": m.AskReply(1, 0, ANSWER),
    "AskReply.beside": m.AskReply(1, 0, None, beside=[(7, 32, 1, ANSWER.estimate)]),
    "Summary.zones": m.Summary(1, 1, [], [(0, 1, HELD)]),
    "Handover.reports": m.Handover(0, 0, [REPORT], b""),
    "Handover.cut_offs": m.Handover(0, 0, [], HELD),
    "Handover.standing": m.Handover(0, 0, [], b"", RANKS),
    "Deliver.reports": m.Deliver(1, [REPORT]),
    "CutOffs.cut_offs": m.CutOffs(1, [(0, 0, 1, RANKS)]),
    "Reopen.cut_offs": m.Reopen(0, HELD),
    "Loan.answers": m.Loan(1, "ann", 0, 1, 0, [(7, 32, 1, ANSWER.estimate)], 0, -1, False),
    "Routed.body": m.Routed(32, 33, 1, m.AskReply(1, 0, ANSWER)),
}
CARRIED = {
    "Answer": "node version estimate outdated",
    "Estimate": "seconds low_s high_s confidence count variance entropy stops turns jam",
    "Turn": "exit own",
    "Figures": "seconds low_s high_s confidence count variance entropy stops",
    "Report": "name incarnation alias_key version homes present remember_ms zones",
    "Referral": "keeper sure cut_off experts",  # `cut_off` is an offer's, as `Reply.best` is
}
"""The insides of what is reported."""
QUERY = "id segment slot left_ms hops_left visited explain avoid salt register exit"
PLAIN = {
    "Query": QUERY,
    "InformedQuery": QUERY,
    "Ask": "nonce segment slot query keeper expert alias_key opinion first patient "
    "resent_ms for_home salt run",
    "MapName": "register revision lineage",
    "Restarted": "agents",
    "NewRuns": "phones sender",
    "AskReply": "nonce stamp keeper refusal run",
    # `consensus`, `best` and a step's `expected` are worked out from answers and offers.
    "Reply": "id load reason age_ms keeper consensus best held_ms reached silent steps interim "
    "gap_ms",
    "Consensus": "seconds low_s high_s experts stops crowded trips jam other_turn",
    "Stops": "share wait_s wait_deviation_s moving_s moving_spread",  # of an estimate or consensus
    "Step": "node chose expected why",
    "Working": "id",
    "Hello": "map revocations capacity address willing list_number member",
    "Member": "seat term name version address capacity alias_key standbys",
    "Revoked": "items",
    "Summary": "incarnation version homes base shown coming",  # the last two are of offers
    "SummaryAck": "version zones rest_ms",
    "View": "zones steady supermajority may_sleep seats absent search list_number oldest_list "
    "edition retiring",
    "NetworkAge": "age_ms",
    "CallBack": "after_ms",
    "Watching": "for_ms",
    "OtherHomes": "seats former",
    "Advise": "weights homes failed roster expert",  # `weights` sums a phone's offers in each zone
    "Advice": "homes roster trusted lasting",
    "Recruit": "seat signed_list members",
    "Heartbeat": "heard_ms load phones steady digest epochs network_age_ms at_least linked "
    "spares_bridges",
    "Epoch": "number age_ms hubs oldest_list newest_list owed troubled other_maps oldest_revision",
    "Appoint": "on_duty",
    "Duty": "clock_ms load may_vouch",
    "Orders": "clock_ms zones unsure steady unbroken load oldest_revision",
    "Loan": "expert name zone stamp asked_ms told_ms agent spared",
    "Refer": "name address",
    "Acting": "hub",
    "Members": "members signed_list served",
    "Sync": "list_number known digests",
    "CatchUp": "zones blank revision",
    "Handover": "zone unsure_ms revisions",
    "Deliver": "number owing stops earlier unchanged lacking",
    "Delivered": "number incarnation earlier lacking",
    "Check": "number zones",
    "CutOffs": "number young",
    "Reopen": "zone",
    "Routed": "to origin hops_left retrace",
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
