# 3402. Among over 40 boxes, two notices for one road outbid each other

**Status:** fixed

**Found by:** an independent tester, in `core/two_notices_outbid_each_other`

**How it showed.** With slow disks, a closure and a clearing 0.5 s apart both failed after 20 s, in 3 of 8 pairs of boxes. The road changed state up to 15 times.

**Cause.** Both were records with one key at one giver. Each displaced the other, and its box then numbered it again.

**Fix.** [Notices at every box](../notices-at-every-box.md): a command is numbered once, by when it began, and goes through no giver. In the script, 10 of 10 pairs then had receipts within 2.4 s, and the later command held.

**Cost.** None beyond that design's.

**Test.** `tests/deposits/test_rival_notices.py`. On 0.9.0 its eleventh pair has no receipts after 10 s.
