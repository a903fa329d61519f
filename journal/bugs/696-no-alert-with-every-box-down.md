# 696. No alert fires when every box is down

**Status:** fixed

**Found by:** the independent test of field faults

**How it showed.** With two of three boxes killed, four alerts were pending. With all three, none was.

**Cause.** The rules took a minimum over the boxes that could be scraped. Each start of a box also reset their timers.

**Fix.** New rules fire when no box can be scraped, when one restarts three times in half an hour, and when boxes are down
for most of ten minutes.

**Cost.** None.

**Test.** `tests/fleet/test_alerts.py`
