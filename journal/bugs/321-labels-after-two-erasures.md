# 321. After two restarts with erasures, every answer on an expert's former roads was labelled

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** An expert restarts and erases its trips, learns a slightly poorer offer, and does the same again. All of about 550
answers in the next 20 s were labelled `expert_lost`, though the best device gave them. With one restart, 1 of 546 was. 0.5.0 does the same.

**Cause.** When one of a row's best three offers falls, the keeper remembers the third, since a cut-off may have been that high. It counted each run of a
device, so three runs of one expert made a cut-off as high as its own offer. Real cut-offs count devices.

**Fix.** It remembers the offer of the third device (`Row.last_firm`).

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_erased_offers.py`.
