# 638. A conversion needed more room than it asked for

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** With 4.0 MB free it asked for 2.7, and stopped.

**Cause.** The estimate left out roads. Each takes a page and more, and the first commit rewrites it with two journals.

**Fix.** It asks for 4 KB more for each road, and the manual says so.

**Cost.** The room that is needed has not shrunk. Only the figure is now right.

**What failed.** Another kind of table would hold roads in less room. It was not built, since it is a new format, which would have every store of 0.7.0 converted too.

**Test.** `tests/store/test_former_releases.py::test_a_store_with_many_roads_fits_in_the_room_that_it_asks_for`
