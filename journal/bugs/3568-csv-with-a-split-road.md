# 3568. After a new register, a phone whose CSV has a road that was split names no newer road

**Status:** open

**Found by:** reading the fix of [bug 3563](3563-csv-phone-loses-newer-roads.md). It was shown in a unit test, and not on real nodes.

**How it showed.** The node's map is the CSV that the first edition was built from. Once one of its roads has been split, a new register makes it refuse every id that the CSV lacks. It gets a clear error, and the network's map mends it.

**Cause.** A new register does not name the files of the old one, so the node cannot tell that CSV from another supplier's, whose later ids may be other roads.

**What failed.** Passing such ids for any CSV with no renumbered road was tried for bug 3117, and an existing test refuses it. A node could save that its CSV was the old register's first map. There was no time to build that.

**Test.** `tests/known/test_new_register.py`, which is expected to fail.
