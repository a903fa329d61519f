# 2281. Erased trips were stored again once a wrong clock was put right

**Status:** fixed

**Found by:** a test of phones on real processes, from the manual

**How it showed.** A phone erased everything with its clock 30 days behind. The clock was corrected, and the app sent its 12 trips again. All were stored and shared. So they were if the clock leapt 10 days ahead after the erase, and came back that day.

**Cause.** [The hashes go after a week](1803-resent-after-erasing-everything.md), and the erase's date then keeps earlier trips out. A date from a clock that was behind is before the trips. Nor did that date count at all until it had passed.

**Fix.** The erase takes the date of the last trip if that is later, up to the day after the store's last change. Either alone may be years ahead, which would keep the hashes as long. On the erase's own date, the days before it count.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_nor_does_a_clock_that_is_put_right_let_it_in`, and the one after it.
