# 801. Reinstalled boxes can pass for a new network

**Status:** fixed

**Found by:** the model check of blank tables

**How it showed.** Two of three boxes are installed again from their first day's credentials, while the third is off and has missed an
erase. When it returned, the erased answer was served.

**Cause.** Their disks and credentials are just those of a new network. Their tables became whole, and then took the old deposit for
news.

**Fix.** The erased answer no longer returns: no figures pass between tables with other [origins](../origins.md).

Since 0.9.0 the lost deposits have their label too, since only `init` or `ca lost` begins a zone. See [Named disks](../named-disks.md).

**Cost.** The third box's other deposits leave only labels, until their phones renew them.

A new network labels until `init` is called.

**What failed.** See that entry.

**Test.** `tests/deposits/test_forgetting.py::test_an_erase_outlasts_the_memory_of_most_keepers`, and `tests/deposits/test_lost_disks.py::test_boxes_that_are_installed_again_on_their_first_day_do_not_pass_for_new`.
