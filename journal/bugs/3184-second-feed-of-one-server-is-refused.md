# 3184. A second feed from one server is refused

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/second_feed_of_one_server_is_refused`

**How it showed.** `/positions?agency=B` was refused while `/positions?agency=A` was followed.

**Cause.** A feed was named without its query, which may hold a key that changes.

**Fix.** The query is part of the name. A new name takes over the file of one that differs only in its query and is not being followed, so a new key loses nothing.

**Cost.** A stopped feed whose file is taken over loses each vehicle's present leg.

**What failed.** Nothing.

**Test.** `test_a_query_names_a_feed_and_a_new_key_loses_nothing` in `tests/transit/test_timing.py`.
