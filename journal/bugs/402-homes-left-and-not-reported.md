# 402. An expert left the homes that it had reported, and did not say so

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In schedule 21424, 203 of the last 214 questions got a good answer. Ten got a poorer one, with a label, since keepers looked
for `p16` at two boxes that it had left. The same rules are in `5064a88`, where the schedule happens to pass.

**Cause.** There are two.

- A phone takes a volunteer with no supermajority to be cut off from the boxes, and so does not keep its advice as the usual homes. But such a volunteer
  may reach a box, and advise it. On meeting that box the phone takes the cut to be over, goes back to its usual homes, and leaves the box.
  If those homes are the volunteers, this repeats with each advice.
- For 10 s or more after going back, a phone waits for its former agent, and meanwhile reports no homes. It did so even if it had that agent already.

**Fix.** The second is fixed. A phone that has its agent does not wait if none of its reported homes answers. The first stays open. Since homes are
reported at most every 3 s, each round can still hide the expert for that long.

**Cost.** One more report of homes in that case.

**What failed.** Nothing was built for the first cause. The same rule brings phones back from a real cut.

**Test.** `tests/sim/test_reported_homes.py::test_an_expert_that_is_back_with_its_agent_corrects_the_homes_that_it_reported`,
which plants the report, since no short story led to it. Expected to fail:
`tests/known/test_coming_back.py::test_a_phone_stays_with_the_box_that_a_volunteer_advised`.

**With [deposits](../deposits.md).** A phone no longer has usual homes to go back to. It keeps those that it was last advised.
The story that was expected to fail passes both ways, in `tests/sim/test_aftermaths.py`.
