# 647. A run of under a minute deposits no midnights

**Status:** fixed

**Found by:** the independent test of the keepers, and that under load

**How it showed.** After midnight a confidence of 0.852 was served for the phone's 0.934. Opening the app for 5 s
stripped the midnights from a sound deposit.

**Cause.** A node first looked ahead at its upkeep, 60 s after its start.

**Fix.** It looks ahead before it joins, for up to 2 s, and again at once after a change. While changes keep coming it
waits ever longer, up to a minute, since each look may send every zone again.

**Test.** `tests/deposits/test_real_midnights.py`.
