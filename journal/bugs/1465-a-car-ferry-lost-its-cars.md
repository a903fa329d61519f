# 1465. A car ferry lost its cars, and a point with two times was refused

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** Both were leads. A ferry with `ferry=primary` and `foot=yes` took no cars. A GPX track point with a second `time` had its file refused.

**Cause.** Any ferry that invited walkers, and did not name cars, was taken to be for walkers. The texts of both times were joined.

**Fix.** A `ferry` tag that names a class of road for cars admits them, unless another tag shuts them out. A point's first time counts.

**Cost.** None.

**What failed.** Nothing.

**Test.** The table of access in `tests/maps/test_osm.py`, and `tests/files/test_traces.py::test_the_first_of_a_points_two_times_counts`
