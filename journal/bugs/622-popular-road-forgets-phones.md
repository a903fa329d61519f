# 622. A busy road forgot its lesser experts

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** 100 phones knew a road, and the best 60 erased it. The rest were not answered for.

**Cause.** Keepers threw away the figures of all but the best few dozen, and nothing fetched them again.

**Fix.** Nothing is thrown away. A crowded row sorts only its front, which is drawn anew once 16 of it have gone.

**Cost.** A keeper holds every rider's figures for a busy road, at about 85 bytes each on disk. The total for a city was not
measured.

**What failed.** Asking phones to send again was rejected: keepers do not know them, and most sleep.

**Test.** `tests/deposits/test_crowded_rows.py`.
