# 401. An expert that had found a new home named its dead ones again

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In schedule 20369 about half of 130 boxes are lost, and 166 of the last 173 questions got a good answer. Two of the seven
were refused as `expert_lost` 2 and 4 s after their experts had new agents. The other five involve idle or resting phones that had yet to find that
their homes were dead, as in [bug 79](79-failing-schedules.md). Two were questions for such a phone, and three were its own first question.

**Cause.** A silent home keeps its place for some seconds, unless keepers know of no home that answers. As soon as the phone had
reported its new home they knew of one, so the dead homes got their places back. Those were the advised ones, so it reported only
them, and could not be asked for 3 s or more. The same rule is in `5064a88`, where the schedule passes with phones at other homes.

**Fix.** A phone does not replace reported homes of which one answers with homes of which none does. The schedule now passes, but narrowly.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_reported_homes.py::test_an_expert_that_has_found_a_new_home_does_not_name_its_dead_ones_again`.
Its story failed on six seeds of eight before, and on none now.
