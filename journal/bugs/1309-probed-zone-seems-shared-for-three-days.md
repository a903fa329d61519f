# 1309. A new phone said that one zone's answers might be served for three days, whatever the lease

**Status:** fixed

**Found by:** a test on real processes, which failed for one key in 22

**How it showed.** After an erase, `shared_until` was 2.5 days off under a lease of one.

**Cause.** A new phone assumes the longest lease in the zone that it probes for a past, and kept that belief after a whole table had shown none.

**Fix.** That receipt cuts it to what this run has sent.

**Cost.** None.

**Test.** `tests/deposits/test_second_devices.py::test_a_new_phone_takes_the_zone_that_it_probed_for_no_longer_shared_than_others`
