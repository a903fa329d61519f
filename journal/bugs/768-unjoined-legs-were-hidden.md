# 768. Scattered rows on roads that never meet were hidden as ends

**Status:** fixed

**Found by:** an independent test of the phones

**How it showed.** A phone withheld 17 of 20 winding roads, whose rows lay at random within 18 minutes. No release has this.

**Cause.** The fix for 669 joined legs up to 5 minutes apart if their roads could be within 60 m. A map gives only a road's midpoint and length, so any two winding roads nearby could be.

**Fix.** The next leg must begin within the time that 60 m take at the rider's pace. It takes two such links with no other row between, or four among other rows.

**Cost.** Two logs of one journey on a phone, both without their links, have ends only from five legs on.

**What failed.** Two links, whatever lay between, still took 7 of 100 such logs for a journey.

**Test.** `tests/store/test_journeys.py`
