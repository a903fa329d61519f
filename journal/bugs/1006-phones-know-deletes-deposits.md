# 1006. `--phones-know` made retired boxes delete what they had yet to hand over

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** Three zones of 20 were lost, with every box running.

**Cause.** Ending the earlier lists also freed their seats.

**Fix.** The seats stay until they would have been freed anyway.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_list.py::test_a_retired_box_keeps_its_seat_to_hand_over_though_phones_know`.
