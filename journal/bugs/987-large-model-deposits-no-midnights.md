# 987. A phone with over 10,000 contexts deposits nothing for midnight

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Its figures changed only when it next ran.

**Cause.** Working them out held up the store, so it was capped.

**Fix.** It is done on a copy of the model, on another thread, with no cap. If that takes over 2 s at a start, the phone
deposits first without the midnights and then with them.

**Test.** `tests/deposits/test_real_midnights.py`.
