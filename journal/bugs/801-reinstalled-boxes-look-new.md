# 801. Reinstalled boxes can pass for a new network

**Status:** open

**Found by:** the model check of blank tables

**How it showed.** Two of three boxes are installed again from their first day's credentials, while the third is off and has
missed an erase. When it returns, the erased answer is served.

**Cause.** Their disks and credentials are just those of a new network with no `init`, and nobody who knew them is there to say
otherwise.

**Fix.** None. If the third box is running within their first seconds, it tells them.

**Cost.** None.

**What failed.** Wanting `init` or `ca lost` of every new network would close it, at three days of labels for an operator who
forgets.

**Test.** `tests/known/test_keepers_limits.py`.
