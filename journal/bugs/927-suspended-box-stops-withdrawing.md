# 927. A suspended box stops withdrawing, and `live` is lost with the data folder

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** A box waited 2 s for its receipts, so its offers could stand for 250 s. A wiped phone deposited again
once it shared.

**Cause.** A hub cannot stay without serving, and the stamp among the credentials did not have `live`.

**Fix.** The box joins again as no hub, until it has its receipts or its offers have lapsed. The stamp keeps `live`.

**Test.** `test_a_suspended_box_goes_on_withdrawing_until_its_fellow_has_heard` in `tests/deposits/test_real_nodes.py`,
and `tests/store/test_live_outlasts_its_folder.py`.
