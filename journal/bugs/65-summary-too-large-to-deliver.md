# 65. A box with 760,000 contexts never delivered them

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** Its keeper dropped the link once a second for good, and every reply was labelled or
refused.

**Cause.** A batch's size was checked only between experts, so one expert's offers passed the limit of 8 MiB
on a message.

**Fix.** One expert's zones are split over batches of about 64 KB.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_large_summaries.py`. `routing/large_summary` passes on an installed build.
