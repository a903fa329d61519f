# 688. A bad credential file keeps a removed token key in force

**Status:** fixed

**Found by:** the independent test of field faults

**How it showed.** With `revoked.pem` cut short, a key was taken out of `token_keys`. After a reload its tokens still got
200.

**Cause.** The public listener was reloaded only if the credentials had loaded.

**Fix.** It is reloaded whatever became of them.

**Cost.** None.

**Test.** `tests/fleet/test_reloading.py`
