# 123. A runner-up that had once missed an ask was passed over when the best expert died

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** About half of twelve roads were refused at their first question, though the runner-up was
running.

**Cause.** The mark of a missed ask had no end in time, where the keeper had no link of its own to the expert.

**Fix.** [The mark ends after 5 s](22-never-asked-again.md), for answers as for opinions.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_lost_experts.py::test_experts_that_missed_an_ask_are_asked_for_their_opinions_again`
shows the mark's end, also by way of a home. Its script passes on an installed build.
