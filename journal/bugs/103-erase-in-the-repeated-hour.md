# 103. An erase in autumn's repeated hour took trips outside its period

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** An erase of half an hour, with offsets, took five trips of an hour later too.

**Cause.** Only the wall clock was stored, and either reading counted.

**Fix.** The offset is stored for that hour. Either reading still counts for a trip that was sent with none,
or stored by an earlier release.

**Cost.** See 101.

**What failed.** Nothing.

**Test.** `tests/store/test_clock_changes.py::test_an_erase_with_offsets_tells_the_two_hours_apart`.
