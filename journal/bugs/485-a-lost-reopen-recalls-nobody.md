# 485. A resting phone is not recalled if one packet to its agent is lost

**Status:** fixed

**Since 0.6.0.** Keepers hold every offer, so no phone has to be recalled. The story is in `tests/sim/test_cut_offs.py`.

**Found by:** reading the routing code

**How it showed.** In the simulator, a resting phone's agent is cut off from the other boxes for 1 or 5 s, just as a road's six experts leave. On two of three seeds
that phone, now the best, still gave no answer 15 s later. The replies were labelled. It was not tried on real processes.

**Cause.** A keeper cast each `Reopen` once, and nothing repeated it. The phone then rested on, for up to 130 s.

**Fix.** A `Reopen` goes on each link's stream. The keeper also sends it again to any hub that returns, or has a new link, within 10 s. With cuts of 0.3 to 8 s,
36 of 36 stories pass. With one of 14 s, four of six still fail.

**Cost.** An acknowledgement for each `Reopen`, and a few more of them after a short cut.

**What failed.** The stream alone, since a cut of 1 s can end the link. Sending it again after longer cuts was rejected on paper: as a partition heals, it would wake
the resting phones of every road whose experts are just coming back.

**Test.** `tests/sim/test_later_losses.py::test_a_resting_phone_is_recalled_though_its_agent_is_cut_off_as_the_experts_leave`. For the longer cut,
`tests/known/test_lost_recalls.py` is expected to fail.
