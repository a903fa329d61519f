# 601. Adding or retiring boxes at the guide's pace deleted deposits

**Status:** fixed

**Found by:** the independent test at real sizes

**How it showed.** A list went from 4 boxes to 8, and 20 s later to 16. Of 400 deposited contexts with receipts, none was
answered.

**Cause.** A box deleted a zone 20 s after it ceased to keep it, whether or not anyone had pulled it. A retired box deleted at
once.

**Fix.** A hub holds the table until half of the keepers, and all that are present, are whole and have its records. It pulls from
them meanwhile, so what is withdrawn still goes. A retired box stays a hub until then. Pulls use a wider window. With 62 MB on
each box, the same steps now answer 400 of 400. See [Blank tables](../blank-tables.md).

**Cost.** A retired box must be left running for a while. Former keepers hold a zone for up to a lease if its new keepers never
start.

**What failed.** Nothing.

**Test.** `tests/deposits/test_handover.py`.
