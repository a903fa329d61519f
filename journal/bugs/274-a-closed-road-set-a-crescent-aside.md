# 274. Under new ids, closing a road set aside the crescent beside it

**Status:** fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A crescent's ends were 80 m apart. An export that is numbered by line lacked one piece of the main
street between them, and the crescent's trips were set aside (F12). The fix of 261 caused it; 0.5.0 was right.

**Cause.** The closed piece had lain 40 m from a road at the other end. That counted as much for the other direction
as the exact match at the other end did for the right one.

**Fix.** A match counts by itself only if it is as close as the map's own changes allow (see 273). Looser ones count
only if both ends agree, and no close one speaks.

**Cost.** None measured; 273 has the figures for both.

**What failed.** Nothing else was tried.

**Test.** `tests/model/test_directions.py::test_a_crescent_is_followed_when_a_road_at_one_end_is_closed`.
