# 128. `reload` skipped a good map if the credentials were unusable

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass, by reading

**How it showed.** With a damaged `device.pem`, `reload` named that fault and left the old map in force.
SIGHUP took the map.

**Cause.** The first part's error ended the call.

**Fix.** The map is read whatever became of the credentials.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_reload.py`.
