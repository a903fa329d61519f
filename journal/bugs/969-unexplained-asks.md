# 969. After a surge, a repeat seemed to have started an ask that no hop counts

**Status:** fixed

**Found by:** the random schedules with `--deposit-s 0`

**How it showed.** 20747 had one such reply, 26 s after a surge. 9700215 had four, from 20 s after one.

**Cause.** A keeper that lends copies asks their experts unprompted. The checker guessed when: in every zone, during a surge and for 20 s after.

**Fix.** Keepers record those asks in `renewals.csv`. One explains a repeat only in its zone, and only if it was made when the repeat's age says.

**Cost.** A row for each such ask, in the lab alone.

**What failed.** Nothing.

**Test.** `tests/check/test_promises.py::test_only_a_keeper_s_own_ask_explains_a_repeat_in_a_surge`
