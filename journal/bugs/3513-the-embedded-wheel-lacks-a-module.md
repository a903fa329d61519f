# 3513. The embedded wheel lacks a module of the links

**Status:** fixed

**Found by:** the test of the two distributions. It was in no release.

**Cause.** The embedded distribution lists the files of `links/` one by one, and `links/loss.py` was new. Its links import that module.

**Fix.** It is listed.

**Cost.** None.

**Test.** `tests/client/test_packaging.py`
