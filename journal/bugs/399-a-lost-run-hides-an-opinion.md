# 399. An ask of a device's lost run hid the opinion of its present one

**Status:** fixed

**Found by:** the random schedules

**How it showed.** Schedule 910239 failed with `unpooled_offer` on `626f24a`. Keepers left out an opinion that they held.

**Cause.** A phone had restarted together with many boxes, so keepers had two runs of it in a row. The first never answered. Each question asked it
again, and with that ask under way passed over the device's other run.

**Fix.** An ask that is under way holds the device's place, but its other runs are still heard and asked.

**Cost.** One more ask for each such run.

**What failed.** Nothing.

**Test.** `tests/sim/test_pooled_once.py::test_an_ask_of_a_lost_run_does_not_hide_the_opinion_of_the_present_one`.
