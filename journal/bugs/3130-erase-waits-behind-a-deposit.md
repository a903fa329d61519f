# 3130. An erase waits up to 21 s behind a deposit on a slow link

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/erase_waits_behind_a_deposit_on_a_slow_link`

**How it showed.** At 64 kbit/s the erased answer was served for 14 to 21 s.

**Cause.** A batch was 32,000 bytes on any link, and the link sent most of it twice.

**Fix.** A link is given [about a second's worth](../slow-uplinks.md), and resends only what a later chunk has overtaken.

**Cost.** A deposit of over 8,000 bytes takes a round trip or two more.

**Test.** `test_an_erase_overtakes_a_wide_deposit` in `tests/deposits/test_narrow_links.py`.
