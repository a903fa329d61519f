# 1209. The first boxes of a network of relays never served sleepers

**Status:** fixed

**Found by:** the fourth independent test of the core

**How it showed.** No table became whole. Phones had receipts for three days, but were refused three minutes after they slept.

**Cause.** The boxes waited for the earlier keepers' tables. Relays take no deposits, and step down with no handover.

**Fix.** The list that retires relays for boxes also gives up all earlier receipts, as `ca lost --all` does.

**Cost.** A relay's receipt lasts up to 250 s, and the boxes vouch after 130 s. So for two minutes, once, a phone that stopped just before may be missed with no label.

**What failed.** Nothing.

**Test.** `tests/secure/test_list.py::test_phones_are_listed_until_there_is_a_box`
