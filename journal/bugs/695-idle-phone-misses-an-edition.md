# 695. A running phone with no deposits misses an edition for an hour

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After 330 s it refused a trip on a new road.

**Cause.** It checked in hourly.

**Fix.** It checks in every four minutes. Each time needs a new session, so in the simulator that is 0.42 MB a day, as
much as a depositing phone uses, with a quarter of the wakings.

**Test.** `test_a_phone_with_nothing_to_deposit_checks_in_within_an_edition_s_five_minutes` in
`tests/deposits/test_ledger.py`.
