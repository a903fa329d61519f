# 731. One failed handshake makes a phone ignore a box's side

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** After one damaged packet, or a box's change of key, 20 of 20 replies were a vouched `unknown` once
that box was cut off from the rest.

**Cause.** The phone barred the address, and only a dial lifts a bar, but it dialled no barred address.

**Fix.** While it looks for other sides, it dials a barred box that answers pings every 3 s.

**Test.** `test_a_phone_tries_a_missing_box_again_though_its_last_handshake_failed` in `tests/deposits/test_ledger.py`.
