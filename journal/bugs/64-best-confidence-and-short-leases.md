# 64. Labels lacked `best_confidence`, and disputed answers ignored `lease_ms`

**Status:** partly fixed

**Found by:** the independent test of a cluster under load, and of routing

**How it showed.** Answers that a relay or the asker labelled had no `best_confidence`. With `lease_ms = 100`,
disputed answers were up to 968 ms old.

**Cause.** A keeper sent the best offer only with a label of its own. A dissenter's answer was held to the
default lease.

**Fix.** Every reply of a keeper has the best offer, and the asker adds its own answer's. A dissenter's answer
has the same lease as any other. One thing is as it was: a query that joins an ask under way gets that ask's
answer, whose `age_ms` may pass a short lease by the ask's round trip.

**Cost.** Three bytes a reply.

**What failed.** Nothing.

**Test.** `tests/sim/test_lost_experts.py::test_an_answer_that_its_asker_labels_has_the_best_confidence` and
`test_a_disputed_answer_is_repeated_for_no_longer_than_the_lease`. Both `label_without_best_confidence`
scripts and `load/short_lease_is_not_kept` pass on an installed build.
`test_a_lease_under_an_ask_s_round_trip_is_kept` is expected to fail.
