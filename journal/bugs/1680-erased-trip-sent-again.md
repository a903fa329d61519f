# 1680. An erased trip that an app sent again was stored anew

**Status:** fixed

**Found by:** a review of the manual's caveats, and of what the code relies on

**How it showed.** A retry after an erase, over HTTP or as a ride, published the trip again.

**Cause.** Only files were checked against the erased rows.

**Fix.** Every arrival is, unless its sender asks otherwise. A send with no id is known by its content. An erase of a whole source now leaves hashes too, which only apps' sends are checked against.

**Cost.** An app that corrects a ride must give `with_erased`. An erase of everything was left out at first: see [bug 1803](1803-resent-after-erasing-everything.md).

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erased_trip_that_an_app_sends_again_is_left_out`, and `tests/rides/test_exports.py`.
