# 83. Refusals outlast a flood, and labels outlast a few quick restarts

**Status:** fixed

**Found by:** the independent test under load, and `bench.rollout`

**How it showed.** In the simulator, four phones ask 2,000 questions a second of two boxes that can serve 200, and then 20 a second.
They refuse 85% of those as `busy` in the first second, half in the seventh, and none from the tenth. Separately, two boxes of 20 stop, and
come back after 4 s and 14 s. A minute later 100 of 100 good answers are labelled. With 12 s and 22 s, under half are.

**Cause.** Both come from reading the code beside those stories. A phone's `Throttle` sends about twice what was lately
served, out of what was lately asked, and forgets by a factor of e in 2 s. A flood a hundred times the usual rate thus takes about 9 s to forget.

A hub that is back from a short absence, while one that left with it is not, is a suspect: an asker may have been with both,
and the missing one may hold an offer. If that lasts 7 s, `HubTrust.judge` counts a break on every hub, which labels for 130 s. The hubs cannot
tell two restarts from a cut that healed in part.

**Fix.** The refusals are fixed. The throttle now allows a rate, twice what was lately served, and no longer a share of what was
asked. No constant changed. The labels stay.

**Cost.** None was seen. A phone in a flood is allowed the same rate as before.

**What failed.** Taking the clauses on suspects out mends the story of the two boxes, but the model `Piles` then finds a missing label at
each of the three sizes that were tried, with two cuts. Sparing only a suspect that has restarted, at hubs that kept their quorum, mended it on real processes and
passed that model. It was undone, since those labels also cover one case of [bug 400](400-homes-that-die-in-a-short-cut.md). Not traced: the refusals at 120,000 questions a second, and the labels after the city lost machines.

**Test.** `tests/sim/test_coming_back.py::test_no_question_is_refused_as_busy_once_the_boxes_have_room_again`. In
`tests/known/test_coming_back.py`, expected to fail: `test_two_boxes_of_twenty_restart_and_most_answers_are_soon_unlabelled`.

**With [deposits](../deposits.md).** No trouble is city-wide now. A box that has restarted is routed around, and labels only what passes through it.
The story of the two boxes passes both ways, in `tests/sim/test_aftermaths.py`.
