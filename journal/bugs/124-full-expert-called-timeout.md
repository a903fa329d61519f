# 124. Questions beyond an expert's capacity were refused as `timeout`

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Two thirds or more of the refusals were `timeout`, which apps retry at once.

**Cause.** The keeper resent a refused ask until the deadline, and then called that a timeout.

**Fix.** It says `busy` while that reply can still arrive, and ends an ask for which no query waits. A phone
does not take that refusal for full hubs.

**Cost.** A full expert gets fewer tries for each question.

**What failed.** Keeping the reason at the deadline left one refusal in seven a timeout. Giving up early while
the ask went on spent the expert's capacity on queries that had gone, and cut the answers from 214 to 126.

**Test.**
`tests/sim/test_lost_experts.py::test_what_a_full_expert_cannot_take_is_refused_and_not_answered_poorly`. Its
script passes on an installed build.
