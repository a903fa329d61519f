# 698. An upgrade from 0.6.0 labels for over three minutes

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Labels lasted 255 s, if a box had been enrolled after a phone.

**Cause.** No table could be shown whole across the earlier lists, so each waited out the lease of live offers.

**Fix.** The rule for [blank tables](../blank-tables.md) covers it.

**Cost.** None of its own.

**What failed.** Nothing else was tried.

**Test.** `tests/deposits/test_standing.py::test_an_upgraded_network_that_grew_box_by_box_vouches_as_soon_as_any`
