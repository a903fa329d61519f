# 3205. Whenever any box comes or goes, every box places its zones again and scans its links

**Status:** fixed

**Found by:** an independent tester, with `upkeep/tick`

**How it showed.** Among 4,000 boxes, of which 5% came and went, a box's tick ran 41,500 lines of Python a second, and 13,400 when all was calm.

**Cause.** Any change of presence had `Tables.place` run, and `OnDemand` went over all its links for it.

**Fix.** A box notes whose presence decided its zones, and places them again only if one of those changes. It looks up the links of the seats that were lost, and reviews 64 of the others at a time. These are the tester's own trials.

**Cost.** Among 2,000 links, an idle one may close up to 100 s later. On lists of up to 128, and on a side with no quorum, every box still places its zones at each change.

**Test.** The last two of `tests/scale/test_one_boxs_trouble.py`.
