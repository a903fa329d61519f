# 801. Reinstalled boxes can pass for a new network

**Status:** limit

**Found by:** the model check of blank tables

**How it showed.** Two of three boxes are installed again from their first day's credentials, while the third is off and has missed an
erase. When it returned, the erased answer was served.

**Cause.** Their disks and credentials are just those of a new network. Their tables became whole, and then took the old deposit for
news.

**Fix.** The erased answer no longer returns: no figures pass between tables with other [origins](../origins.md).

**Cost.** The third box's other deposits leave only labels, until their phones renew them.

**What failed.** See that entry.

**What is left.** A deposit that only those boxes had is lost with no label. They have the very files and packets of a new network's
first start, so they label in both cases or in neither. To label in both would cost three days in every new network that calls no
`init`, where 0.7.0 vouches after 130 s.

**Test.** `tests/deposits/test_forgetting.py::test_an_erase_outlasts_the_memory_of_most_keepers`, and random orders in
`tests/deposits/test_operators_steps.py`. The missing label's test in `tests/known/test_keepers_limits.py` is expected to fail.
