# 830. Old news that first arrives after a power cut is taken for new

**Status:** open

**Found by:** reading the fix of [640](640-rounded-dates.md)

**How it showed.** Six sleeping newcomers took 60 s today. All keepers restart. Three riders who took 150 s four days ago then deposit for the first time, and the consensus is theirs. It is labelled `disputed`.

**Cause.** While all of a road's riders agree, a disk has only their period. The exact days return when those phones renew.

**Fix.** None.

**Cost.** None.

**What failed.** With every exact day on the disks, a thief [links 52% of riders](../news.md#what-it-costs-in-privacy), against 43%.

**Test.** Expected to fail in `tests/deposits/test_one_verdict.py`.
