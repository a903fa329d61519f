# 3154. A phone that is frozen in a wide deposit has the other zones labelled

**Status:** fixed

**Found by:** an independent tester, with `clients/phone_frozen_in_a_deposit_labels_other_zones`

**How it showed.** A phone froze while it deposited 800 zones of 2,000. Over 90 of 100 other zones were then labelled for two minutes.

**Cause.** A backlog's zones went into a Bloom filter of 512 bits, which a few hundred fill.

**Fix.** [Marks name each zone by its place on the ring](../bounded-marks.md). The script passes.

**Cost.** A heartbeat is some hundreds of bytes longer while such a backlog lasts. Two zones that lie within a 16,384th of the ring may share a mark.

**Test.** `test_a_backlog_of_many_zones_that_never_comes_labels_no_others` in `tests/deposits/test_backlogs.py`.
