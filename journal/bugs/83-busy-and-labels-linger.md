# 83. Refusals outlast a flood, and labels outlast a few quick restarts

**Status:** fixed

**Found by:** the independent test under load, and `bench.rollout`

**How it showed.** In the simulator, four phones ask 2,000 questions a second of two boxes that can serve 200, and then 20 a second.
They refuse 85% of those as `busy` in the first second, half in the seventh, and none from the tenth. Separately, two boxes of 20 stop, and
come back after 4 s and 14 s. A minute later 100 of 100 good answers are labelled. With 12 s and 22 s, under half are.

**Cause.** Both come from reading the code beside those stories. A phone's `Throttle` sends about twice what was lately
served, out of what was lately asked, and forgets by a factor of e in 2 s. A flood a hundred times the usual rate thus takes about 9 s to forget.

A hub that is back from a short absence, while one that left with it is not, is a suspect: an asker may have been with both,
and the missing one may hold an offer. If that lasts 7 s, `HubTrust.judge` counts a break on every hub, which labels for 130 s. The hubs did not
tell two restarts from a cut that healed in part.

**Fix.** The throttle now allows a rate, twice what was lately served, and no longer a share of what was asked. No constant changed.

A hub already tells the others that it has restarted. Its start is a break, so it labels all that it relays, and an asker that was with it is placed as if it
had died. So a hub that has kept its quorum counts no break for a suspect that has restarted.

**Cost.** None was seen. A phone in a flood is allowed the same rate as before. A box that was only paused or cut off, and is back before the others,
still costs 130 s of labels, and so does one that stops twice in 20 s.

**What failed.** Taking the clauses on suspects out: the model `Piles` then finds a missing label, with two cuts. Sparing a restarted suspect
at every hub: `Piles`, given restarts, finds a missing label where that suspect restores a keeper's quorum. It also found
[bug 391](391-a-restarted-hub-clears-a-suspicion.md). Not traced: the refusals at 120,000 questions a second, and the labels after the city lost machines.

**Test.** `tests/sim/test_coming_back.py::test_no_question_is_refused_as_busy_once_the_boxes_have_room_again`, and
`tests/sim/test_quick_restarts.py`.
