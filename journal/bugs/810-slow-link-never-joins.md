# 810. A phone with a round trip of 0.6 s never reaches a hub

**Status:** fixed

**Found by:** a simulated story of a long import, and not on real nodes

**How it showed.** Once its link had ended, its erase went unsent for as long as the story ran. 0.7.0 does the same.

**Cause.** All its dials were brief, and a brief dial ends after 0.6 s.

**Fix.** A phone with no link makes full dials while the first answer to its last pings took over 0.45 s.

**What failed.** At first any phone did. A live one whose link had only slowed then replaced it, and missed asks.

**Test.** `test_a_phone_on_a_very_slow_link_can_still_erase` in `tests/deposits/test_ledger.py`.
