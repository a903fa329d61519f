# 234. `control --no-relay` was undone when the data folder returned

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** The rider gave it while the folder was away. Once that was back, the status had `relay: true` and
no warning.

**Cause.** The stamp kept a suspension (bug 171), but not this control.

**Fix.** The stamp keeps it too.

**Cost.** It also passes to a new folder that takes the old one's place, as a suspension does.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_no_relay_holds_when_the_folder_returns`.
