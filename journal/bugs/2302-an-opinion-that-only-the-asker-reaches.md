# 2302. A consensus lacks a live expert that the asker reaches, but the keeper does not

**Status:** open

**Found by:** the random schedules

**How it showed.** In 21556 one box of three is blocked from the other two for 264 s, while most phones reach all three. Five unlabelled replies gave the best answer, and pooled two experts of three.

**Cause.** The third is the blocked box, which is asked live. The keeper cannot ask it, and drops its earlier opinion, since that may have been withdrawn meanwhile.
While that box had the best offer the replies were labelled. Once a phone had a better one they were not, since a label speaks only of the best answer.

`6b7bccaa` gives the same five replies. There the schedule passed only because the same keeper pooled that box once after the block had ended, which clears the warning.

The fresh schedules 961364 and 961499 (`--most-boxes 20`) and 965169 and 965189 (`--most-boxes 12 --sick`) each lack such a box too, in 4 to 28 replies.

**Fix.** None was built. The asker could fetch the opinion, as it does a better answer that a keeper names. But it would then have to pool, or send the opinion back, and the keeper would have to trust it.

No proof is possible. The asker reaches that expert, so it can tell this run from one in which the expert is dead. No promise is broken either, since none says whom a consensus must pool, and the reply counts its experts truly. The judge gives a warning.

**Test.** 961364, in `tests/known/test_fresh_schedules.py`, is expected to fail. 21556 now passes by the luck of its draws.
