# 3125. An erase that an acting hub passes on leaves the erased time in service

**Status:** fixed

**Found by:** an independent tester, with `keepers/hearsay_keeps_an_erased_time`

**How it showed.** A rider erased trips of 60 s and stored as many of 120 s, with no box in reach. The 60 s was served with no label for the rest of the lease.

**Cause.** Keepers compared only confidence, count and idleness, which other figures often share. Two keepers could also trim one record by different hearsay, give both results the same number, and never notice.

**Fix.** A depositing phone's offers carry their versions, and a keeper keeps only the answers whose versions they show. What is left takes the number of the record that was passed on ([decision](../trimmed-deposits.md)).

**Cost.** About 10 bytes for each live offer of a phone that is set to deposit. If the phone or the relay runs 0.9.0 or earlier, all that phone's answers in the zone are withheld until it next runs.

**Test.** `test_an_erased_time_goes_though_new_trips_give_the_same_confidence` and `test_a_keeper_that_missed_the_later_of_two_hearsays_catches_up` in `tests/deposits/test_hearsay.py`.
