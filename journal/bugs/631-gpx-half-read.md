# 631. Valid GPX is half read, or refused for a false reason

**Status:** fixed

**Found by:** the independent test in the field

**How it showed.** A second track that declared its namespace again was dropped: 4 roads of 9 were stored. Indented times and prefixed names were refused, and deep nesting ended the command with SIGSEGV.

**Cause.** gpxpy strips one `xmlns`, takes an unreadable time for none, and copies `extensions` recursively.

**Fix.** Expat reads `trkpt` and `time` by their local names, and a point is read by the same function as a CSV's row. gpxpy is no longer needed.

**Cost.** A file with an unreadable time is now refused, with the point's number. That point was dropped in silence before.

**What failed.** The first version took only points under `trk/trkseg`, and so dropped others in silence. The existing test of the limit on fixes showed that.

**Test.** `tests/client/test_plain_mistakes.py::test_gpx_gives_the_same_fixes_however_its_xml_is_written`
