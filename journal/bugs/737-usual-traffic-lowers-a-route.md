# 737. Forty usual vehicles lower a route with lights by about a seventh

**Status:** open

**Found by:** the script of bug 644, run again after the last fix

**How it showed.** A box timed usual traffic on ten signalled roads. The route went from 423 s to about 366 s in five runs, and to 350 s in one, with no label. The script allows 15%.

**Cause.** Not traced. `now_factor` was 1 on every leg, so it lies in what the box learns from those trips.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** None yet.
