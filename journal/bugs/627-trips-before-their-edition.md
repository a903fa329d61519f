# 627. Trips that came before their road's edition never counted

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** Six acknowledged trips were never offered, a resend was six duplicates, and an erase by road took none.

**Cause.** A row with no road was looked for only on the config's map, by a second copy of the code that resolves ids.

**Fix.** `placing.named` resolves an app's id, both on arrival and under each new map. A store of 0.7.0 has all its rows placed again.

**Cost.** None.

**Test.** `tests/store/test_winding.py`, and `tests/store/test_misled_store.py` on a folder that 0.7.0 wrote.
