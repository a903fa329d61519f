# 628. A ride that came again under a new map was doubled, refused or half stored

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** Two rides became four and were published. A ride with an id got 409 after a junction moved 3 m. 28 legs "were there already" when the store had 8.

**Cause.** A retry was known by its legs' places in the matched route, which depend on the map.

**Fix.** Each leg's id has a keyed digest of the ride's fixes. Stored legs stand, and only legs from the times that they leave open are added. The reply lists the stored legs. The key is kept in the store, so it goes with it into another folder. A ride of 0.7.0 is found by its unkeyed name or, if it has an id, by its legs' times.

**Cost.** The default journey differs from device to device. The first ride after a start reads the whole table. Rides that 0.7.0 doubled stay doubled until they are erased and sent again.

**What failed.** Replacing a ride's legs as a whole was rejected on paper. It needs an erase inside a retry, and moves answers by one trip.

**Test.** `tests/rides/test_sent_again.py`
