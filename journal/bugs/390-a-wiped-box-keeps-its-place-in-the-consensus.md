# 390. A wiped box kept its place in the consensus

**Status:** fixed

**Found by:** the random schedules

**How it showed.** Schedule 20408 failed with `unpooled_offer`. For over two minutes, 23 replies pooled three experts where four were in reach.

**Cause.** The fourth best offer was that of a box which had been wiped. Keepers remember such an offer for about three minutes. Asked for its
opinion, the box said that it had none, and `Consulting._opinions` counted that as one of the three.

**Fix.** Only an opinion, or an ask that is under way, takes a place.

**Cost.** One more expert is asked.

**What failed.** Nothing.

**Test.** `tests/sim/test_pooled_once.py::test_a_wiped_box_gives_up_its_place_in_the_consensus`.
