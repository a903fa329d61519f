# 120. Hubs vouched past a large summary that was still on a phone's link

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** With 150,528 contexts and a round trip of 250 ms, about 30% of replies were poor and
unlabelled, for up to 29 s.

**Cause.** A hub counted only the offers that it held and had not delivered. No part of a summary said that
more were to come.

**Fix.** Each part names the zones of the later ones. If those take over 3 s, their keepers are owed offers,
and label.

**Cost.** A field of the wire. A summary that takes over about 7 s has those keepers label for 130 s more,
even if a phone has only changed its agent.

**What failed.** Nothing.

**Test.**
`tests/sim/test_large_summaries.py::test_nothing_is_vouched_for_past_offers_that_are_still_on_a_slow_link`.
Its script passes on an installed build.
