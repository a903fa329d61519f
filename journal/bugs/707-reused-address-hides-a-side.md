# 707. A phone never looks for a box where it once met another

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Two boxes swapped addresses. When one was later cut off from the rest, the phone gave a vouched
`unknown` for that box's road.

**Cause.** The phone remembered for good which box it had met at each address.

**Fix.** It keeps only what each new roster bears out.

**Test.** `test_a_phone_looks_for_a_box_at_an_address_where_it_once_met_another` in `tests/deposits/test_ledger.py`.
