# 64. Labels lacked `best_confidence`, and disputed answers ignored `lease_ms`

**Status:** fixed

**Found by:** the independent test of a cluster under load, and of routing

**How it showed.** Answers that a relay or the asker labelled had no `best_confidence`. With `lease_ms = 100`,
disputed answers were up to 968 ms old.

**Cause.** A keeper sent the best offer only with a label of its own. A dissenter's answer was held to the
default lease.

**Fix.** Every reply of a keeper has the best offer, and the asker adds its own answer's. A dissenter's answer
has the same lease as any other. A query joins an ask under way only if the lease should outlast that ask, and
otherwise makes its own.

The independent test of the fixes found one more cause. With `lease_ms = 100` on city links, 1 and 4 of 3,000
unlabelled answers had an `age_ms` of 138 to 150, and a `path` without their expert. An ask's first copy is lost,
the second goes directly too, and the third goes by a home. Then the answer to the second arrives. It names no
keeper, so `Leases.on_reply` took it for the home's word, and gave the answer as a repeat. Now only a refusal can
be the home's word.

**Cost.** Three bytes a reply. A lease under an ask's round trip no longer shields a busy expert. In
simulation, with `lease_ms = 0` and 1,000 questions a second for one phone's road, 66% were refused as `busy`,
where all had been answered, up to 128 ms old. With 100 ms all were answered, with 190 asks in place of 43.
With 200 ms and with the default nothing changed.

**What failed.** Nothing.

**Test.** `tests/sim/test_lost_experts.py::test_an_answer_that_its_asker_labels_has_the_best_confidence` and
`test_a_disputed_answer_is_repeated_for_no_longer_than_the_lease`. Both `label_without_best_confidence`
scripts and `load/short_lease_is_not_kept` pass on an installed build.
`tests/routing/test_leases.py::test_a_lease_under_an_ask_s_round_trip_is_kept` shows the short
leases, and `test_an_answer_to_an_ask_that_has_since_gone_by_a_home_is_no_repeat` the last cause.

A second reader found the moved test stricter than before.
