# 28. Experts that came back with less hid the offers that their cut-off held back

**Status:** fixed

**Found by:** the independent test of a cluster under load, and of routing

**How it showed.** After six vans were wiped, restored or given a new map, 300 of 300 replies were poor and
unlabelled, or `unknown`, for two minutes.

**Cause.** A device's present answer corrects its earlier run's offer. The offer stayed in the row, so the
cut-off that rested on it was never noted as fallen.

**Fix.** The row's third offer, which is as high as any keeper's cut-off can be, always counts against the
answer. That is what an erase already did.

**Cost.** When a road's three best devices all restart with less, its answers are labelled for up to about
eight minutes, even if nobody was held back.

**What failed.** Nothing.

**Test.**
`tests/sim/test_new_runs.py::test_experts_that_come_back_with_less_hide_no_offer_that_they_held_back`.
`load/wiped_experts_hide_runner_up` passes on an installed build.
