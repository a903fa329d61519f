# 830. Old news that first arrived after a power cut was taken for new

**Status:** fixed

**Found by:** reading the fix of [640](640-rounded-dates.md)

**How it showed.** Six sleeping newcomers took 60 s today. All keepers restart. Three riders who took 150 s four days ago then deposit for the first time, and the consensus is theirs, labelled `disputed`.

**Cause.** While all of a road's riders agreed, a disk had only their period.

**Fix.** The newest of them keep one day between them: the last that three have reached. Fewer than three newer riders could not have overruled that news either.

**Cost.** A thief who reads the days links 44.1% of riders, against 43.1% in 0.7.0 (`bench.privacy.keepers --seed 51`). A keeper writes those records again when that day moves.

**What failed.** With every exact day on the disks, a thief [links 52% of riders](../news.md#what-it-costs-in-privacy).

**Test.** `tests/deposits/test_one_verdict.py`
