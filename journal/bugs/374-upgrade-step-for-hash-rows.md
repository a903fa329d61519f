# 374. The upgrade steps did not say that rows such as `#late,...` are now refused

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** A log whose first column held the tags `ok`, `#late` and `#roadworks` had two of four rows refused, and named.
0.5.0 stored all four.

**Cause.** Such a row cannot be told from one that was commented out, so the fix of bug 295 refuses it. The changelog named only
a `#` that a space follows.

**Fix.** The changelog's step covers any first cell that starts with `#`: quote it. The rows are still refused until then.

**Cost.** None.

**What failed.** Nothing.

**Test.** None of its own, since only the changelog changed. Those of bug 295 cover the refusal.
